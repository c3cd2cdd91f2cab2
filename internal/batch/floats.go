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
	nextFlag  = 1 << 5
	slotShift = 6  // 3 bits: length of the slot, XOR the previous slot
	genShift  = 9  // 3 bits: length of the generation, XOR the previous one
	timeShift = 12 // 4 bits: length of the zigzag difference from the previous time

	// Beside nextFlag, againFlag says that the sample is of the same series, as in a load of history. Its time has moved as far
	// as the last time that moved within a series, plus a signed byte if it has jitterFlag. With wholeFlag its value is a zigzag
	// integer to add to the last.
	againFlag  = 1 << 6
	jitterFlag = 1 << 7

	maxRise = 1 << 53

	// maxFloat bounds what a record touches, as every field is accessed as 8 bytes.
	maxFloat = 64 + 8
)

// floatRecord is the bytes from the start of a record on.
type floatRecord [maxFloat]byte

// lowBytes is a constant: the mask of a field of each length.
var lowBytes = func() (masks [16]uint64) {
	for n := range masks {
		masks[n] = 1<<(8*n) - 1
	}
	return masks
}()

func (r *floatRecord) get(at, length uint) uint64 {
	return binary.LittleEndian.Uint64(r[at&63:]) & lowBytes[length&15]
}

// put returns the length of the field.
func (r *floatRecord) put(at uint, x uint64) uint {
	binary.LittleEndian.PutUint64(r[at&63:], x)
	return uint(bits.Len64(x)+7) >> 3
}

type floatWriter struct {
	data []byte
	ref  Ref
	t    int64
	v    float64
	gap  int64 // the last between two samples of one series
	n    int
}

func (w *floatWriter) add(ref Ref, t int64, v float64) {
	start := len(w.data)
	if cap(w.data)-start < maxFloat {
		w.data = slices.Grow(w.data, maxFloat)
	}
	rec, end := (*floatRecord)(w.data[start:start+maxFloat]), uint(1)
	if ref == w.ref && w.addAgain(rec, t, v) {
		return
	}
	// Round values end in zero bytes, which come last once reversed.
	raw, whole := math.Float64bits(v), int64(v)
	value := bits.ReverseBytes64(raw)
	head := uint(0)
	if math.Float64bits(float64(whole))^raw|uint64(whole-1)>>53|uint64(whole)>>53 == 0 {
		value, head = uint64(whole), wholeFlag
	}
	if dt := t - w.t; uint64(ref^(w.ref+1))|uint64(dt) == 0 {
		head |= nextFlag
	} else {
		change := ref ^ w.ref
		slot := rec.put(2, uint64(change.Slot()))
		gen := rec.put(2+slot, uint64(change.Gen()))
		time := rec.put(2+slot+gen, zigzag(dt))
		head, end = head|slot<<slotShift|gen<<genShift|time<<timeShift, 2+slot+gen+time
		rec[1] = byte(head >> 8)
	}
	length := rec.put(end, value)
	rec[0] = byte(head | length<<valueShift)
	w.data = w.data[:start+int(end+length)]
	w.ref = ref
	w.t = t
	w.v = v
	w.n++
}

// addAgain adds a sample of the last one's series, unless its gap is too unlike the last.
func (w *floatWriter) addAgain(rec *floatRecord, t int64, v float64) bool {
	jitter := t - w.t - w.gap
	w.gap = t - w.t
	if jitter != int64(int8(jitter)) {
		return false
	}
	head := uint(nextFlag | againFlag)
	hasJitter := rec.put(1, uint64(uint8(jitter)))
	value := bits.ReverseBytes64(math.Float64bits(v))
	if rise := v - w.v; math.Abs(rise) < maxRise && math.Float64bits(w.v+float64(int64(rise))) == math.Float64bits(v) {
		value = zigzag(int64(rise))
		head |= wholeFlag
	}
	length := rec.put(1+hasJitter, value)
	rec[0] = byte(head | hasJitter*jitterFlag | length<<valueShift)
	w.data = w.data[:len(w.data)+int(1+hasJitter+length)]
	w.t = t
	w.v = v
	w.n++
	return true
}

func zigzag(x int64) uint64   { return uint64(x<<1 ^ x>>63) }
func unzigzag(x uint64) int64 { return int64(x>>1) ^ -int64(x&1) }

// readFloats counts and validates the records in data and, unless b is nil, appends them to b.
func readFloats(data []byte, defines int, b *Batch) (n int, err error) {
	var (
		last Float
		gap  int64
		out  []Float
		tail floatRecord
	)
	if b != nil {
		out = b.Floats
	}
	at := 0
	for at < len(data) {
		rec := &tail
		if len(data)-at >= maxFloat {
			rec = (*floatRecord)(data[at:])
		} else {
			copy(tail[:], data[at:])
		}
		head := uint(binary.LittleEndian.Uint16(rec[:]))
		length := head >> valueShift & 15
		n++
		if head&(nextFlag|againFlag) == nextFlag|againFlag {
			hasJitter := head & jitterFlag / jitterFlag
			at += int(1 + hasJitter + length)
			var count, size int
			if b != nil {
				gap += int64(int8(rec.get(1, hasJitter)))
				last.T += gap
				last.V = valueAfter(last.V, head, rec.get(1+hasJitter, length))
				out = append(out, last)
				count, size, gap = readAgain(out[len(out):cap(out)], data[min(at, len(data)):], last, gap)
				out = out[:len(out)+count]
				last = out[len(out)-1]
			} else {
				count, size = skipAgain(data[min(at, len(data)):])
			}
			n += count
			at += size
			continue
		}
		valueAt := uint(1)
		if head&nextFlag != 0 {
			last.Ref++
		} else {
			slotLen, genLen, timeLen := head>>slotShift&7, head>>genShift&7, head>>timeShift
			timeAt := 2 + slotLen + genLen
			change := MakeRef(uint32(rec.get(2, slotLen)), uint32(rec.get(2+slotLen, genLen)))
			dt := unzigzag(rec.get(timeAt, timeLen))
			last.Ref ^= change
			last.T += dt
			if change == 0 {
				gap = dt
			}
			valueAt = timeAt + timeLen
		}
		at += int(valueAt + length)
		if last.Ref.Provisional() && int(last.Ref.Slot()) >= defines {
			return 0, wire.ErrMalformed
		}
		if b == nil {
			continue
		}
		last.V = valueOf(head, rec.get(valueAt, length))
		out = append(out, last)
		if at < len(data) && data[at]&nextFlag != 0 && !last.Ref.Provisional() {
			count, size := readSiblings(out[len(out):cap(out)], data[at:], last.Ref, last.T)
			out = out[:len(out)+count]
			last = out[len(out)-1]
			n += count
			at += size
		}
	}
	if at > len(data) {
		return 0, wire.ErrMalformed
	}
	if b != nil {
		b.Floats = out
	}
	return n, nil
}

func valueOf(head uint, field uint64) float64 {
	if head&wholeFlag != 0 {
		return float64(int64(field))
	}
	return math.Float64frombits(bits.ReverseBytes64(field))
}

// valueAfter is valueOf for a record with againFlag.
func valueAfter(last float64, head uint, field uint64) float64 {
	if head&wholeFlag != 0 {
		return last + float64(unzigzag(field))
	}
	return math.Float64frombits(bits.ReverseBytes64(field))
}

// readSiblings is readFloats for the leading records of the next slots, as far as they are easy. It returns their number and size.
func readSiblings(dst []Float, data []byte, ref Ref, t int64) (n, size int) {
	dst = dst[:min(uint64(len(dst)), uint64(^ref.Slot()))] // so that the generation stays
	for ; n < len(dst) && size+16 <= len(data); n++ {
		rec := (*[16]byte)(data[size : size+16])
		head := uint(rec[0])
		if head&(nextFlag|againFlag) != nextFlag {
			break
		}
		length := head >> valueShift & 15
		ref++
		dst[n] = Float{ref, t, valueOf(head, binary.LittleEndian.Uint64(rec[1:])&lowBytes[length])}
		size += 1 + int(length)
	}
	return n, size
}
