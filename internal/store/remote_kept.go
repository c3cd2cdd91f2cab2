package store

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
)

// A copy from a peer does not wait for the bucket, so it takes the peer's stubs unread. The files that those replace may be the
// last copy of their samples. They are kept beside the checkpoint until Follow has read the objects back, or has rebuilt the lost
// ones from them.

// keptName has the position of the copy, up to which no deletion has touched the file, and the file's checksum.
const keptName, keptPattern = "%d-%d-%x.kept", "*.kept"

var errKeptTooFew = errors.New("the files that this node has kept lack some samples of a lost object")

func keptIn(dir string) []string {
	names, _ := fs.Glob(os.DirFS(dir), keptPattern) // fails only for a bad pattern
	return names
}

// keep gives a file that is about to be given up a second name.
func (im *Import) keep(f *file) error {
	return linkOnce(im.path(f), filepath.Join(im.dir, fmt.Sprintf(keptName, im.through.Epoch, im.through.Index, f.Checksum)))
}

// moveKept puts the kept files in a shard's folder.
func (im *Import) moveKept(dir string) error {
	for _, name := range keptIn(im.dir) {
		if err := linkOnce(filepath.Join(im.dir, name), filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	return nil
}

func linkOnce(from, to string) error {
	if err := os.Link(from, to); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// openKept returns nil for a file that is of no more use, since it is damaged or may have samples that the shard must not.
func (sh *Shard) openKept(cp *pinned, name string) (*file, error) {
	var position cluster.Position
	if _, err := fmt.Sscanf(name, keptName, &position.Epoch, &position.Index, new(uint32)); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	seg, err := sh.store.openSegment(filepath.Join(sh.dir, name))
	if errors.Is(asDamage(err), ErrCorrupt) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	f := &file{Segment: seg, index: position.Index}
	if !cp.history.Holds(position) || cp.outdates(savedFile{holding: f.holding()}, position.Index) {
		return nil, nil
	}
	return f, nil
}

// releaseKept deletes the kept files whose samples are safe elsewhere. The caller holds offloading.
func (sh *Shard) releaseKept(ctx context.Context) error {
	if !sh.hasKept.Load() {
		return nil
	}
	cp, err := sh.pin()
	if err != nil || cp.deleting {
		return err
	}
	var donors, lost []*file
	for _, name := range keptIn(sh.dir) {
		kept, err := sh.openKept(cp, name)
		if err != nil {
			return err
		}
		unsafe, err := sh.lostAround(ctx, cp, kept)
		if err != nil {
			return err
		}
		if len(unsafe) > 0 {
			donors = append(donors, kept)
			lost = append(lost, slices.DeleteFunc(unsafe, func(f *file) bool { return slices.Contains(lost, f) })...)
		} else if err := os.Remove(filepath.Join(sh.dir, name)); err != nil {
			return err
		}
	}
	if len(lost) == 0 {
		sh.hasKept.Store(false)
		return nil
	}
	return sh.rebuild(cp, lost, func(r *rebuilding) error { return r.takeKept(ctx, donors) })
}

// lostAround reads back the remote files that may have replaced a kept one, which may be nil. It returns those whose objects are lost.
func (sh *Shard) lostAround(ctx context.Context, cp *pinned, kept *file) (lost []*file, _ error) {
	if kept == nil {
		return nil, nil
	}
	for _, f := range remoteOf(cp.files) {
		if f.wasRead.Load() || !f.Overlaps(kept.MinT, kept.MaxT) {
			continue
		}
		err := sh.objects().download(ctx, f.samplesObject(), io.Discard)
		switch {
		case err == nil:
			f.wasRead.Store(true)
		case isLasting(err):
			sh.noteDamagedObject(err)
			lost = append(lost, f)
		default:
			return nil, err
		}
	}
	return lost, nil
}

// takeKept fails unless the kept files have all the lost samples. The node may have missed entries, so only a count can tell.
func (r *rebuilding) takeKept(ctx context.Context, donors []*file) error {
	for _, kept := range donors {
		whole, err := r.sh.wholeSegment(ctx, kept)
		if err == nil {
			err = r.take(ctx, kept.holding().stretch, whole)
		}
		if err != nil {
			return fmt.Errorf("%w: %s", errKeptTooFew, err.Error()) // Damage to a kept file is not the shard's.
		}
	}
	lacking := -r.samples
	for _, f := range r.old {
		lacking += f.Samples
	}
	if lacking != 0 {
		return errKeptTooFew
	}
	return nil
}
