package partial

import (
	"math"
	"math/big"
	"sync/atomic"
)

// Total is a sum of floats for a caller that can go over them again. The zero value is empty.
type Total struct {
	row     [sumWidth]float64
	largest float64 // of the terms, without its sign
	Count   float64
}

// Add takes a term, which must not be Absent.
func (t *Total) Add(x float64) {
	sumInto(&t.row, x, 0)
	if size := math.Abs(x); size > t.largest {
		t.largest = size
	}
	t.Count++
}

// Sum returns the sum, rounded once. It calls term only if two floats were not enough. For each i below n, that must
// return one of the values that Add was given, or Absent.
func (t *Total) Sum(n int, term func(i int) float64) float64 {
	if unsure(t.row[:]) {
		return exactQuotient(n, term, 1)
	}
	return sumValue(t.row[:])
}

// Mean is like Sum.
func (t *Total) Mean(n int, term func(i int) float64) float64 {
	if unsure(t.row[:]) {
		return exactQuotient(n, term, t.Count)
	}
	return Mean(t.row[0], errorOf(t.row[1]), t.Count)
}

// A Cancellation notes how far any of some sums lies below its largest term. It is safe for concurrent use.
type Cancellation struct{ traits atomic.Uint32 } // the losses that would show

// Sum is t.Sum. c may be nil.
func (c *Cancellation) Sum(t *Total, n int, term func(i int) float64) float64 {
	sum := t.Sum(n, term)
	if c == nil {
		return sum
	}
	var shown sumTraits
	for slack, bound := 0, math.Abs(sum); slack <= maxSlack && t.largest > bound; slack, bound = slack+1, bound*256 {
		shown |= someLoss << slack
	}
	if shown&^c.shows() != 0 {
		c.traits.Or(uint32(shown))
	}
	return sum
}

func (c *Cancellation) shows() sumTraits {
	if c == nil {
		return 0
	}
	return sumTraits(c.traits.Load())
}

// exactQuotient returns the nearest float to the sum of some terms over a divisor.
func exactQuotient(n int, term func(i int) float64, divisor float64) float64 {
	const allBits = 2200 // from the least float to 2^100 times the largest
	sum := new(big.Float).SetPrec(allBits)
	var operand big.Float
	var notFinite float64
	for i := range n {
		if x := term(i); isFinite(x) {
			sum.Add(sum, operand.SetFloat64(x))
		} else if !IsAbsent(x) {
			notFinite += x
		}
	}
	if notFinite != 0 {
		return notFinite
	}
	quotient, _ := sum.Quo(sum, operand.SetFloat64(divisor)).Float64()
	return quotient + 0
}
