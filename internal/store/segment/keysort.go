package segment

import (
	"math/bits"
	"slices"
)

// The keys of one source differ in bits of a hash, so a key's place among them is nearly known beforehand. Sorting and searching
// by comparisons took a quarter of a merge.

// buckets divides the keys of one source by their hashes, about one to each.
type buckets struct {
	starts []int32 // of each bucket, and the end of the last
	shift  uint
}

// reset makes empty buckets for so many keys.
func (b *buckets) reset(keys int) {
	order := bits.Len(uint(keys))
	b.shift = uint(64 - order)
	b.starts = resized(b.starts, 1<<order+1)
	clear(b.starts)
}

func (b *buckets) of(k Key) int { return int((k.Hi<<48 | k.Lo>>16) >> b.shift) }

// count comes for each key, and then sum.
func (b *buckets) count(k Key) { b.starts[b.of(k)+1]++ }

func (b *buckets) sum() {
	for i := 1; i < len(b.starts); i++ {
		b.starts[i] += b.starts[i-1]
	}
}

// sourceSorter sorts the entries of one source. The zero value is ready.
type sourceSorter struct {
	buckets
	sorted []entry
}

// sort may change the entries, and its result lasts until the next call.
func (s *sourceSorter) sort(entries []entry) []entry {
	const few = 6
	if len(entries) <= few {
		sortNearly(entries)
		return entries
	}
	s.reset(len(entries))
	for i := range entries {
		s.count(entries[i].key)
	}
	s.sum()
	s.sorted = resized(s.sorted, len(entries))
	for _, e := range entries {
		next := &s.starts[s.of(e.key)]
		s.sorted[*next] = e
		*next++
	}
	sortNearly(s.sorted)
	return s.sorted
}

// sortNearly is quick if each entry is near its place. The streams of one series share a bucket, and may be thousands.
func sortNearly(entries []entry) {
	const far = 32
	for i := 1; i < len(entries); i++ {
		e, j := entries[i], i
		for ; j > 0 && e.key.less(entries[j-1].key); j-- {
			entries[j] = entries[j-1]
		}
		entries[j] = e
		if i-j > far {
			slices.SortFunc(entries, func(a, b entry) int { return a.key.Compare(b.key) })
			return
		}
	}
}
