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
	// Likewise a file leaves the disk whole, so it spans at most this share of the local retention.
	localShare = 4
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
	expired := slices.DeleteFunc(slices.Clone(p.covered(files)), func(f *file) bool { return f.newest() >= p.floor })
	if len(expired) == 0 {
		return nil
	}
	return sh.replace(expired)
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
func (s *Store) reserve(inputs []*file) (release func(), fits bool) {
	var size int64
	for _, f := range inputs {
		size += f.wholeSize()
	}
	return s.reserveBytes(size)
}

func (s *Store) reserveBytes(size int64) (release func(), fits bool) {
	release = func() { s.merging.Add(-size) }
	if total := s.merging.Add(size); s.spare != nil && total > s.spare() {
		release()
		return func() {}, false
	}
	return release, true
}

// mergeSpan returns by how much the newest times of files may differ for them to merge. Files expire by that time.
func mergeSpan(files []*file, floor int64) float64 {
	span := min(minSpan, (float64(time.Now().UnixMilli())-float64(floor))/retentionShare)
	for _, f := range files {
		span = max(span, (float64(f.newest())-float64(floor))/retentionShare)
	}
	return span
}

func (s *Store) pickLocalMerge(files []*file, floor int64) []*file {
	span := mergeSpan(files, floor)
	if keep := s.localRetention(); keep > 0 {
		span = min(span, float64(keep.Milliseconds())/localShare)
	}
	return pickMerge(files, span, s.fileBudget(), func(f *file) bool { return !f.Remote() })
}

// pickMerge returns the neighbouring files to merge next, if any, among those that are eligible.
func pickMerge(files []*file, maxSpan float64, budget int, eligible func(*file) bool) []*file {
	var candidates []int
	for i, first := range files {
		if !eligible(first) {
			continue
		}
		candidates = append(candidates, i)
		if run := longestRun(files[i:], maxSpan, func(f *file) bool { return f.level == first.level && eligible(f) }); len(run) >= fanIn {
			return run
		}
	}
	if len(candidates) <= budget {
		return nil
	}
	var best []*file
	least := int64(maxFileBytes)
	for _, i := range candidates[:len(candidates)-budget/2] {
		if size := files[i].wholeSize() + files[i+1].wholeSize(); size < least && eligible(files[i+1]) {
			best, least = files[i:i+2], size
		}
	}
	return best
}

// longestRun returns the longest prefix of files that belong, and are within the limits of one merge.
func longestRun(files []*file, maxSpan float64, belongs func(*file) bool) []*file {
	first := files[0].newest()
	last := files[0].newest()
	size := int64(0)
	for n, f := range files {
		first, last, size = min(first, f.newest()), max(last, f.newest()), size+f.wholeSize()
		if n == maxFanIn || !belongs(f) || size > maxFileBytes || float64(last)-float64(first) > maxSpan {
			return files[:n]
		}
	}
	return files
}

// mergedFile returns the file that replaces some others, given its segment.
func mergedFile(inputs []*file, seg *segment.Segment) *file {
	merged := &file{Segment: seg, after: inputs[0].after}
	for _, f := range inputs {
		merged.level = max(merged.level, f.level)
		merged.after = min(merged.after, f.after)
		merged.index = max(merged.index, f.index)
	}
	if len(inputs) >= fanIn {
		merged.level++
	}
	return merged
}

func (sh *Shard) merge(inputs []*file, floor int64, dense bool) error {
	var segments []*segment.Segment
	for _, f := range inputs {
		segments = append(segments, f.Segment)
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
	return sh.replace(inputs, spooledFile{path, mergedFile(inputs, seg)})
}

// spooledFile is a file that is still in the temporary directory.
type spooledFile struct {
	path string
	file *file
}

// replace takes some files out of the published checkpoint, and puts others in.
func (sh *Shard) replace(old []*file, added ...spooledFile) error {
	sh.disk.Lock()
	defer sh.disk.Unlock()
	files, p, err := sh.view()
	if err != nil {
		for _, f := range added {
			err = errors.Join(err, os.RemoveAll(f.path))
		}
		return err
	}
	at := max(slices.IndexFunc(files, func(f *file) bool { return slices.Contains(old, f) }), 0)
	files = slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return slices.Contains(old, f) })
	for i, f := range added {
		if err := sh.adopt(f.path, f.file); err != nil {
			return err
		}
		files = slices.Insert(files, at+i, f.file)
	}
	sortFiles(files)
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
