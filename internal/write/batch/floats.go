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
	slotShift  = 0  // 3 bits: length of the slot, XOR the previous slot
	genShift   = 3  // 3 bits: length of the generation, XOR the previous one
	timeShift  = 6  // 4 bits: length of the zigzag difference from the previous time
	valueShift = 10 // 4 bits: length of the value
	wholeFlag  = 1 << 14

	// maxFloat bounds what a record touches, as every field is accessed as 8 bytes.
	maxFloat = 2 + 7 + 7 + 15 + 15 + 8
)

type floatWriter struct {
	data []byte
	ref  Ref
	t    int64
}

func (w *floatWriter) add(ref Ref, t int64, v float64) {
	// Round values end in zero bytes, which come last once reversed.
	value, head := bits.ReverseBytes64(math.Float64bits(v)), 0
	if v >= 1 && v < 1<<53 && float64(int64(v)) == v {
		value, head = uint64(int64(v)), wholeFlag
	}
	change, dt := ref^w.ref, t-w.t
	w.ref, w.t = ref, t

	start := len(w.data)
	w.data = slices.Grow(w.data, maxFloat)
	rec, end := w.data[start:start+maxFloat], 2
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
	binary.LittleEndian.PutUint16(rec, uint16(head))
	w.data = w.data[:start+end]
}

// readFloats validates data and, unless b is nil, appends its samples to b.
func readFloats(data []byte, defines int, b *Batch) error {
	var (
		s    Float
		tail [maxFloat]byte
	)
	for len(data) > 0 {
		rec := data
		if len(rec) < maxFloat {
			copy(tail[:], rec)
			rec = tail[:]
		}
		head, end := uint(binary.LittleEndian.Uint16(rec)), uint(2)
		get := func(n uint) uint64 {
			x := binary.LittleEndian.Uint64(rec[end:]) & (1<<(8*n) - 1)
			end += n
			return x
		}
		slot, gen := get(head>>slotShift&7), get(head>>genShift&7)
		dt, value := get(head>>timeShift&15), get(head>>valueShift&15)
		s.Ref ^= MakeRef(uint32(slot), uint32(gen))
		if end > uint(len(data)) || s.Ref.Provisional() && int(s.Ref.Slot()) >= defines {
			return wire.ErrMalformed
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
	return nil
}
