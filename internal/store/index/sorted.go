package index

import (
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"harborline.example/tidemark/internal/pattern"
)

// maxUnsorted is how many of a column's newest values a search for a prefix goes through one by one.
const maxUnsorted = 512

// sortedCodes has a column's first so many codes, in the order of their values. It is empty until a query has a prefix or bounds to look up.
type sortedCodes struct {
	sorting sync.Mutex
	codes   atomic.Pointer[[]int32]
}

func (s *sortedCodes) load() []int32 {
	if codes := s.codes.Load(); codes != nil {
		return *codes
	}
	return nil
}

// unsorted is a column whose order lacks some values. To sort a million takes half a second, so no write may wait for that.
type unsorted struct {
	order  *sortedCodes
	values texts
}

func (u unsorted) sort() {
	u.order.sorting.Lock()
	defer u.order.sorting.Unlock()
	old := u.order.load()
	if u.values.len()-len(old) <= maxUnsorted { // Another reader has been here.
		return
	}
	compare := func(a, b int32) int { return strings.Compare(u.values.text(a), u.values.text(b)) }
	fresh := make([]int32, u.values.len()-len(old))
	for i := range fresh {
		fresh[i] = int32(len(old) + i)
	}
	slices.SortFunc(fresh, compare)
	merged := make([]int32, 0, u.values.len())
	for _, code := range fresh {
		at, _ := slices.BinarySearchFunc(old, code, compare)
		merged = append(append(merged, old[:at]...), code)
		old = old[at:]
	}
	merged = append(merged, old...)
	u.order.codes.Store(&merged)
}

// searchUnsorted returns the sorted codes, and those of the other values that are wanted. It returns false if it has left the
// sorting of the column pending.
func (c *column) searchUnsorted(wanted func(string) bool, ts *Trials) (sorted, found []int32, ok bool) {
	sorted = c.order.load()
	tail := c.len() - len(sorted)
	if tail > maxUnsorted && ts != nil && !ts.lenient {
		ts.unsorted = append(ts.unsorted, unsorted{&c.order, c.texts})
		return nil, nil, false
	}
	ts.count(tail)
	for code := int32(len(sorted)); int(code) < c.len(); code++ {
		if wanted(c.text(code)) {
			found = append(found, code)
		}
	}
	return sorted, found, true
}

// within is withPrefixes for the values within some bounds. Their codes are in no order.
func (c *column) within(b pattern.Bounds, limit int, ts *Trials) (codes []int32, ok bool) {
	sorted, codes, ok := c.searchUnsorted(b.Has, ts)
	if !ok {
		return nil, false
	}
	sorted = sorted[sort.Search(len(sorted), func(i int) bool { return c.text(sorted[i]) >= b.Low }):]
	n := sort.Search(len(sorted), func(i int) bool { return c.text(sorted[i]) > b.High })
	if len(codes)+n > limit {
		return nil, false
	}
	ts.count(n)
	return append(codes, sorted[:n]...), true
}

// withPrefixes returns the codes of the values that have one of an outline's prefixes. It returns false if they are over limit,
// or if it has left the sorting of the column pending.
func (c *column) withPrefixes(o *pattern.Outline, limit int, ts *Trials) (codes []int32, ok bool) {
	sorted, codes, ok := c.searchUnsorted(o.HasPrefixOf, ts)
	if !ok {
		return nil, false
	}
	ts.count(len(o.Prefixes))
	for _, prefix := range o.Prefixes {
		sorted = sorted[sort.Search(len(sorted), func(i int) bool { return c.text(sorted[i]) >= prefix }):]
		n := sort.Search(len(sorted), func(i int) bool { return !strings.HasPrefix(c.text(sorted[i]), prefix) })
		if len(codes)+n > limit {
			return nil, false
		}
		codes = append(codes, sorted[:n]...)
	}
	slices.Sort(codes)
	return codes, true
}
