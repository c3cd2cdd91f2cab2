package block

import (
	"encoding/binary"
	"math"
)

// The numbers of a block's summary, in the order stored. Each of the first five is often equal to the one before it:
// all are in a constant, and in a counter the first is the least and the last is the greatest.
const (
	atResets = iota
	atFirst
	atMin
	atLast
	atMax
	atSum
	summaryLen

	// The first byte has a bit for each number that is left out, and this one if the others are all plain floats.
	allFloats = 1 << summaryLen
)

// guessSum is the sum of count integers on a line.
func guessSum(ints *[summaryLen]int64, count int) int64 {
	return (ints[atFirst] + ints[atLast]) * int64(count) / 2
}

// appendSummary appends the values of st, each as a difference from the last decimal one where that is exact.
func appendSummary(dst []byte, st Stats, kind byte) []byte {
	scale, head := math.Pow10(int(kind%kindBits)), len(dst)
	if dst = append(dst, 0); kind == kindBits {
		dst[head] = allFloats
	}
	var ints [summaryLen]int64
	var prev int64
	var before float64
	for i, v := range [summaryLen]float64{st.Resets, st.First, st.Min, st.Last, st.Max, st.Sum} {
		var slack int64
		if i == atResets || i == atSum {
			slack = 1 // the last place of a sum depends on the order of its terms anyway
		}
		if i == atSum {
			prev = guessSum(&ints, st.Count)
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
	return dst
}

// Stats describes the whole block from its header. It returns false for one that holds anything but finite floats.
func (b *Block) Stats() (Stats, bool) {
	in, scale := NewInput(b.summary), math.Pow10(int(b.kind%kindBits))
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
	return Stats{
		Count: b.Count, FirstT: b.MinT, LastT: b.MaxT,
		Resets: vs[atResets], First: vs[atFirst], Min: vs[atMin], Max: vs[atMax], Last: vs[atLast], Sum: vs[atSum],
	}, !in.failed
}
