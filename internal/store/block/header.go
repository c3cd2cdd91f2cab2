package block

import (
	"encoding/binary"
	"math"
)

// A block's header has a summary of its floats: the first, last, least and greatest value, the sum, and the value before each
// drop (counter reset). A query whose window covers the whole block can use that and skip decoding. This file encodes and decodes
// it. It is unrelated to the summaries that answer dashboard queries.

// The numbers of a block's summary, in the order stored. Each of the first five is often equal to the one before it:
// all are in a constant, and in a counter the first is the least and the last is the greatest.
const (
	atResets = iota // how many drops follow the sum, or in version 5 about the sum of the values before each drop
	atFirst
	atMin
	atLast
	atMax
	atSum
	summaryLen

	// The first byte has a bit for each number that is left out, and this one if the others are all plain floats.
	allFloats = 1 << summaryLen
	// exactSum is set there but in version 5. What the sum leaves out then comes last, unless that is 0 or all values are equal.
	exactSum = allFloats << 1
)

// maxListed is the most drops that a summary lists. A block with more is hardly a counter's.
const maxListed = 8

// listDrops appends the value before each drop in vs, unless there are too many.
func listDrops(dst, vs []float64) []float64 {
	for i := 1; i < len(vs); i++ {
		if vs[i] < vs[i-1] {
			if len(dst) == maxListed {
				return dst[:0]
			}
			dst = append(dst, vs[i-1])
		}
	}
	return dst
}

// guessSum is the sum of count integers on a line.
func guessSum(ints *[summaryLen]int64, count int) int64 {
	return (ints[atFirst] + ints[atLast]) * int64(count) / 2
}

// appendSummary appends the values of st, each as a difference from the last decimal one where that is exact.
func appendSummary(dst []byte, st Stats, kind byte) []byte {
	scale, head := math.Pow10(int(kind%kindBits)), len(dst)
	dst = append(dst, exactSum)
	if kind == kindBits {
		dst[head] |= allFloats
	}
	if st.Min == st.Max {
		st.Sum = st.Max // which leaves it out
	}
	var ints [summaryLen]int64
	var prev int64
	var before float64
	for i, v := range [summaryLen]float64{float64(len(st.Drops)), st.First, st.Min, st.Last, st.Max, st.Sum} {
		var slack int64
		if i == atSum {
			prev = guessSum(&ints, st.Count)
			slack = 1
		}
		switch n, fix, ok := decimal(v, scale); {
		case math.Float64bits(v) == math.Float64bits(before):
			dst[head] |= 1 << i
		case kind == kindBits:
			dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(v))
		case ok && abs(fix) <= slack && abs(prev) < 1<<61:
			dst, prev, v = binary.AppendVarint(dst, (n-prev)*2), n, float64(n)/scale
		default:
			dst = binary.LittleEndian.AppendUint64(binary.AppendVarint(dst, 1), math.Float64bits(v))
		}
		ints[i], before = prev, v
	}
	for _, v := range st.Drops {
		if n, fix, ok := decimal(v, scale); ok && fix == 0 {
			dst = binary.AppendVarint(dst, (ints[atMax]-n)*2)
		} else {
			dst = binary.LittleEndian.AppendUint64(binary.AppendVarint(dst, 1), math.Float64bits(v))
		}
	}
	switch lost := st.Sum - before + st.Lost; {
	case lost == 0 || st.Min == st.Max:
		return dst
	case float64(float32(lost)) == lost:
		return binary.LittleEndian.AppendUint32(dst, math.Float32bits(float32(lost)))
	default:
		return binary.LittleEndian.AppendUint64(dst, math.Float64bits(lost))
	}
}

// Stats describes the whole block from its header. It returns false for one that holds anything but finite floats, and
// if the header does not tell exactly what is wanted.
func (b *Block) Stats(want Want) (Stats, bool) {
	in := NewInput(b.summary)
	scale := math.Pow10(int(b.kind % kindBits))
	var (
		vs     [summaryLen]float64
		ints   [summaryLen]int64
		prev   int64
		before float64
	)
	head := in.Byte()
	for i := range vs {
		if i == atSum {
			prev = guessSum(&ints, b.Count)
		}
		if head>>i&1 == 0 {
			step := int64(1)
			if head&allFloats == 0 {
				step = in.Varint()
			}
			if step&1 != 0 {
				before = math.Float64frombits(in.Uint64())
			} else {
				prev += step / 2
				before = float64(prev) / scale
			}
		}
		vs[i], ints[i] = before, prev
	}
	st := Stats{
		Count: b.Count, FirstT: b.MinT, LastT: b.MaxT,
		First: vs[atFirst], Min: vs[atMin], Max: vs[atMax], Last: vs[atLast], Sum: vs[atSum],
	}
	rises, exact := b.flags&flagRises != 0, head&exactSum != 0
	if !exact {
		rises = vs[atResets] == 0 && st.Min >= 0 && st.First == st.Min && st.Last == st.Max
	}
	for i := 0.0; exact && i < min(vs[atResets], maxListed); i++ {
		step := in.Varint()
		v := float64(ints[atMax]-step/2) / scale
		if step&1 != 0 {
			v = math.Float64frombits(in.Uint64())
		}
		if want&WantDrops != 0 {
			st.Drops = append(st.Drops, v)
		}
	}
	switch n := float64(b.Count); {
	case st.Min == st.Max:
		st.Sum, st.Lost, exact = st.Min*n, math.FMA(st.Min, n, -(st.Min*n)), true
	case in.Len() == 4:
		st.Lost = float64(math.Float32frombits(in.Uint32()))
	case in.Len() == 8:
		st.Lost = math.Float64frombits(in.Uint64())
	}
	ok := st.round() && !in.failed && (rises || len(st.Drops) > 0 || want&WantDrops == 0) && (exact || want&WantSum == 0)
	return st, ok
}
