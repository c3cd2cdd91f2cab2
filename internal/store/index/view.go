package index

import (
	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/labelpool"
)

// View tells the labels and classes of the hits that Select has given. Nothing that it reads ever changes, so it needs no lock.
type View struct {
	patterns
	digits []digit
	first  uint32 // the number of the first class, or 0 if there are none
}

// digit is what one label adds to the number of a class.
type digit struct {
	weight       uint32
	bases, lanes []item
	replaced     []lane.Mask
}

// Table is the rows that Select has read. The metric may have dropped them since. It is for use before the metric changes.
type Table struct {
	metric *Metric
	table  *table
}

// View returns one with no classes.
func (from Table) View() View { return View{patterns: from.table.patterns} }

// Names returns the names of the series' labels, in no order. It may add those of series that have been removed. It returns false if
// there is no room to find them, or if it leaves work pending in ts.
func (from Table) Names(src Source, ts *Trials) (names []string, ok bool) {
	shapes := from.column(Key{Names: true}, src, ts)
	if shapes == nil {
		return nil, false
	}
	seen := map[string]bool{"": true}
	for _, shape := range shapes.values {
		for name := range NamesIn(shape) {
			if !seen[name] {
				seen[name] = true
				names = append(names, name)
			}
		}
	}
	return names, true
}

// column returns nil if there is no room for it, or if it leaves work pending in ts.
func (from Table) column(key Key, src Source, ts *Trials) *column {
	if from.metric.lags(src, ts, nil, key) {
		return nil
	}
	return from.metric.column(from.table, key, src, ts)
}

// Classify makes a view number the series by their values of some labels, from first on. It returns how many numbers it has
// taken. That is 0 if the series are few, if the numbers would reach limit, if a column has no room, or if it leaves work pending in ts.
func (from Table) Classify(v *View, names []string, src Source, ts *Trials, first, limit uint32) uint32 {
	if len(from.metric.Slots) <= scanLimit || len(names) > maxColumns/3 || first >= limit {
		return 0
	}
	digits := make([]digit, 0, len(names))
	n := uint64(1)
	for _, name := range names {
		c := from.column(Key{Label: name}, src, ts)
		if c == nil {
			return 0
		}
		if c.len() > 1 {
			digits = append(digits, digit{uint32(n), c.bases.items, c.lanes.items, c.replaced})
		}
		n *= uint64(c.len())
		if n >= uint64(limit-first) {
			return 0
		}
	}
	v.digits = digits
	v.first = first
	return uint32(n)
}

// Labels returns the labels of one lane of a hit.
func (v *View) Labels(h *Hit, i int) labelpool.Ref { return v.ref(h.Base, h.pattern, i) }

// Warm loads what Classes reads of some hits, so that the cache misses overlap. The caller must keep the result alive.
func (v *View) Warm(hits []Hit) (loaded int32) {
	for k := range v.digits {
		bases := v.digits[k].bases
		for i := range hits {
			loaded += bases[hits[i].row].code
		}
	}
	return loaded
}

// Classes sets the class of each lane of a hit, which is 0 unless Classify has numbered them.
func (v *View) Classes(h *Hit, classes *[lane.Count]uint32) {
	class := v.first
	var varied lane.Mask
	for k := range v.digits {
		d := &v.digits[k]
		class += d.weight * uint32(d.bases[h.row].code)
		if len(d.replaced) > 0 {
			varied |= d.replaced[h.pattern]
		}
	}
	for lanes := h.Lanes; lanes != 0; lanes &= lanes - 1 {
		classes[lanes.First()] = class
	}
	for k := 0; k < len(v.digits) && varied&h.Lanes != 0; k++ {
		d := &v.digits[k]
		if len(d.replaced) == 0 {
			continue
		}
		base := d.bases[h.row].code
		items := d.lanes[v.starts[h.pattern]:]
		for lanes := h.Lanes & d.replaced[h.pattern]; lanes != 0; lanes &= lanes - 1 {
			classes[lanes.First()] += d.weight * uint32(items[lanes.First()].code-base)
		}
	}
}
