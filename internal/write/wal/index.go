package wal

import (
	"math"
	"slices"
	"sort"
)

// index says where a shard's entries lie. They are consecutive, and their offsets increase. A busy node has tens of millions, so
// each takes four bytes, in runs that never have to be copied. A nil index has no entry.
type index struct {
	runs []run // none is empty
}

// run is some consecutive entries.
type run struct {
	first uint64 // the index of the first
	base  int64
	steps []uint32 // their offsets, minus base
}

const maxRun = 512

func (r *run) end() uint64 { return r.first + uint64(len(r.steps)) }

// span returns the indexes [first, end) that x has.
func (x *index) span() (first, end uint64) {
	if x == nil || len(x.runs) == 0 {
		return 0, 0
	}
	return x.runs[0].first, x.runs[len(x.runs)-1].end()
}

// runOf returns the place in runs of an index that x has.
func (x *index) runOf(i uint64) int {
	return sort.Search(len(x.runs), func(k int) bool { return x.runs[k].end() > i })
}

// offset takes an index that x has.
func (x *index) offset(i uint64) int64 {
	r := &x.runs[x.runOf(i)]
	return r.base + int64(r.steps[i-r.first])
}

// after is span for the entries after an index. It is empty if first is not below end.
func (x *index) after(i uint64) (first, end uint64) {
	first, end = x.span()
	return max(first, i+1), end
}

// put replaces the entries from an index on with one. If that would leave a gap, it replaces them all.
func (x *index) put(i uint64, offset int64) {
	if len(x.runs) == 0 || i != x.runs[len(x.runs)-1].end() {
		x.cutAt(i)
	}
	last := len(x.runs) - 1
	if last < 0 || len(x.runs[last].steps) == maxRun || offset-x.runs[last].base > math.MaxUint32 {
		x.runs = append(x.runs, run{first: i, base: offset})
		last++
	}
	r := &x.runs[last]
	r.steps = append(r.steps, uint32(offset-r.base))
}

// cutAt drops the entries from an index on, or all if another there would leave a gap.
func (x *index) cutAt(i uint64) {
	if first, end := x.span(); i <= first || i > end {
		x.runs = nil
		return
	}
	k := x.runOf(i - 1)
	x.runs = x.runs[:k+1]
	x.runs[k].steps = x.runs[k].steps[:i-x.runs[k].first]
}

// dropBefore forgets the entries that lie before an offset.
func (x *index) dropBefore(offset int64) {
	for len(x.runs) > 0 {
		r := &x.runs[0]
		n := sort.Search(len(r.steps), func(k int) bool { return r.base+int64(r.steps[k]) >= offset })
		if n < len(r.steps) {
			r.first += uint64(n)
			r.steps = r.steps[n:]
			return
		}
		x.runs = slices.Delete(x.runs, 0, 1)
	}
}
