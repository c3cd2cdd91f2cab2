package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

// File is one file of an exported checkpoint.
type File struct {
	Name string
	Size int64
}

// Export is a published checkpoint. It stays readable until Close, whatever becomes of its shard.
type Export struct {
	Position cluster.Position
	Files    []File
	readers  map[string]io.ReaderAt
}

// Export pins the last published checkpoint.
func (sh *Shard) Export() (*Export, error) {
	sh.disk.Lock()
	defer sh.disk.Unlock()
	files, last, err := sh.view()
	if err != nil {
		return nil, sh.wrap(err)
	}
	p, err := last.withState(sh.dir)
	if err != nil {
		sh.store.scrubs.request(&sh.wantsScrub) // which reports damage
		return nil, sh.wrap(err)
	}
	e := &Export{Position: p.position, readers: map[string]io.ReaderAt{}}
	for _, f := range p.covered(files) {
		e.Files, e.readers[f.name()] = append(e.Files, File{f.name(), f.Size()}), f
	}
	manifest := wire.Seal(manifestMagic, manifestVersion, p.manifest(files))
	e.Files, e.readers[manifestName] = append(e.Files, File{manifestName, int64(len(manifest))}), bytes.NewReader(manifest)
	return e, nil
}

// ReadAt reads one of Files as io.ReaderAt does.
func (e *Export) ReadAt(name string, p []byte, off int64) (int, error) {
	r := e.readers[name]
	if r == nil {
		return 0, fmt.Errorf("export at %v: %q: %w", e.Position, name, fs.ErrNotExist)
	}
	return r.ReadAt(p, off)
}

// Close releases the files. It must not overlap a ReadAt.
func (e *Export) Close() { e.readers = nil }

// Import receives the files of an Export. It is for one goroutine, and ends with Commit or Abort.
type Import struct {
	store *Store
	id    cluster.ShardID
	dir   string
}

// Import starts to replace a shard. Nothing changes until Commit.
func (s *Store) Import(id cluster.ShardID) (*Import, error) {
	dir, err := os.MkdirTemp(s.tmp, "import")
	if err != nil {
		return nil, fmt.Errorf("import shard %d: %w", id, err)
	}
	return &Import{s, id, dir}, nil
}

// Write appends chunk to the named file.
func (im *Import) Write(name string, chunk []byte) error {
	if _, ok := segmentNumber(name); !ok && name != manifestName {
		return fmt.Errorf("import shard %d: %q is not the name of a shard's file", im.id, name)
	}
	f, err := os.OpenFile(filepath.Join(im.dir, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(chunk)
	return errors.Join(err, f.Close())
}

// Commit checks every byte, makes the files the shard's checkpoint, and opens it. If the check fails, the copy that was
// here stays open. A crash leaves the old checkpoint or the new.
func (im *Import) Commit() (*Shard, error) {
	defer im.Abort()
	staged := im.store.newShard(im.id)
	defer staged.cancel()
	if err := im.verify(staged); err != nil {
		return nil, staged.wrap(fmt.Errorf("import: %w", err))
	}
	im.store.closeShard(im.id)
	if err := im.moveIn(staged); err != nil {
		return nil, staged.wrap(fmt.Errorf("import: %w", err))
	}
	return im.store.Open(im.id)
}

func (im *Import) verify(staged *Shard) error {
	err := staged.load(im.dir)
	for i := 0; i < len(staged.files) && err == nil; i++ {
		err = staged.files[i].Verify(filepath.Join(im.dir, staged.files[i].name()), unpaced)
	}
	if err != nil {
		return err
	}
	paths := []string{im.dir, filepath.Join(im.dir, manifestName)}
	for _, f := range staged.files {
		paths = append(paths, filepath.Join(im.dir, f.name()))
	}
	var syncs errgroup.Group // together, so that they share the disk's flushes
	syncs.SetLimit(syncsAtOnce)
	for _, path := range paths {
		syncs.Go(func() error { return wire.SyncDir(path) })
	}
	return syncs.Wait()
}

const syncsAtOnce = 8

// moveWhole makes the import's directory that of a shard which has none.
func (im *Import) moveWhole(dir string) error {
	if err := os.Rename(im.dir, dir); err != nil {
		return err
	}
	if err := im.store.syncDir(im.store.dir); err != nil {
		return errors.Join(err, os.Rename(dir, im.dir))
	}
	return nil
}

// moveIn gives the files numbers that the old checkpoint does not use, so that it is whole until its manifest is replaced.
func (im *Import) moveIn(staged *Shard) error {
	entries, err := os.ReadDir(staged.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return im.moveWhole(staged.dir)
	}
	if err != nil {
		return err
	}
	for _, e := range entries {
		if number, ok := segmentNumber(e.Name()); ok {
			staged.nextFile = max(staged.nextFile, number+1)
		}
	}
	for _, f := range staged.files {
		if err := staged.adopt(filepath.Join(im.dir, f.name()), f); err != nil {
			return err
		}
	}
	return staged.publish(&staged.published, staged.files)
}

// Abort discards what was written.
func (im *Import) Abort() {
	if err := os.RemoveAll(im.dir); err != nil {
		im.store.log.Warn("cannot remove an import's files; the next start will", "shard", im.id, "err", err)
	}
}

func unpaced(int) error { return nil }
