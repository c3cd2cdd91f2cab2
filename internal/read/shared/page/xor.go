package page

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// appendXOR adds a chunk in Prometheus' XOR encoding, of one sample or more. Its own appender writes a bit at a time, which took
// half of an export's CPU.
func appendXOR(dst []byte, ts []int64, vs []float64) []byte {
	dst = binary.BigEndian.AppendUint16(dst, uint16(len(ts)))
	dst = binary.AppendVarint(dst, ts[0])
	dst = binary.BigEndian.AppendUint64(dst, math.Float64bits(vs[0]))
	if len(ts) == 1 {
		return dst
	}
	w := xorWriter{out: binary.AppendUvarint(dst, uint64(ts[1]-ts[0])), leading: noWindow}
	for i := 1; i < len(ts); i++ {
		if i > 1 {
			w.time((ts[i] - ts[i-1]) - (ts[i-1] - ts[i-2]))
		}
		w.value(math.Float64bits(vs[i]) ^ math.Float64bits(vs[i-1]))
	}
	length := len(w.out) + (w.used+7)/8
	return binary.BigEndian.AppendUint64(w.out, w.word)[:length]
}

// noWindow is more leading zeros than any change has.
const noWindow = 64

type xorWriter struct {
	out  []byte
	word uint64 // follows out, from its top bit on
	used int    // bits of word

	leading, trailing int // the zeros around the window in which values have changed
}

// put adds the low n bits of x, from 1 to 64.
func (w *xorWriter) put(x uint64, n int) {
	x <<= 64 - n
	w.word |= x >> w.used
	w.used += n
	if w.used >= 64 {
		w.out = binary.BigEndian.AppendUint64(w.out, w.word)
		w.used -= 64
		w.word = x << (n - w.used)
	}
}

// time adds the change of the interval.
func (w *xorWriter) time(change int64) {
	if change == 0 {
		w.put(0, 1)
		return
	}
	for ones, width := range [...]int{14, 17, 20} {
		if half := int64(1) << (width - 1); -half < change && change <= half {
			w.put(math.MaxUint64-1, ones+2) // 10, 110 or 1110
			w.put(uint64(change), width)
			return
		}
	}
	w.put(0b1111, 4)
	w.put(uint64(change), 64)
}

// value adds the bits in which a value differs from the one before.
func (w *xorWriter) value(change uint64) {
	if change == 0 {
		w.put(0, 1)
		return
	}
	leading, trailing := min(bits.LeadingZeros64(change), 31), bits.TrailingZeros64(change)
	if leading >= w.leading && trailing >= w.trailing {
		w.put(0b10, 2)
	} else {
		w.leading, w.trailing = leading, trailing
		w.put(uint64(0b11<<11|leading<<6|(64-leading-trailing)%64), 13)
	}
	w.put(change>>w.trailing, 64-w.leading-w.trailing)
}
