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
	maxSlack   = 15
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
	return isFinite(sumValue(row)) && slackOf(row) < 0
}

// slackOf returns by how many steps of eight bits a row that has a loss may yet cancel.
func slackOf(row []float64) int {
	return min(int(lossBelow(sumValue(row)))-int(lossOf(row[1]))-safeMargin, maxSlack)
}

// sumTraits is what some rows of sum or avg have among them.
type sumTraits uint32

const (
	someUnsure sumTraits = 1 << iota
	// These are noted only of sums that are added up further.
	somePositive
	someNegative
	someLoss // is shifted by the row's slack

	bothSigns = somePositive | someNegative
)

// traitsOf looks at the rows of any aggregation. further says that their values will be added up.
func traitsOf(l *leaf.Leaf, rows []float64, further bool) (all sumTraits) {
	if !l.Op.Adds() {
		return 0
	}
	for w := rowWidth(l.Op); len(rows) >= w; rows = rows[w:] {
		if lossOf(rows[1]) != noLoss && !IsAbsent(rows[0]) {
			if unsure(rows) {
				return someUnsure
			}
			all |= someLoss << max(slackOf(rows), 0)
		}
		if further && rows[0] > 0 {
			all |= somePositive
		} else if further && rows[0] < 0 {
			all |= someNegative
		}
	}
	return all
}

// Unsure reports whether a sum or a mean in r has cancelled or overflowed after it lost digits. Ask for its terms, and
// give those to Total. Of a Window it knows only the groups that have been read. If they were added up further,
// above must have seen those sums.
func (r *Result) Unsure(above *Cancellation) bool {
	all := r.traits
	if r.Window != nil {
		all |= sumTraits(r.Window.traits.Load())
	}
	return all&someUnsure != 0 || (all&bothSigns == bothSigns && all&above.shows() != 0)
}

// unsure is Result.Unsure for a table whose groups are all open.
func (t *Table) unsure() bool {
	for _, g := range t.groups {
		if traitsOf(t.leaf, g.open.rows.v, false)&someUnsure != 0 {
			return true
		}
	}
	return false
}
