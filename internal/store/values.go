package store

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/head"
)

// Read fills V, or if ends is not nil at least those of it. If drops is set, which needs ends.Seams, it lists them, and fills
// the sample before each too. It reports whether there may be a stale marker that EndsStale does not tell of. Its error is ErrCorrupt.
func (r *Reader) Read(ends *Ends, drops bool) (stale bool, err error) {
	l := &r.layout
	r.Drops = r.Drops[:0]
	if n := copy(r.V, r.loaded.V); n > 0 {
		stale = r.Rough
		if drops {
			r.findDrops(block.Place{To: int32(n)}, false)
		}
	}
	if len(r.blocks) > 0 {
		if stale, err = r.readBlocks(ends, drops); err != nil {
			return false, err
		}
	}
	if l.ofRun.From < l.ofRun.To {
		stale = r.readRun(l.ofRun, drops) || stale
	}
	return stale, nil
}

func (r *Reader) readBlocks(ends *Ends, drops bool) (stale bool, err error) {
	var left Ends
	if ends != nil {
		left = *ends
	}
	for i := range r.layout.places {
		b, p, some := &r.blocks[i], r.layout.places[i].Place, &left
		if p.From == p.To {
			continue
		}
		if ends == nil || (drops && !b.Rises()) {
			some = nil
		}
		if err := r.decoder.Read(r.V, r.layout.places[i].File, b, p, some); err != nil {
			return false, err
		}
		endsStale := b.EndsStale(p)
		stale = stale || (endsStale && int(p.To) < len(r.T)) || (b.MayHideStale() && hasStale(r.V[p.From:p.To], endsStale))
		if drops {
			r.findDrops(p, b.Rises())
		}
	}
	return stale, nil
}

func hasStale(vs []float64, butLast bool) bool {
	if butLast {
		vs = vs[:len(vs)-1]
	}
	return slices.ContainsFunc(vs, func(v float64) bool { return math.Float64bits(v) == value.StaleNaN })
}

func (r *Reader) readRun(p block.Place, drops bool) (stale bool) {
	copy(r.V[p.From:], r.run.V)
	if drops {
		r.findDrops(p, r.run.Flags&head.Falls == 0)
	}
	return r.run.Flags&head.Stale != 0
}

// findDrops looks at the samples of a place, or if they rise, only at the first.
func (r *Reader) findDrops(p block.Place, rises bool) {
	if rises {
		p.To = p.From + 1
	}
	for i := max(p.From, 1); i < p.To; i++ {
		if r.V[i] < r.V[i-1] {
			r.Drops = append(r.Drops, i)
		}
	}
}

// ReadCounts is Read into Counts, which leaves out a stale marker that EndsStale tells of. It returns false, most often
// before it has done any work, unless the values are such numbers.
func (r *Reader) ReadCounts() (ok bool, err error) {
	l := &r.layout
	if len(r.loaded.T) > 0 {
		return false, nil
	}
	for i := range r.blocks {
		if b, p := &r.blocks[i], l.places[i].Place; !b.Counts() || (b.EndsStale(p) && int(p.To) < len(r.T)) {
			return false, nil
		}
	}
	r.Counts.Reset(len(r.T))
	for i := range r.blocks {
		if ok, err := r.decoder.ReadCounts(&r.Counts, l.places[i].File, &r.blocks[i], l.places[i].Place); !ok {
			return false, err
		}
	}
	return len(r.run.V) == 0 || (r.run.Flags == 0 && r.Counts.Add(l.ofRun.From, r.run.V)), nil
}
