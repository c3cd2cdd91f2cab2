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
