package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/remote"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
)

// Restore is Fetch for the objects of an inventory, and keeps nothing that the shard had. After a failure or a crash, the next
// Import's Restore skips the objects that are already here. An error names the object that is missing or damaged.
// With allLocal the shard needs none of the objects afterwards.
func (im *Import) Restore(ctx context.Context, inv *remote.Inventory, reader objects.Reader, allLocal bool) error {
	if err := im.restore(ctx, inv, objects.OfShard{Reader: reader, Shard: im.id}, allLocal); err != nil {
		return fmt.Errorf("restore shard %d: %w", im.id, err)
	}
	return nil
}

// WithSaved calls use with a private copy of a saved shard, which is deleted afterwards. The shard of that id here is not touched.
func (s *Store) WithSaved(ctx context.Context, id cluster.ShardID, inv *remote.Inventory, reader objects.Reader, use func(*Shard) error) error {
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

func (im *Import) restore(ctx context.Context, inv *remote.Inventory, from objects.OfShard, allLocal bool) error {
	im.files = nil
	im.gaps = []shardfile.Stretch{{Index: inv.Position.Index, Extent: shardfile.Everything()}}
	im.through = inv.Position
	im.sure = inv.Position
	if err := im.save(); err != nil {
		return err
	}
	r := im.store.tier.Restore(importFolder{im}, inv, from, allLocal)
	packed, err := r.Download(ctx)
	if err != nil {
		return err
	}
	st, err := im.store.previewState(packed)
	if err != nil {
		return err
	}
	if err := r.LinkFiles(ctx); err != nil {
		return err
	}
	im.deleted = max(st.deletions.Last(), st.moves.DroppedAt)
	im.deletions = st.deletions
	im.gaps = nil
	im.state = new(newPublished(&st, packed))
	return im.save()
}

// importFolder is remote.Folder.
type importFolder struct{ im *Import }

func (v importFolder) DownloadPath(name string) string {
	return filepath.Join(v.im.dir, name+partSuffix)
}

func (v importFolder) OpenBlob(path string, want shardfile.Blob) (*segment.Segment, error) {
	return v.im.openBlob(path, want, false)
}

func (v importFolder) Link(path string, f *shardfile.File) error {
	im := v.im
	f.Number = im.next
	im.next++
	im.unsynced = append(im.unsynced, f)
	if err := errors.Join(os.RemoveAll(im.path(f)), os.Link(path, im.path(f))); err != nil {
		return err
	}
	im.files = append(im.files, f)
	return nil
}
