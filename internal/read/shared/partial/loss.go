package partial

import (
	"math"

	"harborline.example/tidemark/internal/plan/leaf"
)

// A loss says how much a row of sum or avg has dropped. It is the lowest byte of the row's tail, whose other bits are the
// rounding error. With noLoss, the sum and that error add up to exactly the sum of the terms.
//
// Any other value is the top byte of the exponent of the largest error that lost digits. Those digits lay about 96 bits
// below the sum of that moment. So they matter only if the sum then cancels, as 1e38 + 0.1 + 0.2 - 1e38 does.
type loss uint8

const (
	noLoss     loss = 0
	overflowed loss = math.MaxUint8 // finite terms gave a sum that is not

	// safeMargin is how far a loss must lie below a sum, in steps of eight bits. Each addition has then dropped
	// less than 2^-68 of that sum.
	safeMargin = 4
)

func lossOf(tail float64) loss { return loss(math.Float64bits(tail)) }

func errorOf(tail float64) float64 { return withLoss(tail, noLoss) }

func withLoss(err float64, l loss) float64 {
	return math.Float64frombits(math.Float64bits(err)&^math.MaxUint8 | uint64(l))
}

// lossBelow returns the loss of the last digits of x.
func lossBelow(x float64) loss { return max(loss(math.Float64bits(x)>>55), 1) }

// unsure reports whether what a row has lost may show in its value.
func unsure(row []float64) bool {
	l := lossOf(row[1])
	if l == noLoss || l == overflowed {
		return l == overflowed
	}
	value := sumValue(row)
	return isFinite(value) && int(l)+safeMargin > int(lossBelow(value))
}

// sumTraits is what some rows of sum or avg have among them.
type sumTraits uint32

const (
	someUnsure sumTraits = 1 << iota
	// These are noted only of sums that are added up further.
	someLoss
	somePositive
	someNegative
)

// traitsOf looks at the rows of any aggregation. further says that their values will be added up.
func traitsOf(l *leaf.Leaf, rows []float64, further bool) (all sumTraits) {
	if !l.RecordsLoss() {
		return 0
	}
	for w := rowWidth(l.Op); len(rows) >= w; rows = rows[w:] {
		if lossOf(rows[1]) != noLoss && !IsAbsent(rows[0]) {
			if unsure(rows) {
				return someUnsure
			}
			all |= someLoss
		}
		if further && rows[0] > 0 {
			all |= somePositive
		} else if further && rows[0] < 0 {
			all |= someNegative
		}
	}
	return all
}

func (t sumTraits) unsure() bool {
	return t&someUnsure != 0 || t == someLoss|somePositive|someNegative
}

// Unsure reports whether a sum or a mean in r has cancelled or overflowed after it lost digits. Ask for its terms, and
// give those to Total. Of a Window it knows only the groups that have been read.
func (r *Result) Unsure() bool {
	all := r.traits
	if r.Window != nil {
		all |= sumTraits(r.Window.traits.Load())
	}
	return all.unsure()
}

// unsure is Result.Unsure for a table whose groups are all open.
func (t *Table) unsure() bool {
	for _, g := range t.groups {
		if traitsOf(t.leaf, g.open.rows.v, false).unsure() {
			return true
		}
	}
	return false
}
