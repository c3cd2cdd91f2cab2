package batch

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"harborline.example/tidemark/internal/wire"
)

// A float sample is a 16-bit header and four little-endian fields, whose lengths
// the header gives. Neither side loops over bytes or branches on a length.
const (
	valueShift = 0 // 4 bits: length of the value
	wholeFlag  = 1 << 4
	// With this bit the header is one byte, and only the value follows: the sample is of the next slot, at the same time.
	// That is how the series of one scrape follow each other.
	nextShift = 5
	slotShift = 6  // 3 bits: length of the slot, XOR the previous slot
	genShift  = 9  // 3 bits: length of the generation, XOR the previous one
	timeShift = 12 // 4 bits: length of the zigzag difference from the previous time

	// maxFloat bounds what a record touches, as every field is accessed as 8 bytes.
	maxFloat = 2 + 7 + 7 + 15 + 15 + 8
)

type floatWriter struct {
	data []byte
	ref  Ref
	t    int64
	n    int
}

func (w *floatWriter) add(ref Ref, t int64, v float64) {
	// Round values end in zero bytes, which come last once reversed.
	value, head := bits.ReverseBytes64(math.Float64bits(v)), 0
	if v >= 1 && v < 1<<53 && float64(int64(v)) == v {
		value, head = uint64(int64(v)), wholeFlag
	}
	change, dt, end := ref^w.ref, t-w.t, 2
	if ref == w.ref+1 && dt == 0 {
		change, head, end = 0, head|1<<nextShift, 1
	}
	w.ref, w.t, w.n = ref, t, w.n+1

	start := len(w.data)
	w.data = slices.Grow(w.data, maxFloat)
	rec, long := w.data[start:start+maxFloat], end-1
	put := func(x uint64, shift int) {
		binary.LittleEndian.PutUint64(rec[end:], x)
		n := (bits.Len64(x) + 7) >> 3
		head |= n << shift
		end += n
	}
	put(uint64(change.Slot()), slotShift)
	put(uint64(change.Gen()), genShift)
	put(uint64(dt<<1^dt>>63), timeShift)
	put(value, valueShift)
	rec[long] = byte(head >> 8)
	rec[0] = byte(head)
	w.data = w.data[:start+end]
}

// readFloats counts and validates the records in data and, unless b is nil, appends them to b.
func readFloats(data []byte, defines int, b *Batch) (n int, err error) {
	var (
		s    Float
		tail [maxFloat]byte
	)
	for ; len(data) > 0; n++ {
		rec := data
		if len(rec) < maxFloat {
			copy(tail[:], rec)
			rec = tail[:]
		}
		next := uint(rec[0]) >> nextShift & 1
		head, end := uint(binary.LittleEndian.Uint16(rec)&(0xffff>>(next*(16-slotShift)))), 2-next
		get := func(n uint) uint64 {
			x := binary.LittleEndian.Uint64(rec[end:]) & (1<<(8*n) - 1)
			end += n
			return x
		}
		slot, gen := get(head>>slotShift&7), get(head>>genShift&7)
		dt, value := get(head>>timeShift&15), get(head>>valueShift&15)
		s.Ref = (s.Ref ^ MakeRef(uint32(slot), uint32(gen))) + Ref(next)
		if end > uint(len(data)) || s.Ref.Provisional() && int(s.Ref.Slot()) >= defines {
			return 0, wire.ErrMalformed
		}
		data = data[end:]
		if b == nil {
			continue
		}
		s.T += int64(dt>>1) ^ -int64(dt&1)
		s.V = math.Float64frombits(bits.ReverseBytes64(value))
		if head&wholeFlag != 0 {
			s.V = float64(int64(value))
		}
		b.Floats = append(b.Floats, s)
	}
	return n, nil
}
