package segment

import (
	"math"
	"runtime/debug"
)

// KeysOf appends every key that has samples here and whose Metric is the given hash, whether or not any catalog lists it.
func (s *Segment) KeysOf(dst []Key, metric uint32) (_ []Key, err error) {
	defer s.guard(debug.SetPanicOnFault(true), &err)
	first := s.records.search(Key{Hi: uint64(metric) << 32})
	end := first
	for ; end < s.records.len() && s.records.key(end).Metric() == metric; end++ {
		dst = append(dst, s.records.key(end))
	}
	return dst, s.records.verify(first-1, end)
}

// ListedUnder visits the retired series whose Metric is the given hash. visit may not keep the name.
func (s *Segment) ListedUnder(metric uint32, visit func(k Key, name string)) error {
	c, err := s.retireesOf(metric, nil, math.MinInt64, math.MaxInt64)
	for p := new(Page); err == nil && c.Left() > 0; {
		err = c.Step(p, func() {
			named := p.Keep(func(name string) bool { return name == NameLabel }) > 0
			for _, row := range p.rows {
				key, _ := p.Life(row)
				name := ""
				if named {
					name = p.value(&p.columns[0], row)
				}
				visit(key, name)
			}
		})
	}
	return err
}

// ShareOf estimates the share of a file's bytes that the series of a metric's hash take. size is that of the file, or of a stub's object.
func (s *Segment) ShareOf(metric uint32, size int64) (share float64, err error) {
	defer s.guard(debug.SetPanicOnFault(true), &err)
	t := &s.records
	first := t.search(Key{Hi: uint64(metric) << 32})
	end := t.search(Key{Hi: uint64(metric)<<32 | math.MaxUint32, Lo: math.MaxUint64})
	if first >= end {
		return 0, nil
	}
	samplesEnd := size - int64(len(t.entries))
	if s.remote == nil && s.pages.len() > 0 {
		samplesEnd = int64(s.pages.offset(0))
	}
	next := samplesEnd
	if end < t.len() {
		next = t.startOfSource(end)
	}
	listings := float64(size-samplesEnd) * float64(end-first) / float64(t.len())
	return min(max((float64(next-t.startOfSource(first))+listings)/float64(size), 0), 1), nil
}

// startOfSource takes a source's first entry. Its samples lie together, but not in the order of their keys.
func (t *table) startOfSource(first int) int64 {
	start := t.offset(first)
	for i := first; i < t.len() && t.key(i).Source() == t.key(first).Source(); i++ {
		start = min(start, t.offset(i))
	}
	return int64(start)
}
