package store

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/lane"
)

// The lanes of a strip share their rows, but a series may have missed a scrape, begun late or ended early. This file fills
// StripReader.Absent with those holes. It also finds the lanes whose rows are out of order.

// describe sets Absent, MinT and MaxT for the strip that has just been opened.
func (r *StripReader) describe() {
	r.Absent = r.Absent[:0]
	r.fallsKnown = false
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
	for l := range (p.mask &^ t.Covering(0, t.Len())).All {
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

// checkOrder sets MinT and MaxT, and takes out of Mask the lanes whose rows are not in order of time. That happens when a newer
// file has late samples, until compaction merges the files.
func (r *StripReader) checkOrder() {
	r.MinT = math.MaxInt64
	r.MaxT = math.MinInt64
	for i := range r.sections {
		s := &r.sections[i]
		if s.from == s.to {
			continue
		}
		if s.from > 0 && r.T[s.from] <= r.MaxT {
			for l := range (s.mask & r.Mask).All {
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
