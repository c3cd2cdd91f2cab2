package batch

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// Nearly all records of a load have againFlag. The loops here take those with their state in registers.
const (
	againFlags = nextFlag | againFlag
	// againRoom is what such a record may touch, whatever length it claims.
	againRoom = 2 + 16
)

// MaxSeriesFloats is the most that AppendSeriesFloats may be given.
const MaxSeriesFloats = 4096

// AppendSeriesFloats appends some floats of one series as the float records of the ref 0. A load sends them so, in a third of the
// bytes and of the time that remote write's samples take.
func AppendSeriesFloats(dst []byte, times []int64, values []float64) []byte {
	w := floatWriter{data: dst}
	w.addSeries(0, times, values)
	return w.data
}

// SeriesFloats is Float for some samples of one series.
func (b *Builder) SeriesFloats(ref Ref, times []int64, values []float64) {
	b.floats.addSeries(ref, times, values)
}

func (w *floatWriter) addSeries(ref Ref, times []int64, values []float64) {
	for i := 0; i < len(times); i++ {
		w.add(ref, times[i], values[i])
		i += w.addAllAgain(times[i+1:], values[i+1:])
	}
}

// addAllAgain is addAgain for leading samples, and returns their number.
func (w *floatWriter) addAllAgain(times []int64, values []float64) (n int) {
	at := len(w.data)
	w.data = slices.Grow(w.data, (2+8)*len(times)+againRoom)
	data, t, v, gap := w.data[:cap(w.data)], w.t, w.v, w.gap
	values = values[:len(times)]
	for ; n < len(times); n++ {
		jitter := times[n] - t - gap
		if jitter != int64(int8(jitter)) {
			break
		}
		head, next := uint(againFlags), values[n]
		field := bits.ReverseBytes64(math.Float64bits(next))
		if rise := next - v; math.Abs(rise) < maxRise && math.Float64bits(v+float64(int64(rise))) == math.Float64bits(next) {
			field = zigzag(int64(rise))
			head |= wholeFlag
		}
		hasJitter := (uint(uint8(jitter)) + 255) >> 8
		length := uint(bits.Len64(field)+7) >> 3
		rec := (*[againRoom]byte)(data[at:])
		rec[0] = byte(head | hasJitter*jitterFlag | length<<valueShift)
		rec[1] = byte(jitter)
		binary.LittleEndian.PutUint64(rec[1+hasJitter&1:], field)
		at += int(1 + hasJitter + length)
		gap += jitter
		t = times[n]
		v = next
	}
	w.data = data[:at]
	w.t = t
	w.v = v
	w.gap = gap
	w.n += n
	return n
}

// readAgain is readFloats for the leading records with againFlag, as far as they are easy. It returns their number and size.
func readAgain(dst []Float, data []byte, last Float, gap int64) (n, size int, lastGap int64) {
	t, v := last.T, last.V
	for ; n < len(dst) && size+againRoom <= len(data); n++ {
		rec := (*[againRoom]byte)(data[size:])
		head := uint(rec[0])
		if head&againFlags != againFlags {
			break
		}
		hasJitter, length := head/jitterFlag, head>>valueShift&15
		gap += int64(int8(rec[1])) & -int64(hasJitter)
		t += gap
		v = valueAfter(v, head, binary.LittleEndian.Uint64(rec[1+hasJitter&1:])&lowBytes[length])
		dst[n] = Float{last.Ref, t, v}
		size += int(1 + hasJitter + length)
	}
	return n, size, gap
}

// skipAgain is readAgain for a caller that only counts.
func skipAgain(data []byte) (n, size int) {
	for ; size < len(data) && data[size]&againFlags == againFlags; n++ {
		size += 1 + int(data[size]/jitterFlag+data[size]>>valueShift&15)
	}
	return n, size
}

// ReadSeriesFloats appends the floats that AppendSeriesFloats has encoded. Their refs mean nothing.
func ReadSeriesFloats(dst []Float, data []byte) (_ []Float, ok bool) {
	const longestRecord = 2 + 8 + 8
	if len(data) > MaxSeriesFloats*longestRecord {
		return dst, false
	}
	b := Batch{Floats: dst}
	n, err := readFloats(data, 0, &b)
	return b.Floats, err == nil && n <= MaxSeriesFloats
}
