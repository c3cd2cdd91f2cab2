package block

import (
	"math"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/wire"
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
	at, end, summary uint32 // offsets in the file; the last is that of the summary's length
	checksum         uint32
	count            int32
	kind, flags      byte
	checked          bool
}

func (v *Body) check(file []byte) bool {
	v.checked = v.checked || wire.Checksum(file[v.at:v.end]) == v.checksum
	return v.checked
}

// values returns how many samples the body itself holds.
func (v *Body) values() int {
	if v.flags&flagEndsStale != 0 {
		return int(v.count) - 1
	}
	return int(v.count)
}

// Floats reports whether v holds floats, and not histograms.
func (v *Body) Floats() bool { return v.kind <= kindBits }

// Rises reports whether it is known that no value is below the one before.
func (v *Body) Rises() bool { return v.flags&flagRises != 0 }

// MayHideStale reports whether v can have a stale marker that EndsStale does not tell of.
func (v *Body) MayHideStale() bool { return v.flags&(flagDirect|flagRises) == 0 }

// MayHaveStale reports whether v can have any stale marker.
func (v *Body) MayHaveStale() bool { return v.flags&flagEndsStale != 0 || v.MayHideStale() }

// EndsStale reports whether the part of v at a place is known to end with a stale marker.
func (v *Body) EndsStale(p Place) bool {
	return v.flags&flagEndsStale != 0 && p.To-p.Start == v.count && p.From < p.To
}

// Ends names the samples at the ends of some windows, by their indexes in a list. Window k is [First[k], End[k]), and
// both lists rise. First may be empty.
type Ends struct {
	First, End []int32
	Pairs      bool // the last but one of each window is wanted too
	Seams      bool // so are the first and the last sample of each block or run
}

// before reports whether a sample before an index may be wanted, other than for Seams.
func (e *Ends) before(i int32) bool {
	if len(e.First) > 0 && e.First[0] < i {
		return true
	}
	return len(e.End) > 0 && (e.End[0] <= i || (e.Pairs && e.End[0] == i+1))
}

// Decoder reads Body. The zero value is ready.
type Decoder struct {
	direct direct
	whole  [MaxSamples]float64
}

// Read puts v's values at their place in out. If ends is not nil, it may leave out all but those, and it drops from ends
// the windows that no later place needs. It does not touch a body that the block's header makes needless.
func (d *Decoder) Read(out []float64, file []byte, v *Body, p Place, ends *Ends) error {
	if ends != nil && !v.MayHideStale() && !ends.before(p.To) && (!ends.Seams || v.seams(out, file, p)) {
		return nil
	}
	if !v.check(file) {
		return ErrCorrupt
	}
	body, n := file[v.at:v.end], v.values()
	if v.EndsStale(p) {
		p.To--
		out[p.To] = math.Float64frombits(value.StaleNaN)
	}
	from, to := int(p.From-p.Start), int(p.To-p.Start)
	switch {
	case from >= to:
	case v.flags&flagDirect == 0:
		in := NewInput(body)
		readValues(&d.whole, &in, v.kind, n, from, to)
		copy(out[p.From:p.To], d.whole[from:to])
		return in.Err()
	case !d.direct.open(body, n, to):
		return ErrCorrupt
	case ends == nil:
		d.direct.floats(out[p.From:p.To], from, v.kind)
	default:
		d.direct.pick(out[:p.To], v.kind, p, ends)
	}
	return nil
}

// seams takes the first and last value of a whole block of decimals from its summary, if that is simple.
func (v *Body) seams(out []float64, file []byte, p Place) bool {
	const simple = 1<<atResets | 1<<atMin // the first is the least
	summary := file[v.summary+1:][:file[v.summary]]
	if len(summary) == 0 || summary[0]&(simple|allFloats) != simple || p.From != p.Start || p.To-p.Start != v.count {
		return false
	}
	in := NewInput(summary[1:])
	var first, rise int64
	if summary[0]&(1<<atFirst) == 0 {
		first = in.Varint()
	}
	if summary[0]&(1<<atLast) == 0 && first&1 == 0 {
		rise = in.Varint()
	}
	out[p.From], out[p.To-1] = toFloat(first/2, v.kind), toFloat(first/2+rise/2, v.kind)
	return (first|rise)&1 == 0 && !in.failed
}

func (d *direct) pick(out []float64, kind byte, p Place, ends *Ends) {
	if d.factor == 0 {
		pickConstant(out, toFloat(d.origin, kind), p, ends)
		return
	}
	if ends.Seams {
		out[p.From], out[p.To-1] = toFloat(d.at(uint(p.From-p.Start)), kind), toFloat(d.at(uint(p.To-1-p.Start)), kind)
	}
	ends.First = d.pickEach(out, kind, p, ends.First, 0)
	if ends.Pairs {
		d.pickEach(out, kind, p, ends.End, 2)
	}
	ends.End = d.pickEach(out, kind, p, ends.End, 1)
}

// pickEach reads the values so far back from each index of a list, and returns the rest of the list.
func (d *direct) pickEach(out []float64, kind byte, p Place, list []int32, back int32) []int32 {
	for len(list) > 0 && list[0]-back < p.From {
		list = list[1:]
	}
	if kind == 0 && d.factor == 1 {
		return list[d.pickWhole(out, list, int(back), int(p.Start)):]
	}
	for ; len(list) > 0 && list[0]-back < p.To; list = list[1:] {
		at := list[0] - back
		out[at] = toFloat(d.at(uint(at-p.Start)), kind)
	}
	return list
}

// pickWhole is pickEach for whole numbers with no factor, up to the end of out. It returns how many it read.
func (d *direct) pickWhole(out []float64, list []int32, back, start int) int {
	groups, data := &d.groups, d.data
	for k, index := range list {
		at := int(index) - back
		if uint(at) >= uint(len(out)) {
			return k
		}
		out[at] = float64(groups[uint(at-start)/groupLen%uint(len(groups))].number(data, uint(at-start)%groupLen))
	}
	return len(list)
}

// pickConstant is pick for a block of one value.
func pickConstant(out []float64, v float64, p Place, ends *Ends) {
	each := func(list []int32, back int32) []int32 {
		for ; len(list) > 0 && list[0]-back < p.To; list = list[1:] {
			out[max(list[0]-back, p.From)] = v
		}
		return list
	}
	out[p.From], out[p.To-1] = v, v
	if ends.Pairs {
		each(ends.End, 2)
	}
	ends.First, ends.End = each(ends.First, 0), each(ends.End, 1)
}
