package store

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"harborline.example/tidemark/internal/store/segment"
)

const (
	// fanIn files of one level, or up to maxFanIn if more are waiting, merge into one of the next.
	fanIn, maxFanIn = 4, 16
	maxFileBytes    = 1 << 30
	// A file is deleted whole, so one that spans more than this share of the retention would hold much expired data.
	retentionShare = 8
	// minSpan is for a shard whose newest samples are old, unless the retention is short.
	minSpan = 2 * 3600_000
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
		files, p, err := sh.view()
		if err != nil {
			return sh.wrap(err)
		}
		files = p.covered(files)
		if expired := slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return f.newest() >= p.floor }); len(expired) > 0 {
			err = sh.replace(expired, "", nil)
		} else if inputs := pickMerge(files, p.floor, sh.store.fileBudget()); len(inputs) > 0 {
			release, fits := sh.store.reserve(inputs)
			if !fits {
				return nil
			}
			err = sh.merge(inputs, p.floor, sh.store.allCold(inputs, files))
			release()
		} else if err = sh.purge(); err == nil {
			return sh.wrap(sh.condense())
		}
		if err != nil {
			return sh.wrap(err)
		}
	}
	return nil
}

// allCold reports whether some of a shard's files are all old enough to be packed densely.
func (s *Store) allCold(some, files []*file) bool {
	newestOf := func(files []*file) float64 {
		return float64(slices.MaxFunc(files, func(a, b *file) int { return cmp.Compare(a.newest(), b.newest()) }).newest())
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
		staysLong := float64(f.newest())-day > float64(p.floor)
		if inputs := files[i : i+1]; !f.Dense && staysLong && sh.store.allCold(inputs, files) {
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
func (s *Store) reserve(inputs []*file) (release func(), fits bool) {
	var size int64
	for _, f := range inputs {
		size += f.Size()
	}
	release = func() { s.merging.Add(-size) }
	if total := s.merging.Add(size); s.spare != nil && total > s.spare() {
		release()
		return nil, false
	}
	return release, true
}

// pickMerge returns the neighbouring files to merge next, if any.
func pickMerge(files []*file, floor int64, budget int) []*file {
	maxSpan := min(minSpan, (float64(time.Now().UnixMilli())-float64(floor))/retentionShare)
	for _, f := range files {
		maxSpan = max(maxSpan, (float64(f.newest())-float64(floor))/retentionShare)
	}
	for i := range files {
		if run := mergeableRun(files[i:], maxSpan); len(run) >= fanIn {
			return run
		}
	}
	if len(files) <= budget {
		return nil
	}
	var best []*file
	for i, least := 0, int64(maxFileBytes); i < len(files)-budget/2; i++ {
		if size := files[i].Size() + files[i+1].Size(); size < least {
			best, least = files[i:i+2], size
		}
	}
	return best
}

// mergeableRun returns the longest prefix that is of one level and within the limits. Files expire by their newest
// time, so that is what may differ by maxSpan.
func mergeableRun(files []*file, maxSpan float64) []*file {
	first := files[0].newest()
	last := files[0].newest()
	size := int64(0)
	for n, f := range files {
		first, last, size = min(first, f.newest()), max(last, f.newest()), size+f.Size()
		if n == maxFanIn || f.level != files[0].level || size > maxFileBytes || float64(last)-float64(first) > maxSpan {
			return files[:n]
		}
	}
	return files
}

func (sh *Shard) merge(inputs []*file, floor int64, dense bool) error {
	var segments []*segment.Segment
	var level byte
	span := inputs[0].holding().stretch
	for _, f := range inputs {
		segments, level, span = append(segments, f.Segment), max(level, f.level), span.hull(f.holding().stretch)
	}
	if len(inputs) >= fanIn {
		level++
	}
	write := segment.Merge
	if dense {
		write = segment.MergeDense
	}
	path, seg, err := sh.store.spool(func(out io.Writer) error { return write(sh.ctx, out, segments, floor) })
	if sh.ctx.Err() != nil && err != nil {
		return ErrClosed
	}
	if err != nil {
		return err
	}
	sh.store.merged.Add(float64(seg.Size()))
	return sh.replace(inputs, path, &file{Segment: seg, level: level, after: span.after, index: span.index})
}

// replace takes old out of the published checkpoint, and puts the spooled file at path, if any, in their place.
func (sh *Shard) replace(old []*file, path string, merged *file) error {
	sh.disk.Lock()
	defer sh.disk.Unlock()
	files, p, err := sh.view()
	if err != nil {
		return errors.Join(err, os.RemoveAll(path))
	}
	at := slices.Index(files, old[0])
	files = slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return slices.Contains(old, f) })
	if merged != nil {
		if err := sh.adopt(path, merged); err != nil {
			return err
		}
		files = slices.Insert(files, at, merged)
	}
	// After a failure the manifest may be the old one or the new, so the files of both stay until the next Open.
	if err := sh.publish(&p, files); err != nil {
		return err
	}
	sh.install(files, p)
	for _, f := range old {
		err = errors.Join(err, os.Remove(filepath.Join(sh.dir, f.name())))
	}
	return err
}

// DurableFloor returns the floor of the published checkpoint, by which files are deleted.
func (sh *Shard) DurableFloor() int64 {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.published.floor
}
