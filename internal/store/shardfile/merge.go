package shardfile

import (
	"math"
	"time"

	"harborline.example/tidemark/internal/store/segment"
)

const (
	// fanIn files of one level, or up to maxFanIn if more are waiting, merge into one of the next.
	fanIn, maxFanIn = 4, 16
	// MaxBytes bounds a merge, but for a shard that is so large that four of its checkpoints would be more. A file must stay under 4 GiB.
	MaxBytes, maxBytesIfLarge = 1 << 30, 3 << 30
	// bytesPerSeries lets eight checkpoints merge. Over half of each is its series' keys, which a merge keeps once.
	bytesPerSeries = 450
	// RetentionShare of the retention is the most that a file spans. It is deleted whole, so a longer one would hold much expired data.
	RetentionShare = 8
	// minSpan is for a shard whose newest samples are old, unless the retention is short.
	minSpan = 2 * 3600_000
)

// MergeSpan returns by how much the newest times of files may differ for them to merge. Files expire by that time.
func MergeSpan(files []*File, floor int64) float64 {
	span := min(minSpan, (float64(time.Now().UnixMilli())-float64(floor))/RetentionShare)
	for _, f := range files {
		span = max(span, (float64(f.Newest())-float64(floor))/RetentionShare)
	}
	return span
}

// PickMerge returns the neighbouring files to merge next, if any, among those that are eligible. span is as MergeSpan returns it.
func PickMerge(files []*File, span float64, budget int, eligible func(*File) bool) []*File {
	var candidates []int
	for i, first := range files {
		if !eligible(first) {
			continue
		}
		candidates = append(candidates, i)
		if run := LongestRun(files[i:], span, func(f *File) bool { return f.Level == first.Level && eligible(f) }); len(run) >= fanIn {
			return run
		}
	}
	if len(candidates) <= budget {
		return nil
	}
	var best []*File
	least := int64(math.MaxInt64)
	for _, i := range candidates[:len(candidates)-budget/2] {
		size := files[i].WholeSize() + files[i+1].WholeSize()
		if size < least && size < mostBytes(files[i]) && eligible(files[i+1]) {
			best, least = files[i:i+2], size
		}
	}
	return best
}

// mostBytes bounds a merge that begins with some file.
func mostBytes(first *File) int64 {
	return min(max(MaxBytes, bytesPerSeries*int64(first.Series())), maxBytesIfLarge)
}

// LongestRun returns the longest prefix of files that belong, and are within the limits of one merge.
func LongestRun(files []*File, span float64, belongs func(*File) bool) []*File {
	first := files[0].Newest()
	last := files[0].Newest()
	var size int64
	for n, f := range files {
		first, last, size = min(first, f.Newest()), max(last, f.Newest()), size+f.WholeSize()
		isTooLarge := size > mostBytes(files[0]) || float64(last)-float64(first) > span
		if n == maxFanIn || !belongs(f) || isTooLarge {
			return files[:n]
		}
	}
	return files
}

// Merged returns the file that replaces some others, given its segment.
func Merged(inputs []*File, seg *segment.Segment) *File {
	merged := &File{Segment: seg, After: inputs[0].After}
	for _, f := range inputs {
		merged.Level = max(merged.Level, f.Level)
		merged.After = min(merged.After, f.After)
		merged.Index = max(merged.Index, f.Index)
	}
	if len(inputs) >= fanIn {
		merged.Level++
	}
	return merged
}
