package tile

import (
	"encoding/binary"
	"math"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/wire"
)

// The header ends with statistics for each packed lane that has no hole. Whole numbers that rise need only their sum. The others
// have a block's summary.

// guessSum is the sum of so many integers on a line.
func guessSum(first, last int64, count int) int64 { return (first + last) * int64(count) / 2 }

func (p *Packer) appendStats(ints []int64, places byte) {
	if places > 0 || !p.floats.Rises {
		p.summary = p.floats.AppendSummary(p.summary[:0])
		p.stats = wire.AppendBytes(p.stats, p.summary)
		return
	}
	var sum int64
	for _, x := range ints {
		sum += x
	}
	p.stats = binary.AppendVarint(p.stats, sum-guessSum(ints[0], ints[len(ints)-1], len(ints)))
}

// Stats describes a whole lane from the header, without times. It returns false if the header does not tell exactly what is
// wanted, as for a lane with a hole.
func (t *Tile) Stats(l int, want block.Want) (block.Stats, bool) {
	if !(t.Used &^ t.Holed).Has(l) {
		return block.Stats{}, false
	}
	if t.columns.Has(l) {
		return block.ReadSummary(t.column[l].summary, t.column[l].Form, t.Rows, want)
	}
	first, last := t.First[l], t.Last[l]
	st := block.Stats{Count: t.Rows, First: first, Last: last, Min: first, Max: last}
	if !t.packed.Has(l) {
		st.Sum = first * float64(t.Rows)
		st.Lost = math.FMA(first, float64(t.Rows), -st.Sum)
		st.Sum += 0 // a sum of negative zeros is 0 everywhere else
		return st, math.Abs(st.Sum) <= math.MaxFloat64
	}

	in := block.NewInput(t.stats)
	simple := t.Rises &^ t.decimal
	for before := range (t.packed &^ t.Holed & lane.Below(l)).All {
		if simple.Has(before) {
			in.Varint()
		} else {
			in.Bytes()
		}
	}
	if !simple.Has(l) {
		return block.ReadSummary(in.Bytes(), block.FormOf(t.places[l], t.Rises.Has(l)), t.Rows, want)
	}
	sum := guessSum(int64(first), int64(last), t.Rows) + in.Varint()
	st.Sum = float64(sum)
	st.Lost = float64(sum - int64(st.Sum))
	return st, in.Err() == nil
}
