package segment

import (
	"encoding/binary"
	"math"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
)

// A row is a Totals in bytes. docs/internals/formats/segment.md gives the layout.

// rowMasks says what a row has of each lane.
type rowMasks struct {
	failed, unlisted lane.Mask
	present          lane.Mask // the lanes that have samples, and have not failed
	ownTimes         lane.Mask // their times and count differ from those of the lane before
	dropping         lane.Mask
	summed           lane.Mask
	constant         lane.Mask
}

func (m *rowMasks) all() [7]*lane.Mask {
	return [...]*lane.Mask{&m.failed, &m.unlisted, &m.present, &m.ownTimes, &m.dropping, &m.summed, &m.constant}
}

func identical(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

func (t *Totals) masksOf(lanes lane.Mask) (m rowMasks, span Range) {
	m.failed = t.Failed & lanes
	m.unlisted = t.Unlisted & lanes
	span = NoTimes()
	var before *block.Stats
	for l := range (lanes &^ t.Failed).All() {
		s, bit := &t.Lanes[l], lane.Only(l)
		if s.Count == 0 {
			continue
		}
		m.present |= bit
		span.widen(s.FirstT, s.LastT)
		if before == nil || s.FirstT != before.FirstT || s.LastT != before.LastT || s.Count != before.Count {
			m.ownTimes |= bit
		}
		if len(s.Drops) > 0 && !t.Unlisted.Has(l) {
			m.dropping |= bit
		}
		flatInside := t.EndsOnly || (identical(s.Min, s.First) && identical(s.Max, s.First))
		if identical(s.First, s.Last) && flatInside {
			m.constant |= bit
		}
		before = s
	}
	m.summed = t.summed & m.dropping
	return m, span
}

// AppendRow encodes some lanes. Only a Totals that wants no more than t may read the row.
func (t *Totals) AppendRow(b []byte, lanes lane.Mask) []byte {
	for l := range (lanes & t.summed).All() {
		t.sumDrops(l)
	}
	m, span := t.masksOf(lanes)
	for _, mask := range m.all() {
		b = binary.AppendUvarint(b, uint64(*mask))
	}
	if m.present == 0 {
		return b
	}
	b = binary.AppendVarint(b, span.MinT)
	b = binary.AppendUvarint(b, uint64(span.MaxT-span.MinT))
	for l := range m.present.All() {
		s := &t.Lanes[l]
		if m.ownTimes.Has(l) {
			b = binary.AppendUvarint(b, uint64(s.FirstT-span.MinT))
			b = binary.AppendUvarint(b, uint64(span.MaxT-s.LastT))
			b = binary.AppendUvarint(b, uint64(s.Count))
		}
		b = appendNumber(b, s.First)
		if !m.constant.Has(l) {
			b = appendNumber(b, s.Last)
		}
		if m.dropping.Has(l) {
			b = binary.AppendUvarint(b, uint64(len(s.Drops)))
			for _, before := range s.Drops {
				b = appendNumber(b, before)
			}
		}
	}
	if t.EndsOnly {
		return b
	}
	return t.appendInsides(b, m.present&^m.constant)
}

func (t *Totals) appendInsides(b []byte, lanes lane.Mask) []byte {
	var ownExtremes, rounded lane.Mask
	for l := range lanes.All() {
		s := &t.Lanes[l]
		if !identical(s.Min, s.First) || !identical(s.Max, s.Last) {
			ownExtremes |= lane.Only(l)
		}
		if s.Lost != 0 {
			rounded |= lane.Only(l)
		}
	}
	b = binary.AppendUvarint(b, uint64(ownExtremes))
	b = binary.AppendUvarint(b, uint64(rounded))
	for l := range lanes.All() {
		s := &t.Lanes[l]
		if ownExtremes.Has(l) {
			b = appendNumber(appendNumber(b, s.Min), s.Max)
		}
		b = appendNumber(b, s.Sum)
		if rounded.Has(l) {
			b = appendNumber(b, s.Lost)
		}
	}
	return b
}

// rowReader adds one row to a Totals.
type rowReader struct {
	rowMasks
	in     block.Input
	span   Range
	wanted lane.Mask         // of the row's lanes
	target [lane.Count]uint8 // the reader's lane for each of those
	ends   [lane.Count]Ends
}

// AddRow adds what some lanes of a row have in a range. It adds nothing, and returns false, if only their samples can tell that.
func (t *Totals) AddRow(row []byte, in Range, lanes *Lanes) (bool, error) {
	r := rowReader{in: block.NewInput(row)}
	for rest := lanes.Mask; rest != 0; rest &= rest - 1 {
		at := lanes.Source[rest.First()] % lane.Count
		r.wanted |= lane.Only(int(at))
		r.target[at] = uint8(rest.First())
	}
	for _, mask := range r.all() {
		*mask = lane.Mask(r.in.Uvarint())
	}
	if r.failed&r.wanted != 0 || (r.unlisted&r.wanted != 0 && t.Want&block.WantDrops != 0) {
		return false, nil
	}
	if r.present&r.wanted == 0 {
		return true, r.in.Err()
	}
	r.span.MinT = r.in.Varint()
	r.span.MaxT = r.span.MinT + int64(r.in.Uvarint())
	if !in.contains(r.span) {
		return !in.Overlaps(r.span.MinT, r.span.MaxT), r.in.Err()
	}
	r.addEnds(t)
	if !t.EndsOnly {
		r.addInsides(t)
	}
	return true, r.in.Err()
}

func (r *rowReader) addEnds(t *Totals) {
	var e Ends
	in := &r.in
	for rest := r.present; rest != 0 && (rest&r.wanted != 0 || !t.EndsOnly); rest &= rest - 1 {
		at := rest.First()
		if r.ownTimes.Has(at) {
			e.FirstT = r.span.MinT + int64(in.Uvarint())
			e.LastT = r.span.MaxT - int64(in.Uvarint())
			e.Count = int(in.Uvarint())
		}
		e.First = readNumber(in)
		e.Last = e.First
		if !r.constant.Has(at) {
			e.Last = readNumber(in)
		}
		r.ends[at] = e
		l, wanted := int(r.target[at]), r.wanted.Has(at)
		if wanted {
			t.AddEnds(l, e)
			t.Lanes[l].Skipped += e.Count
		}
		if !r.dropping.Has(at) {
			continue
		}
		if wanted && r.summed.Has(at) && t.Want&block.WantDrops != 0 {
			t.summed |= lane.Only(l)
		}
		for n := in.Uvarint(); n > 0 && in.Err() == nil; n-- {
			if before := readNumber(in); wanted {
				t.addDrop(l, before)
			}
		}
	}
}

func (r *rowReader) addInsides(t *Totals) {
	in := &r.in
	ownExtremes := lane.Mask(in.Uvarint())
	rounded := lane.Mask(in.Uvarint())
	for rest := r.present; rest&r.wanted != 0; rest &= rest - 1 {
		at := rest.First()
		e := &r.ends[at]
		least, most := e.First, e.Last
		if ownExtremes.Has(at) {
			least = readNumber(in)
			most = readNumber(in)
		}
		var sum, lost float64
		if r.constant.Has(at) {
			sum = float64(e.First * float64(e.Count)) // The conversion forbids fusing the product into the next line.
			lost = math.FMA(e.First, float64(e.Count), -sum)
		} else {
			sum = readNumber(in)
		}
		if rounded.Has(at) {
			lost = readNumber(in)
		}
		if r.wanted.Has(at) {
			t.addInside(int(r.target[at]), least, most, sum, lost)
		}
	}
}

// A number is a uvarint whose low two bits are its form. The rest is the number itself, or so many hundredths or thousandths.
const (
	wholeNumber = iota
	hundredths
	thousandths
	rawFloat // The eight bytes follow.
)

func appendNumber(b []byte, x float64) []byte {
	for form, scale := range [...]float64{wholeNumber: 1, hundredths: 100, thousandths: 1000} {
		if n := math.Round(x * scale); n >= 0 && n < 1<<53 && identical(float64(uint64(n))/scale, x) {
			return binary.AppendUvarint(b, uint64(n)<<2|uint64(form))
		}
	}
	return binary.LittleEndian.AppendUint64(append(b, rawFloat), math.Float64bits(x))
}

func readNumber(in *block.Input) float64 {
	n := in.Uvarint()
	x := float64(int64(n >> 2))
	switch n & 3 {
	case wholeNumber:
		return x
	case hundredths:
		return x / 100
	case thousandths:
		return x / 1000
	}
	return math.Float64frombits(in.Uint64())
}
