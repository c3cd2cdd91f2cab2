package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/wire"
)

const (
	manifestName     = "checkpoint"
	manifestMagic    = "TMCKP"
	manifestVersion  = 3
	untaggedManifest = 2 // of releases up to 0.3.0
	segmentSuffix    = ".seg"
)

// file is one of a shard's segments. It never changes.
type file struct {
	*segment.Segment
	number uint64 // in its name; 0 while it is only in memory
	level  byte   // of compaction
	// It holds nothing but what entries wrote whose indexes are above after, and up to index.
	after, index uint64

	strips  stripIndex
	tenancy atomic.Uint32                 // see hasOnlyDefault
	object  atomic.Pointer[Object]        // nil until a snapshot has hashed the file
	catalog atomic.Pointer[Object]        // likewise, the duplicate of its catalog
	slivers atomic.Pointer[[]segment.Key] // see sliversOf

	// These are for a remote file.
	source  *partSource
	damage  atomic.Pointer[objectDamage]
	lostAt  atomic.Uint64 // the log's index when Follow first found its object lost, or 0
	wasRead atomic.Bool   // releaseKept has found its object sound
}

func (f *file) inMemory() bool { return f.number == 0 }

func (f *file) empty() bool { return f.Samples == 0 && f.Retired.MinT > f.Retired.MaxT }

func (f *file) name() string { return fmt.Sprintf("%08d%s", f.number, segmentSuffix) }

// newest is the last time that the file has anything to say about.
func (f *file) newest() int64 { return max(f.MaxT, f.Retired.MaxT) }

func (f *file) wrap(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", f.name(), err)
}

func segmentNumber(name string) (uint64, bool) {
	digits, ok := strings.CutSuffix(name, segmentSuffix)
	n, err := strconv.ParseUint(digits, 10, 64)
	return n, ok && err == nil
}

// published is a checkpoint as the manifest has it.
type published struct {
	position cluster.Position
	floor    int64
	horizon  batch.Horizon
	moves    widen.State
	// The state, compressed, is empty for the empty log. A shard keeps only its size and checksum, and reads it back from
	// the manifest when that must be written again.
	state    []byte
	size     int
	checksum uint32
}

// newPublished takes a state, and its compressed bytes.
func newPublished(st *state, packed []byte) published {
	return published{position: st.history.Last, floor: st.floor, horizon: st.horizon, moves: st.moves.State, state: packed, size: len(packed), checksum: wire.Checksum(packed)}
}

// withState returns p with the state that the manifest in dir has. The caller holds disk.
func (p *published) withState(dir string) (*published, error) {
	out := *p
	if len(p.state) == p.size {
		return &out, nil
	}
	m, err := readManifest(dir)
	if err != nil {
		return nil, asDamage(err)
	}
	out.state = m.state
	if wire.Checksum(out.state) != p.checksum {
		return nil, errors.New("the manifest is of a checkpoint that failed to publish, until the next succeeds")
	}
	return &out, nil
}

// covered returns the files that belong to the checkpoint.
func (p *published) covered(files []*file) []*file {
	if i := slices.IndexFunc(files, func(f *file) bool { return f.index > p.position.Index }); i >= 0 {
		return files[:i:i]
	}
	return files
}

// publish makes p the checkpoint in the shard's directory. The files must be there and synced. The caller holds disk.
func (sh *Shard) publish(p *published, files []*file) error {
	p, err := p.withState(sh.dir)
	if err == nil {
		h := holdingsOf(p.position, p.covered(files))
		h.deleted = sh.LastRemoval()
		err = h.save(sh.dir)
	}
	if err == nil {
		err = wire.SyncDir(sh.dir)
	}
	if err == nil && !sh.rooted {
		err = sh.store.syncDir(sh.store.dir)
		sh.rooted = err == nil
	}
	if err != nil {
		return err
	}
	return wire.WriteFile(filepath.Join(sh.dir, manifestName), manifestMagic, manifestVersion, p.manifest(files))
}

// restore reads the shard's own directory, if it has one.
func (sh *Shard) restore() error {
	if sh.ctx.Err() != nil {
		return ErrClosed
	}
	if _, err := os.Stat(sh.dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	// A checkpoint that an earlier try renamed into place may not be synced yet. The caller is about to cut its log
	// on the strength of it, and removeStrays to delete the files of the one before.
	if err := sh.store.syncDir(sh.dir); err != nil {
		return err
	}
	if err := sh.load(sh.dir); err != nil {
		return err
	}
	sh.published.state = nil
	loadHoldings(sh.dir).place(sh.files, sh.published.position.Index)
	sh.hasKept.Store(len(keptIn(sh.dir)) > 0)
	return sh.removeStrays()
}

// load reads the checkpoint in dir into sh, which is new.
func (sh *Shard) load(dir string) error {
	m, err := readManifest(dir)
	if err == nil {
		err = sh.openManifest(dir, m)
	}
	return asDamage(err)
}

// asDamage marks the errors that mean that a manifest is gone or unreadable.
func asDamage(err error) error {
	if wire.IsDamage(err) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

func (sh *Shard) openManifest(dir string, m manifest) (err error) {
	for _, listed := range m.files {
		f := &file{number: listed.number, level: listed.level, after: listed.after, index: listed.index}
		if f.Segment, err = sh.store.openSegment(filepath.Join(dir, f.name())); err != nil {
			return err
		}
		if f.Checksum != listed.checksum || f.inMemory() {
			return f.wrap(fmt.Errorf("%w: not the file that the checkpoint names", ErrCorrupt))
		}
		sh.setFiles(append(sh.files, f))
		sh.nextFile = max(sh.nextFile, f.number+1)
	}
	packed := m.state
	if len(packed) == 0 {
		return nil
	}
	sh.state, err = sh.store.unpackState(packed)
	sh.published = newPublished(&sh.state, packed)
	return err
}

// unpackState undoes compress. No bytes stand for the empty log.
func (s *Store) unpackState(packed []byte) (state, error) {
	if len(packed) == 0 {
		return emptyState(), nil
	}
	data, err := s.decoder.DecodeAll(packed, nil)
	if err != nil {
		return state{}, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return decodeState(data)
}

// removeStrays deletes what a crash or an unpublished checkpoint left in the directory.
func (sh *Shard) removeStrays() error {
	entries, err := os.ReadDir(sh.dir)
	for _, e := range entries {
		number, ok := segmentNumber(e.Name())
		if ok && !slices.ContainsFunc(sh.files, func(f *file) bool { return f.number == number }) {
			err = errors.Join(err, os.Remove(filepath.Join(sh.dir, e.Name())))
		}
	}
	return err
}

// spool writes a segment to the store's temporary directory, syncs it, and maps it. The caller moves or removes it.
func (s *Store) spool(fill func(io.Writer) error) (path string, seg *segment.Segment, err error) {
	f, err := os.CreateTemp(s.tmpDir(), "segment")
	if err != nil {
		return "", nil, err
	}
	if err = errors.Join(fill(f), f.Sync(), f.Close()); err == nil {
		seg, err = s.openSegment(f.Name())
	}
	if err != nil {
		return "", nil, errors.Join(err, os.Remove(f.Name()))
	}
	return f.Name(), seg, nil
}

// makeDir creates the shard's directory with an empty checkpoint in it, unless it exists. A directory without a manifest
// is therefore damage, and its segments are not mistaken for strays. The caller holds disk.
func (sh *Shard) makeDir() error {
	if _, err := os.Stat(sh.dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	sh.rooted = false
	dir, err := os.MkdirTemp(sh.store.tmpDir(), "shard")
	if err != nil {
		return err
	}
	if err = wire.WriteFile(filepath.Join(dir, manifestName), manifestMagic, manifestVersion, new(published).manifest(nil)); err == nil {
		err = os.Rename(dir, sh.dir)
	}
	return errors.Join(err, os.RemoveAll(dir))
}

// adopt numbers f, and moves it from path into the shard's directory. The caller holds disk.
func (sh *Shard) adopt(path string, f *file) error {
	f.number = sh.nextFile
	sh.nextFile++
	err := sh.makeDir()
	if err == nil {
		err = os.Rename(path, filepath.Join(sh.dir, f.name()))
	}
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// view returns the files and the published checkpoint.
func (sh *Shard) view() ([]*file, published, error) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.files, sh.published, sh.err
}

// install changes the files and the published checkpoint. The caller holds disk.
func (sh *Shard) install(files []*file, p published) {
	sh.attachSources(files)
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.setFiles(files)
	sh.published = p
	sh.published.state = nil
	forgetOlderIndexes(files)
}

// setFiles is the only way to change the files. The caller holds mu.
func (sh *Shard) setFiles(files []*file) {
	sh.files = files
	sh.pairFiles = make([]pairs.File, len(files))
	for i, f := range files {
		sh.pairFiles[i] = pairs.File{Segment: f.Segment, Wrap: f.wrap}
	}
}

func nothingPublished() published { return published{floor: math.MinInt64, horizon: noHorizon()} }

// verifyManifest checks that the published checkpoint could still be read.
func (sh *Shard) verifyManifest() error {
	if sh.Durable() == (cluster.Position{}) {
		return nil
	}
	_, err := readManifest(sh.dir)
	return asDamage(err)
}
