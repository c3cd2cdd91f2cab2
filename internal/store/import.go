package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/remote"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/wire"
)

const (
	importsDir  = "imports"
	syncsAtOnce = 8
)

// Import brings a shard to a peer's checkpoint. It keeps the files that are here and good, and fetches only what they
// lack. It works in a folder of its own, which outlasts a failure or a crash, so that the next Import goes on from
// there, with any peer. It is for one goroutine, and ends with Close.
type Import struct {
	store *Store
	id    cluster.ShardID
	dir   string

	files []*shardfile.File
	gaps  []shardfile.Stretch
	// The files and gaps account for the log through this position. It has committed if it is sure.
	through, sure cluster.Position
	deleted       uint64              // no deletion after this index has been applied to the files
	unsynced      []*shardfile.File   // or not known to be
	next          uint64              // numbers the files
	deletions     shardfile.Deletions // of state
	state         *published
}

// Import starts to replace a shard, which stays as it is until Commit. If the shard is suspect, all its files are read.
func (s *Store) Import(id cluster.ShardID, suspect bool) (*Import, error) {
	s.importing.Lock()
	s.imports[id] = true
	s.importing.Unlock()
	im := &Import{store: s, id: id, dir: s.importDir(id), next: 1}
	if err := im.begin(suspect); err != nil {
		im.Close()
		return nil, fmt.Errorf("import shard %d: %w", id, err)
	}
	return im, nil
}

func (s *Store) importDir(id cluster.ShardID) string {
	return filepath.Join(s.dir, importsDir, filepath.Base(s.shardDir(id)))
}

// Position is how far the shard has come here. A checkpoint that is at least as far makes for the least work.
func (im *Import) Position() cluster.Position { return im.through }

// Close ends the import. What it has fetched stays for the next, unless it was committed.
func (im *Import) Close() {
	im.store.importing.Lock()
	defer im.store.importing.Unlock()
	delete(im.store.imports, im.id)
}

// PruneImports deletes what interrupted imports have left, unless it is still wanted.
func (s *Store) PruneImports(wanted func(cluster.ShardID) bool) error {
	s.importing.Lock()
	defer s.importing.Unlock()
	entries, err := os.ReadDir(filepath.Join(s.dir, importsDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, e := range entries {
		n, _ := strconv.ParseUint(e.Name(), 10, 32)
		if id := cluster.ShardID(n); !s.imports[id] && !wanted(id) {
			err = errors.Join(err, os.RemoveAll(s.importDir(id)))
		}
	}
	return err
}

func (im *Import) begin(suspect bool) error {
	im.store.mu.Lock()
	sh := im.store.open[im.id]
	im.store.mu.Unlock()
	own := shardfile.LoadHoldings(im.store.shardDir(im.id))
	if earlier := shardfile.LoadHoldings(im.dir); earlier.Through.Index > 0 && earlier.Through.Index >= own.Through.Index {
		im.through, im.sure = earlier.Through, earlier.Through
		err := im.take(earlier, true)
		im.unsynced = slices.Clone(im.files)
		return err
	}
	if err := errors.Join(os.RemoveAll(im.dir), os.MkdirAll(im.dir, 0o700)); err != nil {
		return err
	}
	own, err := im.link(sh, own)
	if err != nil {
		return err
	}
	return im.take(own, suspect)
}

// link gives the shard's files second names in the import's folder, where compaction cannot take them away. A shard that
// is open has more to offer than its folder lists.
func (im *Import) link(sh *Shard, listed shardfile.Holdings) (shardfile.Holdings, error) {
	im.through, im.sure = listed.Through, listed.Through
	if sh != nil {
		cp, failed := sh.Checkpoint()
		sh.disk.Lock()
		defer sh.disk.Unlock()
		if files, p, err := sh.view(); err == nil && failed == nil && !sh.Deleting() {
			listed, im.sure = shardfile.HoldingsOf(cp.Position, cp.next.covered(files)), p.position
		} else {
			listed = shardfile.HoldingsOf(p.position, sh.publishedFiles(&p, files))
			im.sure = p.position
		}
		im.through, listed.Deleted = listed.Through, min(sh.LastRemoval(), listed.Through.Index)
	}
	for _, h := range listed.Files {
		name := (&shardfile.File{Number: h.Number}).Name()
		if err := os.Link(filepath.Join(im.store.shardDir(im.id), name), filepath.Join(im.dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return shardfile.Holdings{}, err
		}
	}
	return listed, nil
}

// take opens the listed files in the import's folder. Each that is missing or damaged leaves a gap.
func (im *Import) take(listed shardfile.Holdings, verify bool) error {
	im.gaps = listed.Gaps
	im.deleted = listed.Deleted
	for _, h := range listed.Files {
		f := &shardfile.File{Number: h.Number, Level: h.Level, After: h.After, Index: h.Index}
		im.next = max(im.next, h.Number+1)
		var err error
		f.Segment, err = im.openBlob(im.path(f), h.Blob, verify)
		switch {
		case err == nil:
			im.files = append(im.files, f)
		case errors.Is(asDamage(err), ErrCorrupt):
			im.gaps = append(im.gaps, h.Stretch)
		default:
			return err
		}
	}
	return nil
}

func (im *Import) path(f *shardfile.File) string { return filepath.Join(im.dir, f.Name()) }

func (im *Import) openBlob(path string, want shardfile.Blob, verify bool) (*segment.Segment, error) {
	seg, err := im.store.openSegment(path)
	if err == nil && (shardfile.Blob{Size: seg.Size(), Checksum: seg.Checksum}) != want {
		err = fmt.Errorf("%w: %s is not the file that was listed", ErrCorrupt, path)
	}
	if err == nil && verify {
		err = seg.Verify(path, unpaced)
	}
	return seg, err
}

func (im *Import) save() error {
	h := shardfile.HoldingsOf(im.through, im.files)
	h.Gaps = im.gaps
	h.Deleted = im.deleted
	return h.Save(im.dir)
}

// Commit makes what Fetch has completed the shard's checkpoint, and opens it. A crash leaves the old checkpoint or the new.
func (im *Import) Commit() (*Shard, error) {
	staged := im.store.newShard(im.id)
	defer staged.cancel()
	if im.state == nil {
		return nil, staged.wrap(errors.New("the import is not complete"))
	}
	shardfile.Sort(im.files)
	_, err := os.Stat(staged.dir)
	if errors.Is(err, fs.ErrNotExist) {
		err = im.moveWhole(staged.dir)
	} else if err == nil {
		err = im.moveIn(staged)
	}
	if err != nil {
		return nil, staged.wrap(fmt.Errorf("import: %w", err))
	}
	return im.store.Open(im.id)
}

// sync makes the new files durable, and some other paths. They go together, so that they share the disk's flushes.
func (im *Import) sync(paths ...string) error {
	for _, f := range im.unsynced {
		if slices.Contains(im.files, f) {
			paths = append(paths, im.path(f))
		}
	}
	var syncs errgroup.Group
	syncs.SetLimit(syncsAtOnce)
	for _, path := range paths {
		syncs.Go(func() error { return wire.SyncDir(path) })
	}
	return syncs.Wait()
}

// moveWhole makes the import's folder that of a shard which has none.
func (im *Import) moveWhole(dir string) error {
	manifest := filepath.Join(im.dir, manifestName)
	if err := os.WriteFile(manifest, wire.Seal(manifestMagic, manifestVersion, im.state.manifest(im.files)), 0o600); err != nil {
		return err
	}
	if err := errors.Join(im.removeParts(""), im.sync(im.dir, manifest)); err != nil {
		return err
	}
	im.store.closeShard(im.id)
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
	if err := im.sync(); err != nil {
		return err
	}
	im.store.closeShard(im.id)
	entries, err := os.ReadDir(staged.dir)
	if err != nil {
		return err
	}
	for _, e := range entries {
		if number, ok := shardfile.NumberOf(e.Name()); ok {
			staged.nextFile = max(staged.nextFile, number+1)
		}
	}
	for _, f := range im.files {
		from := im.path(f)
		f.Number = staged.nextFile
		staged.nextFile = staged.nextFile + 1
		if err := os.Link(from, filepath.Join(staged.dir, f.Name())); err != nil {
			return err
		}
	}
	if err := im.moveKept(staged.dir); err != nil {
		return err
	}
	staged.deletions = im.deletions
	staged.moves.DroppedAt = im.deleted
	if err := staged.publish(im.state, im.files); err != nil {
		return err
	}
	return os.RemoveAll(im.dir)
}

func unpaced(int) error { return nil }

// The files that an import gives up may be the last copy of a remote file's samples. remote/kept.go says what becomes of them.

// keep gives a file that is about to be given up a second name.
func (im *Import) keep(f *shardfile.File, through cluster.Position) error {
	return linkOnce(im.path(f), filepath.Join(im.dir, remote.KeptName(f, through)))
}

// keepOutdated keeps those of some files that aim has given up, if they may have samples of a peer's remote files.
func (im *Import) keepOutdated(had []*shardfile.File, theirs []shardfile.Holding) (err error) {
	for _, f := range had {
		mayReplace := func(h shardfile.Holding) bool { return h.Remote && h.Samples.Overlaps(f.MinT, f.MaxT) }
		if !slices.Contains(im.files, f) && slices.ContainsFunc(theirs, mayReplace) {
			err = errors.Join(err, im.keep(f, cluster.Position{}))
		}
	}
	return err
}

// moveKept puts the kept files in a shard's folder.
func (im *Import) moveKept(dir string) error {
	for _, name := range remote.KeptIn(im.dir) {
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
