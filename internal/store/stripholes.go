package store

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/lane"
)

// describe works out where the lanes of the open strip differ, and where they may fall.
func (r *StripReader) describe() error {
	r.Absent = r.Absent[:0]
	r.Falls = r.Falls[:0]
	r.MarkedFrom = 0
	r.MarkedTo = 0
	for i := range r.parts {
		r.markHoles(&r.parts[i])
	}
	for i := range r.sections {
		s := &r.sections[i]
		r.mark(s.from, s.to, r.Mask&^s.mask, 0)
	}
	r.checkOrder()
	if !r.WantFalls {
		return nil
	}
	return r.listFalls()
}

// mark notes that in the rows [from, to) some lanes have no sample, and some a stale marker.
func (r *StripReader) mark(from, to int32, absent, stale lane.Mask) {
	if r.DropsStale {
		absent |= stale
	}
	if from >= to || absent == 0 {
		return
	}
	if n := len(r.T); len(r.Absent) == 0 {
		r.Absent = slices.Grow(r.Absent, n)[:n]
		clear(r.Absent)
		r.MarkedFrom = from
	}
	r.MarkedFrom = min(r.MarkedFrom, from)
	r.MarkedTo = max(r.MarkedTo, to)
	for row := from; row < to; row++ {
		r.Absent[row] |= absent
	}
}

func (r *StripReader) markHoles(p *part) {
	s := &r.sections[p.section]
	switch {
	case s.from == s.to:
	case p.table != nil:
		r.markTable(p, s)
	case p.tile != nil:
		for _, h := range p.tile.Holes {
			r.mark(max(s.start+h.From, s.from), min(s.start+h.To, s.to), p.ofStrip(h.Absent), p.ofStrip(h.Stale))
		}
	case !r.DropsStale:
	case p.body.Chained() && p.body.MayHaveStale():
		for k, v := range r.decodedOf(p) {
			if value.IsStaleNaN(v) {
				r.mark(s.from+int32(k), s.from+int32(k)+1, 0, p.mask)
			}
		}
	case p.body.EndsStale(int(s.to - s.start)):
		r.mark(s.to-1, s.to, 0, p.mask)
	}
}

func (r *StripReader) markTable(p *part, s *section) {
	t := p.table
	for l := range (p.mask &^ t.Covering(0, t.Len())).All() {
		from, to := t.Span(l)
		r.mark(s.from, s.from+int32(from), lane.Only(l), 0)
		r.mark(s.from+int32(to), s.to, lane.Only(l), 0)
	}
	if (t.Holes(0, t.Len())|t.Stale(0, t.Len()))&p.mask == 0 {
		return
	}
	for row := range t.Len() {
		at := s.from + int32(row)
		r.mark(at, at+1, t.Holes(row, row+1)&p.mask, t.Stale(row, row+1)&p.mask)
	}
}

// checkOrder sets MinT and MaxT, and closes the lanes that have a row after a later one, as late samples leave them until compaction.
func (r *StripReader) checkOrder() {
	r.MinT = math.MaxInt64
	r.MaxT = math.MinInt64
	for i := range r.sections {
		s := &r.sections[i]
		if s.from == s.to {
			continue
		}
		if s.from > 0 && r.T[s.from] <= r.MaxT {
			for l := range (s.mask & r.Mask).All() {
				if !r.followsOn(s, l) {
					r.Mask &^= lane.Only(l)
				}
			}
		}
		r.MinT = min(r.MinT, r.T[s.from])
		r.MaxT = max(r.MaxT, r.T[s.to-1])
	}
}

// followsOn reports whether a lane's first sample in a section, if any, is later than its last before that.
func (r *StripReader) followsOn(s *section, l int) bool {
	before, first := s.from-1, s.from
	if len(r.Absent) > 0 {
		for before >= 0 && r.Absent[before].Has(l) {
			before--
		}
		for first < s.to && r.Absent[first].Has(l) {
			first++
		}
	}
	return before < 0 || first == s.to || r.T[before] < r.T[first]
}

// listFalls needs no more of a tile or a block than its header, unless that is all there is to tell its ends by.
func (r *StripReader) listFalls() error {
	var (
		latest   = &r.ends.latest // each lane's last value so far
		begun    lane.Mask        // the lanes that have one
		cutShort lane.Mask        // those that have had a part which goes on after the range
	)
	for i := range r.parts {
		p := &r.parts[i]
		s := &r.sections[p.section]
		if s.from == s.to {
			continue
		}
		// A header's last value may be from after the range, and a later file may have late samples from before that.
		s.falls |= r.mayFall(p) | p.mask&cutShort
		if s.to < s.end {
			cutShort |= p.mask
		}
		isLast := i == len(r.parts)-1
		if isLast && begun == 0 {
			break
		}
		first, last, err := r.readEnds(p, isLast)
		if err != nil {
			return err
		}
		s.falls |= p.mask & begun & lane.NotAtLeast(first, latest) // The end of a part may be a hole, which reads as NaN.
		begun |= p.mask
		if p.mask == begun {
			*latest = *last
			continue
		}
		for l := range p.mask.All() {
			latest[l] = last[l]
		}
	}
	for i := range r.sections {
		if s := &r.sections[i]; s.falls != 0 {
			r.Falls = append(r.Falls, Fall{s.from, s.to, s.falls})
		}
	}
	return nil
}

// mayFall returns the lanes that may fall within p.
func (r *StripReader) mayFall(p *part) lane.Mask {
	switch {
	case p.table != nil:
		return p.mask & p.table.Falls(0)
	case p.tile != nil:
		return p.ofStrip(^p.tile.Rises)
	case p.body.Rises(), p.isDecoded && rises(r.decodedOf(p)):
		return 0
	}
	return p.mask
}

// rises reports whether no value is NaN or below the one before, stale markers aside.
func rises(values []float64) bool {
	before := math.Inf(-1)
	for _, v := range values {
		if v >= before {
			before = v
		} else if !value.IsStaleNaN(v) {
			return false
		}
	}
	return true
}

// readEnds returns rows in which p's lanes have their first and last values, or NaN. With firstOnly the last may be any.
func (r *StripReader) readEnds(p *part, firstOnly bool) (first, last *lane.Row, err error) {
	s := &r.sections[p.section]
	first, last = &r.ends.first, &r.ends.last
	switch {
	case p.table != nil:
		p.table.Row(first, 0, p.mask)
		if !firstOnly {
			p.table.Row(last, p.table.Len()-1, p.mask)
		}
	case p.tile != nil && !p.moved:
		return &p.tile.First, &p.tile.Last, nil
	case p.tile != nil:
		for l := range p.mask.All() {
			first[l] = p.tile.First[p.source[l]]
			last[l] = p.tile.Last[p.source[l]]
		}
	default:
		l := p.mask.First()
		var ok bool
		if first[l], last[l], ok = p.body.Ends(p.file); !ok {
			var ends [2]float64
			err = r.pickRecord(p, ends[:], 1, []int32{s.from, s.to - 1})
			first[l] = ends[0]
			last[l] = ends[1]
		}
	}
	return first, last, err
}
