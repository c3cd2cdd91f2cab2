package block

import (
	"math"

	"github.com/prometheus/prometheus/model/value"
)

// The first byte of a block's header is its kind and these flags.
const (
	kindMask = 0x1f

	flagDirect    = 0x80 // the body is a direct column, and no value in it is a stale marker
	flagRises     = 0x40 // the values in the body are finite, and none is below the one before
	flagEndsStale = 0x20 // the last sample is a stale marker, which the body leaves out
)

// Body is the values of one block.
type Body struct {
	body        []byte
	count       int32
	kind, flags byte
}

// Floats reports whether v holds floats, and not histograms.
func (v *Body) Floats() bool { return v.kind <= kindBits }

// Rises reports whether it is known that no value is below the one before.
func (v *Body) Rises() bool { return v.flags&flagRises != 0 }

// MayHideStale reports whether v can have a stale marker that EndsStale does not tell of.
func (v *Body) MayHideStale() bool { return v.flags&(flagDirect|flagRises) == 0 }

// EndsStale reports whether the part of v at a place is known to end with a stale marker.
func (v *Body) EndsStale(p Place) bool {
	return v.flags&flagEndsStale != 0 && p.To-p.Start == v.count && p.From < p.To
}

// Ends names the samples at the ends of some windows, by their indexes in a list. Window k is [First[k], End[k]), and
// both lists rise. First may be empty.
type Ends struct {
	First, End []int32
	Pairs      bool // the last but one of each window is wanted too
}

// Decoder reads Body. The zero value is ready.
type Decoder struct {
	direct direct
	whole  [MaxSamples]float64
}

// Read puts v's values at their place in out. If ends is not nil, it may leave out all but those and the place's first
// and last, and it drops from ends the windows that no later place needs.
func (d *Decoder) Read(out []float64, v *Body, p Place, ends *Ends) error {
	n := int(v.count)
	if v.flags&flagEndsStale != 0 {
		if v.EndsStale(p) {
			p.To--
			out[p.To] = math.Float64frombits(value.StaleNaN)
		}
		n--
	}
	from, to := int(p.From-p.Start), int(p.To-p.Start)
	switch {
	case from >= to:
	case v.flags&flagDirect == 0:
		in := NewInput(v.body)
		readValues(&d.whole, &in, v.kind, n, from, to)
		copy(out[p.From:p.To], d.whole[from:to])
		return in.Err()
	case !d.direct.open(v.body, n):
		return ErrCorrupt
	case ends == nil:
		d.direct.floats(out[p.From:p.To], from, v.kind)
	default:
		d.direct.pick(out[:p.To], v.kind, p, ends)
	}
	return nil
}

func (d *direct) pick(out []float64, kind byte, p Place, ends *Ends) {
	if d.factor == 0 {
		pickConstant(out, toFloat(d.origin, kind), p, ends)
		return
	}
	out[p.From], out[p.To-1] = toFloat(d.at(uint(p.From-p.Start)), kind), toFloat(d.at(uint(p.To-1-p.Start)), kind)
	ends.First = d.pickEach(out, kind, p, ends.First, 0)
	if ends.Pairs {
		d.pickEach(out, kind, p, ends.End, 2)
	}
	ends.End = d.pickEach(out, kind, p, ends.End, 1)
}

// pickEach reads the values so far back from each index of a list, and returns the rest of the list.
func (d *direct) pickEach(out []float64, kind byte, p Place, list []int32, back int32) []int32 {
	for k, at := range list {
		if at -= back; at >= p.To {
			return list[k:]
		} else if at >= p.From {
			out[at] = toFloat(d.at(uint(at-p.Start)), kind)
		}
	}
	return nil
}

// pickConstant is pick for a block of one value.
func pickConstant(out []float64, v float64, p Place, ends *Ends) {
	each := func(list []int32, back int32) []int32 {
		for ; len(list) > 0 && list[0]-back < p.To; list = list[1:] {
			out[max(list[0]-back, p.From)] = v
		}
		return list
	}
	if out[p.From], out[p.To-1] = v, v; ends.Pairs {
		each(ends.End, 2)
	}
	ends.First, ends.End = each(ends.First, 0), each(ends.End, 1)
}
