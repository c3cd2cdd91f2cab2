package store

import (
	"math"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/lane"
)

// Fall says that some lanes may fall in the rows [From, To).
type Fall struct {
	From, To int32
	Mask     lane.Mask
}

// Falls returns ascending rows that hold every sample which is below its lane's sample before. DropsStale must be set.
func (r *StripReader) Falls() (_ []Fall, err error) {
	if !r.fallsKnown {
		r.falls = r.falls[:0]
		err = r.listFalls()
		r.fallsKnown = err == nil
	}
	return r.falls, err
}

// listFalls needs no more of a tile or a block than its header, unless that is all there is to tell its ends by.
func (r *StripReader) listFalls() error {
	var (
		latest = &r.ends.latest // each lane's last value so far
		begun  lane.Mask        // the lanes that have one
		unsure lane.Mask        // those whose last value in range may be another
	)
	for i := range r.parts {
		p := &r.parts[i]
		s := &r.sections[p.section]
		if s.from == s.to {
			continue
		}
		s.falls |= r.mayFall(p) | p.mask&unsure
		// If the range cuts a part, its header's last value may be from outside. One from before the range hides that of an earlier part.
		if s.to < s.end {
			unsure |= p.mask
		}
		if s.from > s.start {
			unsure |= p.mask & begun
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
			r.falls = append(r.falls, Fall{s.from, s.to, s.falls})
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
