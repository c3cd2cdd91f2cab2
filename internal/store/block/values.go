package block

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"
)

// Form is the kind and the flags of a body of floats.
type Form byte

func (f Form) split() (kind, flags byte) { return byte(f) & kindMask, byte(f) &^ kindMask }

// Floats is a body of floats apart from any record, such as a column of a table or a lane of a tile.
type Floats struct {
	Form  Form
	Count int
	Body  []byte
}

// FloatPacker packs lists of 1 to MaxSamples floats. Its methods are about the list of the last Scan. The zero value is ready.
type FloatPacker struct {
	// Rises says that the values are finite, and that none is below the one before.
	Rises bool

	vs        []float64
	stats     Stats
	described bool // stats covers every value
	kind      byte
	drops     []float64 // scratch
	decimals
}

// Scan looks at a list, which must not change before the next Scan.
func (p *FloatPacker) Scan(vs []float64) {
	p.vs = vs
	p.stats, p.Rises, p.described = p.describeWhole(vs)
	if p.described {
		p.kind = 0
		p.fixed = false
		p.odd = p.odd[:0]
		return
	}
	var noTimes Column
	p.stats, p.described = (&Samples{T: noTimes[:len(vs)], V: vs}).Stats(WantSum)
	p.described = p.described && p.stats.Count == len(vs)
	p.Rises = p.described && p.stats.First == p.stats.Min && slices.IsSorted(vs)
	p.kind = p.split(vs)
	if p.kind == kindBits {
		for i, v := range vs {
			p.ints[i] = int64(math.Float64bits(v))
		}
	}
}

// IsFinite reports whether the values and their sum are.
func (p *FloatPacker) IsFinite() bool { return p.described }

// Decimals returns the values as integers, if each is exactly float64(integer) / 10^places. Otherwise it returns nil.
func (p *FloatPacker) Decimals() (ints []int64, places byte) {
	if p.kind == kindBits || p.fixed || len(p.odd) > 0 {
		return nil, 0
	}
	return p.ints[:len(p.vs)], p.kind
}

// AppendBody appends the values.
func (p *FloatPacker) AppendBody(dst []byte) ([]byte, Form) {
	form := FormOf(p.kind, p.Rises)
	hasStale := !p.described && slices.ContainsFunc(p.vs, value.IsStaleNaN)
	inexact := p.kind != kindBits && (p.fixed || len(p.odd) > 0)
	if hasStale || inexact {
		return p.appendChained(dst, p.vs, p.kind), form
	}
	start := len(dst)
	dst = p.appendDirect(dst, p.ints[:len(p.vs)], p.Rises && p.kind != kindBits)
	end := len(dst)
	if dst, chainedForm, smaller := p.AppendIfSmaller(dst, end-start); smaller {
		return append(dst[:start], dst[end:]...), chainedForm
	}
	return dst, form | flagDirect
}

// AppendIfSmaller appends a body that can only be read from its start, if that saves much of the size that the values take as
// distances from lines. A line suits badly what moves seldom and then far.
func (p *FloatPacker) AppendIfSmaller(dst []byte, size int) (_ []byte, form Form, smaller bool) {
	limit := size * 2 / 3
	if p.Dense {
		limit = size * 15 / 16
	} else if size <= len(p.vs)/3+16 || !mostlyStill(p.ints[:len(p.vs)]) {
		return dst, 0, false
	}
	chained := p.appendChained(dst, p.vs, p.kind)
	if len(chained)-len(dst) >= limit {
		return dst, 0, false
	}
	return chained, FormOf(p.kind, p.Rises), true
}

// AppendSummary appends the statistics of the values, or nothing unless they and their sum are finite.
func (p *FloatPacker) AppendSummary(dst []byte) []byte {
	if !p.described {
		return dst
	}
	st := p.stats
	if !p.Rises {
		p.drops = listDrops(p.drops[:0], p.vs)
		st.Drops = p.drops
	}
	return appendSummary(dst, st, p.kind)
}

// FormOf returns the form of a body that is not direct. The kind of decimals is their places.
func FormOf(kind byte, rises bool) Form {
	if rises {
		return Form(kind | flagRises)
	}
	return Form(kind)
}

// ReadSummary decodes what AppendSummary wrote, as Block.Stats does. The result has no times.
func ReadSummary(summary []byte, form Form, count int, want Want) (Stats, bool) {
	b := Block{Count: count, summary: summary}
	b.kind, b.flags = form.split()
	return b.Stats(want)
}

// Scale returns ten to the power of a number of places below 16.
func Scale(places byte) float64 { return scales[places%kindBits] }

// Unpack sets out to the values of f from an index on.
func (d *Decoder) Unpack(out []float64, f *Floats, from int) error {
	body := Body{end: uint32(len(f.Body)), count: int32(f.Count), checked: true}
	body.kind, body.flags = f.Form.split()
	body.flags &= flagDirect
	if !body.Floats() {
		return ErrCorrupt
	}
	return d.Read(out, f.Body, &body, from)
}

// Pick sets out[k*stride] to value indexes[k]-start of f. The indexes must not fall, and there must be one.
func (d *Decoder) Pick(out []float64, stride int, f *Floats, indexes []int32, start int32) error {
	from, to := int(indexes[0]-start), int(indexes[len(indexes)-1]-start)+1
	kind, flags := f.Form.split()
	if flags&flagDirect == 0 || kind > kindBits {
		err := d.Unpack(d.whole[from:to], f, from)
		for k, i := range indexes {
			out[k*stride] = d.whole[i-start]
		}
		return err
	}
	column := &d.direct
	if !column.open(f.Body, f.Count, to) {
		return ErrCorrupt
	}
	if column.factor == 0 {
		v := toFloat(column.origin, kind)
		for k := range indexes {
			out[k*stride] = v
		}
		return nil
	}
	if kind == 0 && column.factor == 1 { // most counters
		groups, data := &column.groups, column.data
		for k, index := range indexes {
			i := uint(index - start)
			out[k*stride] = float64(groups[i/groupLen%uint(len(groups))].number(data, i%groupLen))
		}
		return nil
	}
	for k, i := range indexes {
		out[k*stride] = toFloat(column.at(uint(i-start)), kind)
	}
	return nil
}
