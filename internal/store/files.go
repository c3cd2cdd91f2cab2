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

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/store/change"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/wire"
)

const (
	manifestName     = "checkpoint"
	manifestMagic    = "TMCKP"
	manifestVersion  = 3
	untaggedManifest = 2 // of releases up to 0.3.0
)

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
	labels   savedLabels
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
func (p *published) covered(files []*shardfile.File) []*shardfile.File {
	return shardfile.UpTo(files, p.position.Index)
}

// publish makes p the checkpoint in the shard's directory. The files must be there and synced. The caller holds disk.
func (sh *Shard) publish(p *published, files []*shardfile.File) error {
	p, err := p.withState(sh.dir)
	if err == nil {
		h := shardfile.HoldingsOf(p.position, p.covered(files))
		h.Deleted = sh.LastRemoval()
		err = h.Save(sh.dir)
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
	shardfile.LoadHoldings(sh.dir).Place(sh.files, sh.published.position.Index)
	sh.remote.FindKept()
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
		f := &shardfile.File{Number: listed.number, Level: listed.level, After: listed.after, Index: listed.index}
		if f.Segment, err = sh.store.openSegment(filepath.Join(dir, f.Name())); err != nil {
			return err
		}
		if f.Checksum != listed.checksum || f.InMemory() {
			return f.Wrap(fmt.Errorf("%w: not the file that the checkpoint names", ErrCorrupt))
		}
		sh.files = append(sh.files, f)
		sh.nextFile = max(sh.nextFile, f.Number+1)
	}
	packed := m.state
	if len(packed) == 0 {
		return nil
	}
	sh.state, err = sh.store.unpackState(packed)
	sh.rewrites = change.RewritesAfter(sh.history.Last.Index)
	sh.published = newPublished(&sh.state, packed)
	sh.mu.publish()
	return err
}

// removeStrays deletes what a crash or an unpublished checkpoint left in the directory.
func (sh *Shard) removeStrays() error {
	entries, err := os.ReadDir(sh.dir)
	for _, e := range entries {
		number, ok := shardfile.NumberOf(e.Name())
		if ok && !slices.ContainsFunc(sh.files, func(f *shardfile.File) bool { return f.Number == number }) {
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
	if err = errors.Join(fill(&wire.SyncingWriter{File: f}), f.Sync(), f.Close()); err == nil {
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
func (sh *Shard) adopt(path string, f *shardfile.File) error {
	f.Number = sh.nextFile
	sh.nextFile++
	err := sh.makeDir()
	if err == nil {
		err = os.Rename(path, filepath.Join(sh.dir, f.Name()))
	}
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// view returns the files and the published checkpoint.
func (sh *Shard) view() ([]*shardfile.File, published, error) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.files, sh.published, sh.err
}

// install changes the files and the published checkpoint. The caller holds disk.
func (sh *Shard) install(files []*shardfile.File, p published) {
	sh.remote.Attach(files)
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.files = files
	sh.published = p
	sh.published.state = nil
	shardfile.ForgetOlderIndexes(files)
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
