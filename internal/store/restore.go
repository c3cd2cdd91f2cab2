package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
)

// downloadsAtOnce is for one shard.
const downloadsAtOnce = 4

// Restore is Fetch for the objects of an inventory, and keeps nothing that the shard had. After a failure or a crash, the next
// Import's Restore skips the objects that are already here. An error names the object that is missing or damaged.
// With allLocal the shard needs none of the objects afterwards.
func (im *Import) Restore(ctx context.Context, inv *Inventory, reader objects.Reader, allLocal bool) error {
	if err := im.restore(ctx, inv, objects.OfShard{reader, im.id}, allLocal); err != nil {
		return fmt.Errorf("restore shard %d: %w", im.id, err)
	}
	return nil
}

// WithSaved calls use with a private copy of a saved shard, which is deleted afterwards. The shard of that id here is not touched.
func (s *Store) WithSaved(ctx context.Context, id cluster.ShardID, inv *Inventory, reader objects.Reader, use func(*Shard) error) error {
	dir, err := os.MkdirTemp(s.tmpDir(), "saved")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir) // or the next start will
	const cacheBytes = 256 << 20
	private, err := Open(dir, Options{Spare: s.spare, CacheBytes: cacheBytes})
	if err != nil {
		return err
	}
	defer private.Close()
	private.UseBucket(reader, 0)
	im, err := private.Import(id, false)
	if err != nil {
		return err
	}
	defer im.Close()
	if err := im.Restore(ctx, inv, reader, false); err != nil {
		return err
	}
	sh, err := im.Commit()
	if err != nil {
		return err
	}
	return use(sh)
}

func (im *Import) restore(ctx context.Context, inv *Inventory, from objects.OfShard, allLocal bool) error {
	im.files = nil
	im.gaps = []shardfile.Stretch{{0, inv.Position.Index, shardfile.Everything()}}
	im.through = inv.Position
	im.sure = inv.Position
	if err := im.save(); err != nil {
		return err
	}
	packed, err := im.downloadAll(ctx, inv, from, allLocal)
	if err != nil {
		return err
	}
	st, err := im.store.unpackState(packed)
	if err != nil {
		return err
	}
	var inherited []*shardfile.File
	for _, saved := range inv.files {
		rivals := inherited
		if saved.inherited {
			rivals = im.files
		}
		f, err := im.restoreFile(ctx, from, saved, rivals, allLocal)
		if err != nil {
			return err
		}
		im.files = append(im.files, f)
		if saved.inherited {
			inherited = append(inherited, f)
		}
	}
	im.deleted = max(st.deletions.Last(), st.moves.DroppedAt)
	im.deletions = st.deletions
	im.gaps = nil
	im.state = new(newPublished(&st, packed))
	return im.save()
}

// downloadAll puts the files' objects at objectPath, and returns the state.
func (im *Import) downloadAll(ctx context.Context, inv *Inventory, from objects.OfShard, allLocal bool) (packed []byte, err error) {
	downloads, ctx := errgroup.WithContext(ctx)
	downloads.SetLimit(downloadsAtOnce)
	downloads.Go(func() (err error) {
		packed, err = downloadState(ctx, from, inv)
		return err
	})
	started := map[objects.Object]bool{}
	start := func(o objects.Object) {
		if !started[o] {
			started[o] = true
			downloads.Go(func() error { return im.downloadObject(ctx, from, o) })
		}
	}
	for _, saved := range slices.Backward(inv.files) {
		if saved.Remote && allLocal {
			start(saved.samplesObject)
		}
		if !saved.onlyCatalog {
			start(saved.object)
		}
	}
	err = downloads.Wait()
	return packed, err
}

func (im *Import) objectPath(o objects.Object) string {
	return filepath.Join(im.dir, o.Name()+partSuffix)
}

// downloadObject puts a segment at objectPath, unless all of it is there.
func (im *Import) downloadObject(ctx context.Context, from objects.OfShard, o objects.Object) error {
	path := im.objectPath(o)
	if seg, err := segment.Open(path); err == nil && seg.Size() == o.Size && seg.Verify(path, unpaced) == nil {
		return nil
	}
	out, err := os.CreateTemp(im.store.tmpDir(), "object")
	if err != nil {
		return err
	}
	if err = errors.Join(from.Download(ctx, o, &shardfile.SyncingWriter{File: out}), out.Close()); err == nil {
		err = os.Rename(out.Name(), path)
	}
	return errors.Join(err, os.RemoveAll(out.Name()))
}

// restoreFile makes a file of a download, without the samples that any of some rivals has.
func (im *Import) restoreFile(ctx context.Context, from objects.OfShard, saved savedFile, rivals []*shardfile.File, allLocal bool) (*shardfile.File, error) {
	if saved.onlyCatalog {
		path, seg, err := im.store.spool(func(out io.Writer) error { return im.store.downloadCatalog(ctx, from, saved, out) })
		if err != nil {
			return nil, err
		}
		defer os.Remove(path)
		return im.linkRestored(saved, path, seg)
	}
	path := im.objectPath(saved.object)
	seg, err := im.openBlob(path, saved.Blob, false)
	if err != nil {
		return nil, err
	}
	var rewrite func(io.Writer) error
	if known := shardfile.MayRepeat(rivals, saved.Stretch); len(known) > 0 {
		rewrite = func(out io.Writer) error { return seg.Extract(ctx, out, shardfile.Everything(), known) }
	} else if saved.Remote && allLocal {
		samples, err := im.store.openSegment(im.objectPath(saved.samplesObject))
		if err != nil {
			return nil, err
		}
		defer os.Remove(im.objectPath(saved.samplesObject))
		rewrite = func(out io.Writer) error { return seg.Localize(ctx, out, samples) }
	}
	if rewrite != nil {
		if path, seg, err = im.store.spool(rewrite); err != nil {
			return nil, err
		}
		defer os.Remove(path)
	}
	return im.linkRestored(saved, path, seg)
}

func (im *Import) linkRestored(saved savedFile, path string, seg *segment.Segment) (*shardfile.File, error) {
	f := &shardfile.File{Segment: seg, Number: im.next, Level: saved.Level, After: saved.After, Index: saved.Index}
	im.next++
	im.unsynced = append(im.unsynced, f)
	return f, errors.Join(os.RemoveAll(im.path(f)), os.Link(path, im.path(f)))
}
