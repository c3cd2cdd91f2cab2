package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/wire"
)

// A copy from a peer does not wait for the bucket, so it takes the peer's stubs unread. The files that those replace may be the
// last copy of their samples. They are kept beside the checkpoint until Follow has read the objects back, or has rebuilt the lost
// ones from them.

// keptName has a position up to which no deletion has touched the file, which is zero if one may have, and the file's checksum.
const keptName, keptPattern = "%d-%d-%x.kept", "*.kept"

// KeptName returns the name under which to keep a file that no deletion up to a position has touched.
func KeptName(f *shardfile.File, through cluster.Position) string {
	return fmt.Sprintf(keptName, through.Epoch, through.Index, f.Checksum)
}

// FindKept must follow the opening of a shard's folder.
func (k *Keeper) FindKept() { k.hasKept.Store(len(KeptIn(k.dir)) > 0) }

// KeptIn returns the names of the kept files in a folder.
func KeptIn(dir string) []string {
	names, _ := fs.Glob(os.DirFS(dir), keptPattern) // fails only for a bad pattern
	return names
}

// openKept returns nil for a damaged file. One that may have samples which the shard must not gets the index 0.
func (k *Keeper) openKept(cp *Checkpoint, name string) (*shardfile.File, error) {
	var position cluster.Position
	if _, err := fmt.Sscanf(name, keptName, &position.Epoch, &position.Index, new(uint32)); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	seg, err := k.tier.disk.OpenSegment(filepath.Join(k.dir, name))
	if wire.IsDamage(err) || errors.Is(err, block.ErrCorrupt) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	f := &shardfile.File{Segment: seg, Index: position.Index}
	if !cp.History.Holds(position) || cp.outdates(savedFile{Holding: f.Holding()}, position.Index) {
		f.Index = 0
	}
	return f, nil
}

// releaseKept deletes the kept files whose samples are safe elsewhere. The caller holds offloading.
func (k *Keeper) releaseKept(ctx context.Context) error {
	if !k.hasKept.Load() {
		return nil
	}
	cp, err := k.shard.Pin(false)
	if err != nil || cp.Deleting {
		return err
	}
	var donors, lost []*shardfile.File
	for _, name := range KeptIn(k.dir) {
		kept, err := k.openKept(cp, name)
		if err != nil {
			return err
		}
		unsafe, err := k.lostAround(ctx, cp, kept)
		if err != nil {
			return err
		}
		if len(unsafe) > 0 {
			donors = append(donors, kept)
			lost = append(lost, slices.DeleteFunc(unsafe, func(f *shardfile.File) bool { return slices.Contains(lost, f) })...)
		} else if err := os.Remove(filepath.Join(k.dir, name)); err != nil {
			return err
		}
	}
	if len(lost) == 0 {
		k.hasKept.Store(false)
		return nil
	}
	return k.rebuildFromKept(ctx, cp, lost, donors)
}

func (k *Keeper) rebuildFromKept(ctx context.Context, cp *Checkpoint, lost, kept []*shardfile.File) (err error) {
	if undigested := slices.DeleteFunc(slices.Clone(lost), (*shardfile.File).HasDigests); len(undigested) > 0 {
		current := slices.DeleteFunc(slices.Clone(kept), func(f *shardfile.File) bool { return f.Index == 0 })
		err = k.rebuild(cp, undigested, func(r *rebuilding) error { return r.takeKept(ctx, current) })
	}
	var donors []*segment.Segment
	for _, f := range kept {
		if whole, failed := k.wholeSegment(ctx, f); failed == nil {
			donors = append(donors, whole)
		} else if !objects.IsLasting(failed) { // It may be a stub of the very object that is lost.
			return errors.Join(err, errors.New(failed.Error())) // Damage to a kept file is not the shard's.
		}
	}
	for _, f := range lost {
		if f.HasDigests() {
			err = errors.Join(err, k.recoverFile(ctx, f, donors))
		}
	}
	return err
}

// lostAround reads back the remote files that may have replaced a kept one, which may be nil. It returns those whose objects are lost.
func (k *Keeper) lostAround(ctx context.Context, cp *Checkpoint, kept *shardfile.File) (lost []*shardfile.File, _ error) {
	if kept == nil {
		return nil, nil
	}
	for _, f := range shardfile.RemoteOf(cp.Files) {
		if f.WasRead.Load() || !f.Overlaps(kept.MinT, kept.MaxT) {
			continue
		}
		err := k.objects().Download(ctx, f.SamplesObject(), io.Discard)
		switch {
		case err == nil:
			f.WasRead.Store(true)
		case objects.IsLasting(err):
			k.noteDamagedObject(err)
			lost = append(lost, f)
		default:
			return nil, err
		}
	}
	return lost, nil
}

// takeKept is for stubs with no digests. It fails unless the kept files have all the lost samples, which only a count can tell.
func (r *rebuilding) takeKept(ctx context.Context, donors []*shardfile.File) error {
	for _, kept := range donors {
		whole, err := r.k.wholeSegment(ctx, kept)
		if err == nil {
			err = r.take(ctx, kept.Holding().Stretch, whole)
		}
		if err != nil {
			return fmt.Errorf("%w: %s", ErrTooFew, err.Error()) // Damage to a kept file is not the shard's.
		}
	}
	lacking := -r.samples
	for _, f := range r.old {
		lacking += f.Samples
	}
	if lacking != 0 {
		return ErrTooFew
	}
	return nil
}
