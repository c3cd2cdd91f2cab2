package head

import (
	"math"
	"unsafe"

	"harborline.example/tidemark/internal/lane"
)

// Pick sets some lanes of dst[k] to their values in row rows[k]-base. The rows must not descend. Other lanes keep their values.
func (t *Table) Pick(dst []lane.Row, rows []int32, base int32, lanes lane.Mask) {
	// With fewer rows, preparing a quad takes longer than it saves.
	const leastRows = 6
	if lane.Vector && len(rows) >= leastRows {
		done := t.pickQuads(dst[:len(rows)], rows, base, lanes&t.lanes)
		t.blank(dst, rows, base, done)
		lanes &^= done
	}
	for k := 0; k < len(rows) && lanes != 0; k++ {
		t.Row(&dst[k], int(rows[k]-base), lanes)
	}
}

// ascending is a constant.
var ascending = func() (rows [256]int32) {
	for i := range rows {
		rows[i] = int32(i)
	}
	return rows
}()

// Unpack sets some lanes of dst[k] to their values in row from+k, for the rows [from, to).
func (t *Table) Unpack(dst []lane.Row, from, to int, lanes lane.Mask) {
	for row := from; row < to; row += len(ascending) {
		t.Pick(dst[row-from:], ascending[:min(to-row, len(ascending))], int32(-row), lanes)
	}
}

// A quad tells the assembly how to turn a row's cells into four floats. It takes 16 bytes from each of two places, and moves the
// bytes of each cell to the low end of 64 bits.
//
// Adding wholeBias' bits to an integer of up to 51 bits gives the bits of that integer plus wholeBias.
type quad struct {
	shuffle [lane.QuadLen]uint64 // a byte with its top bit set gives 0
	add     [lane.QuadLen]uint64
	divide  [lane.QuadLen]float64
	raw     [lane.QuadLen]int64 // -1 if the sum is the float's bits
	wanted  [lane.QuadLen]int64 // -1 or 0
	offsets [2]int              // of the cells of the first two lanes, and of the last two
	decimal bool                // some lane needs the division
}

const wholeBias = 3 << 51

// pickQuads is Pick for the lanes that the assembly can do, which it returns. It leaves any value where a lane has none.
func (t *Table) pickQuads(dst []lane.Row, rows []int32, base int32, lanes lane.Mask) (done lane.Mask) {
	for first := range lanes.Quads().All() {
		q := quad{divide: [...]float64{1, 1, 1, 1}}
		for i := range (lanes & (lane.Below(lane.QuadLen) << first)).All() {
			if q.take(i-first, t.track(i)) {
				done |= lane.Only(i)
			}
		}
		data := unsafe.Pointer(&t.data[t.start])
		if !pickQuad(&dst[0][first], rows, base, t.rows, data, int(t.stride), &q) {
			panic("a row is not in the table")
		}
	}
	return done
}

// take adds a track to the quad as its lane k, unless its numbers may be too large. Lanes must be taken in order.
func (q *quad) take(k int, tr *track) bool {
	const maxBase, maxWidth = 1 << 50, 6
	q.add[k] = uint64(tr.base)
	if tr.kind() == kindBits {
		q.raw[k] = -1
	} else if -maxBase < tr.base && tr.base < maxBase && tr.width() <= maxWidth {
		q.add[k] += math.Float64bits(wholeBias)
		q.divide[k] = scales[tr.kind()&7]
		q.decimal = q.decimal || tr.kind() > 0
	} else {
		return false
	}
	if q.wanted[k&^1] == 0 {
		q.offsets[k/2] = int(tr.offset)
	}
	const inOrder, eachByte = 0x0706050403020100, 0x0101010101010101
	at := uint64(int(tr.offset) - q.offsets[k/2])
	q.shuffle[k] = (inOrder + at*eachByte) | ^tr.bits()
	q.wanted[k] = -1
	return true
}

// blank puts stale markers where some lanes have no value.
func (t *Table) blank(dst []lane.Row, rows []int32, base int32, lanes lane.Mask) {
	lanes &^= t.Whole(int(rows[0]-base), int(rows[len(rows)-1]-base)+1)
	for i := range lanes.All() {
		from, to := t.Span(i)
		for k := range rows {
			row := int(rows[k] - base)
			if row < from || row >= to || (t.mask(row, t.holes) | t.mask(row, t.stales)).Has(i) {
				dst[k][i] = staleMarker()
			}
		}
	}
}
