package partial

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// A group that has only rows is sent raw where packing would cost more time than its bytes do: if it has few steps, or
// noisy values. Each number is then just the top bytes of its float, as many as any in its column needs.
const (
	partRaw = 0x40 // the first byte, which then has no other bit

	maxRawSteps = 8
	maxRowWidth = momentsWidth
)

// appendRaw writes c, whose rows are w wide, after its length. It returns false if c is better packed. c must not be empty.
func (c *cells) appendRaw(b []byte, w int) (_ []byte, ok bool) {
	if w == 0 || len(c.notes)+len(c.objects.v) > 0 {
		return b, false
	}
	lo, hi := trim(c.rows.v, w)
	rows := c.rows.v[lo*w : hi*w]
	if hi-lo > maxRawSteps && !isNoisy(rows, w) {
		return b, false
	}
	var buf [1 + 2*binary.MaxVarintLen32 + maxRowWidth]byte
	head := appendRange(append(buf[:0], partRaw), c.rows.lo+lo, c.rows.lo+hi)
	rowBytes := 0
	for col := range w {
		var used uint64
		for i := 0; i < len(rows); i += w {
			if col == 0 || !IsAbsent(rows[i]) {
				used |= math.Float64bits(rows[i+col])
			}
		}
		size := 8 - bits.TrailingZeros64(used)/8
		head, rowBytes = append(head, byte(size)), rowBytes+size
	}
	b = append(binary.AppendUvarint(b, uint64(len(head)+rowBytes*(hi-lo))), head...)
	at := len(b)
	b = slices.Grow(b, rowBytes*(hi-lo)+8)
	out := b[:cap(b)]
	for col, size := range head[len(head)-w:] {
		for i, shift := col, 64-8*size; size > 0 && i < len(rows); i, at = i+w, at+int(size) {
			binary.LittleEndian.PutUint64(out[at:at+8], math.Float64bits(rows[i])>>(shift&63))
		}
	}
	return b[:at], true
}

// isNoisy guesses from the first rows whether packing would keep nearly all their bits.
func isNoisy(rows []float64, w int) bool {
	first := rows[:min(len(rows), 4*w)]
	return !isUniform(first, w) && columnCode(first, w) == rawBits
}

func isRaw(packed []byte) bool { return len(packed) > 0 && packed[0] == partRaw }

// readRaw decodes into rows' memory the steps in [lo, hi) of a group that isRaw, on a grid of n. It reports success.
func readRaw(rows *span[float64], packed []byte, w, n, lo, hi int) bool {
	d := decoder{b: packed, at: 1}
	first, end := d.stepRange(n)
	sizes := d.take(w)
	rowBytes := 0
	for _, size := range sizes {
		rowBytes += int(size)
		if size > 8 {
			return false
		}
	}
	if d.failed || w == 0 || d.left() != rowBytes*(end-first) {
		return false
	}
	lo = min(max(lo, first), end)
	need := (max(min(hi, end), lo) - lo) * w
	v := slices.Grow(rows.v[:0], need)[:need]
	// Loads may run on into what follows the group, which the shift then drops.
	data := packed[d.at:cap(packed)]
	for col, size := range sizes {
		at, shift := uint(int(size)*(lo-first)), uint(64-8*size)
		for i := col; i < len(v); i, at = i+w, at+uint(size) {
			v[i] = math.Float64frombits(load(data, at) << shift)
		}
		data = data[int(size)*(end-first):]
	}
	*rows = span[float64]{lo, v}
	return true
}
