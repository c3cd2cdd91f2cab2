package remote

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/wire"
)

// downloadsAtOnce is for one shard.
const downloadsAtOnce = 4

// Folder is where a restore puts a shard's files.
type Folder interface {
	// DownloadPath returns where to keep a download. One that an earlier try has left there is used again.
	DownloadPath(name string) string
	// OpenBlob maps a download, and fails unless it has the wanted size and checksum.
	OpenBlob(path string, want shardfile.Blob) (*segment.Segment, error)
	// Link makes the segment at a path one of the shard's files, and gives that its number.
	Link(path string, f *shardfile.File) error
}

// Restore makes the files of a saved shard.
type Restore struct {
	tier     *Tier
	into     Folder
	inv      *Inventory
	from     objects.OfShard
	allLocal bool
}

// Restore prepares that of an inventory. With allLocal the files need none of its objects afterwards.
func (t *Tier) Restore(into Folder, inv *Inventory, from objects.OfShard, allLocal bool) *Restore {
	return &Restore{t, into, inv, from, allLocal}
}

// LinkFiles follows Download.
func (r *Restore) LinkFiles(ctx context.Context) error {
	var all, inherited []*shardfile.File
	for _, saved := range r.inv.files {
		rivals := inherited
		if saved.inherited {
			rivals = all
		}
		f, err := r.restoreFile(ctx, saved, rivals)
		if err != nil {
			return err
		}
		all = append(all, f)
		if saved.inherited {
			inherited = append(inherited, f)
		}
	}
	return nil
}

// Download fetches the files' objects, and returns the compressed state.
func (r *Restore) Download(ctx context.Context) (packed []byte, err error) {
	downloads, ctx := errgroup.WithContext(ctx)
	downloads.SetLimit(downloadsAtOnce)
	downloads.Go(func() (err error) {
		packed, err = downloadState(ctx, r.from, r.inv)
		return err
	})
	started := map[objects.Object]bool{}
	start := func(o objects.Object) {
		if !started[o] {
			started[o] = true
			downloads.Go(func() error { return r.downloadObject(ctx, o) })
		}
	}
	for _, saved := range slices.Backward(r.inv.files) {
		if saved.Remote && r.allLocal {
			start(saved.samplesObject)
		}
		if !saved.onlyCatalog {
			start(saved.object)
		}
	}
	err = downloads.Wait()
	return packed, err
}

func (r *Restore) objectPath(o objects.Object) string {
	return r.into.DownloadPath(o.Name())
}

// downloadObject puts a segment at objectPath, unless all of it is there.
func (r *Restore) downloadObject(ctx context.Context, o objects.Object) error {
	path := r.objectPath(o)
	if seg, err := segment.Open(path); err == nil && seg.Size() == o.Size && seg.Verify(path, func(int) error { return nil }) == nil {
		return nil
	}
	out, err := os.CreateTemp(r.tier.disk.TmpDir(), "object")
	if err != nil {
		return err
	}
	if err = errors.Join(r.from.Download(ctx, o, &wire.SyncingWriter{File: out}), out.Close()); err == nil {
		err = os.Rename(out.Name(), path)
	}
	return errors.Join(err, os.RemoveAll(out.Name()))
}

// restoreFile makes a file of a download, without the samples that any of some rivals has.
func (r *Restore) restoreFile(ctx context.Context, saved savedFile, rivals []*shardfile.File) (*shardfile.File, error) {
	if saved.onlyCatalog {
		path, seg, err := r.tier.disk.Spool(func(out io.Writer) error { return r.tier.downloadCatalog(ctx, r.from, saved, out) })
		if err != nil {
			return nil, err
		}
		defer os.Remove(path)
		return r.linkRestored(saved, path, seg)
	}
	path := r.objectPath(saved.object)
	seg, err := r.into.OpenBlob(path, saved.Blob)
	if err != nil {
		return nil, err
	}
	var rewrite func(io.Writer) error
	if known := shardfile.MayRepeat(rivals, saved.Stretch); len(known) > 0 {
		rewrite = func(out io.Writer) error { return seg.Extract(ctx, out, shardfile.Everything(), known) }
	} else if saved.Remote && r.allLocal {
		samples, err := r.tier.disk.OpenSegment(r.objectPath(saved.samplesObject))
		if err != nil {
			return nil, err
		}
		defer os.Remove(r.objectPath(saved.samplesObject))
		rewrite = func(out io.Writer) error { return seg.Localize(ctx, out, samples) }
	}
	if rewrite != nil {
		if path, seg, err = r.tier.disk.Spool(rewrite); err != nil {
			return nil, err
		}
		defer os.Remove(path)
	}
	return r.linkRestored(saved, path, seg)
}

func (r *Restore) linkRestored(saved savedFile, path string, seg *segment.Segment) (*shardfile.File, error) {
	f := &shardfile.File{Segment: seg, Level: saved.Level, After: saved.After, Index: saved.Index}
	return f, r.into.Link(path, f)
}
