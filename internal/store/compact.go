package store

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
)

const (
	// A file leaves the disk whole, so it spans at most this share of the local retention.
	localShare = 4
	// defaultDenseAfter spares panels of a month. Dense files take a fifth less disk, but a long panel reads their busy series several
	// times more slowly. A shorter time suits a cluster that is short of disk, and whose panels are short. See journal/dense-files.md.
	defaultDenseAfter = 32 * 24 * time.Hour
)

// Compact deletes the files that are below the floor and merges those that are due, densely if they are cold. The store calls it after each
// Publish. It touches only published files and uses the published floor, since a failover may undo anything later.
func (sh *Shard) Compact() error {
	sh.compacting.Lock()
	defer sh.compacting.Unlock()
	for sh.mayCompact() {
		if err := sh.dropExpired(); err != nil {
			return sh.wrap(err)
		}
		if err := sh.purge(); err != nil { // It makes room for merges, which would also mix its samples with those that stay.
			return sh.wrap(err)
		}
		files, p, err := sh.view()
		if err != nil {
			return sh.wrap(err)
		}
		files = p.covered(files)
		inputs := sh.store.pickLocalMerge(files, p.floor)
		if len(inputs) == 0 {
			return sh.wrap(sh.condense())
		}
		release, fits := sh.store.reserve(inputs)
		if !fits {
			return nil
		}
		err = sh.merge(inputs, p.floor, sh.store.allCold(inputs, files))
		release()
		if err != nil {
			return sh.wrap(err)
		}
	}
	return nil
}

func (sh *Shard) dropExpired() error {
	files, p, err := sh.view()
	if err != nil {
		return err
	}
	expired := slices.DeleteFunc(slices.Clone(p.covered(files)), func(f *shardfile.File) bool { return f.Newest() >= p.floor })
	if len(expired) == 0 {
		return nil
	}
	return sh.replace(expired)
}

// allCold reports whether some of a shard's files are all old enough to be packed densely.
func (s *Store) allCold(some, files []*shardfile.File) bool {
	newestOf := func(files []*shardfile.File) float64 {
		return float64(slices.MaxFunc(files, func(a, b *shardfile.File) int { return cmp.Compare(a.Newest(), b.Newest()) }).Newest())
	}
	return newestOf(some)+float64(s.denseAfter.Milliseconds()) < newestOf(files)
}

// condense packs one cold file densely, if one is not yet, and will be kept for another day. One at a time is enough, since
// files turn cold far less often than checkpoints come.
func (sh *Shard) condense() error {
	files, p, err := sh.view()
	if err != nil || !sh.mayCompact() {
		return err
	}
	files = p.covered(files)
	for i, f := range files {
		const day = 24 * 3600_000
		staysLong := float64(f.Newest())-day > float64(p.floor)
		if inputs := files[i : i+1]; !f.Dense && !f.Remote() && staysLong && sh.store.allCold(inputs, files) {
			release, fits := sh.store.reserve(inputs)
			if !fits {
				return nil
			}
			defer release()
			return sh.merge(inputs, p.floor, true)
		}
	}
	return nil
}

// reserve takes room for a merge, if there is that much to spare. One that ran until the disk was full would take the log's.
func (s *Store) reserve(inputs []*shardfile.File) (release func(), fits bool) {
	return s.reserveBytes(shardfile.WholeSize(inputs))
}

func (s *Store) reserveBytes(size int64) (release func(), fits bool) {
	release = func() { s.merging.Add(-size) }
	if total := s.merging.Add(size); s.spare != nil && total > s.spare() {
		release()
		return func() {}, false
	}
	return release, true
}

// pickLocalMerge passes over remote files, which an import leaves between the local ones.
func (s *Store) pickLocalMerge(files []*shardfile.File, floor int64) []*shardfile.File {
	span := shardfile.MergeSpan(files, floor)
	if keep := s.tier.LocalRetention(); keep > 0 {
		span = min(span, float64(keep.Milliseconds())/localShare)
	}
	return shardfile.PickMerge(shardfile.LocalOf(files), span, s.fileBudget(), func(*shardfile.File) bool { return true })
}

func (s *Store) mergeOptions(floor int64, dense bool) segment.MergeOptions {
	return segment.MergeOptions{Floor: floor, Memory: s.maxMerge, Dense: dense, CompressesPages: s.level() >= level.Grown}
}

func (sh *Shard) merge(inputs []*shardfile.File, floor int64, dense bool) error {
	var segments []*segment.Segment
	for _, f := range inputs {
		segments = append(segments, f.Segment)
	}
	opts := sh.store.mergeOptions(floor, dense)
	path, seg, err := sh.store.spool(func(out io.Writer) error { return segment.Merge(sh.ctx, out, segments, opts) })
	if sh.ctx.Err() != nil && err != nil {
		return ErrClosed
	}
	if err != nil {
		return err
	}
	sh.store.merged.Add(float64(seg.Size()))
	return sh.replace(inputs, shardfile.Spooled{Path: path, File: shardfile.Merged(inputs, seg)})
}

// replace takes some files out of the published checkpoint, and puts others in.
func (sh *Shard) replace(old []*shardfile.File, added ...shardfile.Spooled) error {
	sh.disk.Lock()
	defer sh.disk.Unlock()
	files, p, err := sh.view()
	if err != nil {
		for _, f := range added {
			err = errors.Join(err, os.RemoveAll(f.Path))
		}
		return err
	}
	at := max(slices.IndexFunc(files, func(f *shardfile.File) bool { return slices.Contains(old, f) }), 0)
	files = slices.DeleteFunc(slices.Clone(files), func(f *shardfile.File) bool { return slices.Contains(old, f) })
	for i, f := range added {
		if err := sh.adopt(f.Path, f.File); err != nil {
			return err
		}
		files = slices.Insert(files, at+i, f.File)
	}
	shardfile.Sort(files)
	// After a failure the manifest may be the old one or the new, so the files of both stay until the next Open.
	if err := sh.publish(&p, files); err != nil {
		return err
	}
	sh.install(files, p)
	for _, f := range old {
		err = errors.Join(err, os.Remove(filepath.Join(sh.dir, f.Name())))
	}
	return err
}

// DurableFloor returns the floor of the published checkpoint, by which files are deleted.
func (sh *Shard) DurableFloor() int64 {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.published.floor
}
