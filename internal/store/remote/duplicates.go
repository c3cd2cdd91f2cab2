package remote

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"
	"sync"

	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/shardfile"
)

// Some small parts of a snapshot are needed to make sense of all the others. The state has the labels of the live series and
// the deletions, and a file's catalog has the labels of the series that retired into it. So each is saved a second time, and the
// loss of any one object costs only the samples that are in it.

// duplicateMark begins a duplicate, so that its hash is never that of the original.
const duplicateMark = "\x00"

// AddDuplicates makes the snapshot name those copies too. previous is as for Snapshot.
func (s *Snapshot) AddDuplicates(previous *Inventory) error {
	if s.state.Size > 0 {
		data := slices.Concat([]byte(duplicateMark), s.packedState)
		s.stateDuplicate = objects.Of(data)
		s.readers[s.stateDuplicate] = bytes.NewReader(data)
	}
	previous = cmp.Or(previous, new(Inventory))
	for i := range s.files {
		saved := &s.files[i]
		f, isOwn := s.readers[saved.object].(*shardfile.File)
		if !isOwn || f.Retired.MinT > f.Retired.MaxT {
			continue
		}
		pack := func() ([]byte, error) { return s.tier.packCatalog(f) }
		if earlier := previous.find(f); earlier != nil {
			saved.catalog = earlier.catalog
		}
		if saved.catalog.Size == 0 {
			if f.SavedCatalog.Load() == nil {
				data, err := pack()
				if err != nil {
					return f.Wrap(err)
				}
				f.SavedCatalog.Store(new(objects.Of(data)))
			}
			saved.catalog = *f.SavedCatalog.Load()
		}
		s.readers[saved.catalog] = lazyBytes(sync.OnceValues(pack))
	}
	return nil
}

// Duplicates returns the objects that AddDuplicates has added, each once.
func (inv *Inventory) Duplicates() (all []objects.Object) {
	for _, f := range inv.files {
		if f.catalog.Size > 0 && !slices.Contains(all, f.catalog) {
			all = append(all, f.catalog)
		}
	}
	if inv.stateDuplicate.Size > 0 {
		all = append(all, inv.stateDuplicate)
	}
	return all
}

// lazyBytes are made only if they are read.
type lazyBytes func() ([]byte, error)

func (l lazyBytes) ReadAt(p []byte, offset int64) (int, error) {
	data, err := l()
	if err != nil {
		return 0, err
	}
	return bytes.NewReader(data).ReadAt(p, offset)
}

func (t *Tier) packCatalog(f *shardfile.File) ([]byte, error) {
	var catalog bytes.Buffer
	if err := f.WriteCatalog(&catalog); err != nil {
		return nil, err
	}
	return t.disk.Compress([]byte(duplicateMark), catalog.Bytes()), nil
}

// downloadDuplicate returns the bytes after the mark.
func downloadDuplicate(ctx context.Context, b objects.OfShard, o objects.Object) ([]byte, error) {
	var data bytes.Buffer
	err := b.Download(ctx, o, &data)
	return bytes.TrimPrefix(data.Bytes(), []byte(duplicateMark)), err
}

// downloadState returns an inventory's state from either of its objects. If both are lost, the error names the first.
func downloadState(ctx context.Context, b objects.OfShard, inv *Inventory) ([]byte, error) {
	if inv.state.Size == 0 {
		return nil, nil
	}
	var packed bytes.Buffer
	err := b.Download(ctx, inv.state, &packed)
	if !objects.IsLasting(err) || inv.stateDuplicate.Size == 0 {
		return packed.Bytes(), err
	}
	data, again := downloadDuplicate(ctx, b, inv.stateDuplicate)
	if objects.IsLasting(again) {
		return nil, err
	}
	return data, again
}

// downloadCatalog writes the catalog of a file whose samples are given up, from its stub or else from the duplicate.
func (t *Tier) downloadCatalog(ctx context.Context, from objects.OfShard, saved savedFile, out io.Writer) error {
	if saved.object.Size > 0 {
		stub, err := t.spoolUnnamed(func(out io.Writer) error { return from.Download(ctx, saved.object, out) })
		if err != nil {
			return err
		}
		return stub.WriteCatalog(out)
	}
	packed, err := downloadDuplicate(ctx, from, saved.catalog)
	if err != nil {
		return err
	}
	catalog, err := t.disk.Decompress(packed)
	if err == nil {
		_, err = out.Write(catalog)
	}
	return err
}

// Salvage is Without, but keeps the file's catalog as long as some other object has that.
func (inv *Inventory) Salvage(o objects.Object) (_ *Inventory, isFile bool) {
	rest := *inv
	rest.files = nil
	for _, f := range inv.files {
		before := f
		if f.catalog == o {
			f.catalog = objects.Object{}
		}
		if f.object == o || f.samplesObject == o {
			f.onlyCatalog = true
			f.Remote = false
			f.samplesObject = objects.Object{}
			f.samples = 0
		}
		if f.object == o {
			f.object = objects.Object{}
		}
		isFile = isFile || f != before
		if f.object.Size+f.catalog.Size > 0 {
			rest.files = append(rest.files, f)
		}
	}
	return &rest, isFile
}

// IsLastCatalog reports whether an object has the only copy of a catalog.
func (inv *Inventory) IsLastCatalog(o objects.Object) bool {
	return slices.ContainsFunc(inv.files, func(f savedFile) bool {
		isLast := (f.object == o && f.catalog.Size == 0) || (f.catalog == o && f.object.Size == 0)
		return isLast && f.Retired.MinT <= f.Retired.MaxT
	})
}
