package partial

import (
	"math"
	"slices"
	"unsafe"
)

// Band is a range of values, both ends included, in which a quantile is expected. Neither end is NaN.
type Band struct{ Lo, Hi float64 }

// BandAround returns the band from the (q-margin)-quantile of one or more values to their (q+margin)-quantile. It has no end
// on a side where that passes 0 or 1. It changes the order of the values.
func BandAround(q, margin float64, values []float64) Band {
	nans := moveNaNs(values)
	at := func(rank int) float64 {
		if rank < nans {
			return math.Inf(-1)
		}
		if rank >= len(values) {
			return math.Inf(1)
		}
		placeRank(values[nans:], rank-nans)
		return values[rank]
	}
	lo, hi := ranksAround(q, margin, len(values))
	return Band{at(lo), at(hi)}
}

// ranksAround may return ranks that n values do not have.
func ranksAround(q, margin float64, n int) (lo, hi int) {
	return int(math.Floor((q - margin) * float64(n-1))), int(math.Ceil((q + margin) * float64(n-1)))
}

// Tally summarizes values relative to a band: it keeps the values strictly inside, and only counts the rest. So it gives a
// quantile exactly, or knows that the band has missed it. The zero value is empty.
//
// For example, of 1,001 values, 480 are below the band, 40 inside and 481 above. The median is the 21st smallest value
// inside. The 0.9-quantile is above the band, so Quantile fails.
type Tally struct {
	counts [places]int
	inside []float64
}

// The places of the values that are only counted, in the order of their ranks. Those inside come after atLo.
const (
	notANumber = iota
	belowLo
	atLo
	atHi
	aboveHi
	places
)

// Add takes in the values that are not Absent.
func (t *Tally) Add(b Band, values []float64) {
	for _, x := range values {
		if !t.countOutside(b, x) {
			t.addWithin(b, x, 1)
		}
	}
}

// outside returns a 1 for the side of the band that x is on, if any. It takes no branch, since at a median that is a
// toss of a coin.
func outside(b Band, x float64) (below, above int) {
	if x < b.Lo {
		below = 1
	}
	if x > b.Hi {
		above = 1
	}
	return below, above
}

// countOutside counts x if it is below the band or above it, and reports whether it was.
func (t *Tally) countOutside(b Band, x float64) bool {
	below, above := outside(b, x)
	t.counts[belowLo] += below
	t.counts[aboveHi] += above
	return below+above > 0
}

// addWithin adds n copies of a value that is neither below the band nor above it.
func (t *Tally) addWithin(b Band, x float64, n int) {
	switch {
	case IsAbsent(x):
	case math.IsNaN(x):
		t.counts[notANumber] += n
	case math.Float64bits(x) == math.Float64bits(b.Lo):
		t.counts[atLo] += n
	case math.Float64bits(x) == math.Float64bits(b.Hi):
		t.counts[atHi] += n
	default: // A zero of the other sign than an end is kept too.
		t.inside = growValues(t.inside, n)
		for range n {
			t.inside = append(t.inside, x)
		}
	}
}

// Merge takes in a tally of the same band.
func (t *Tally) Merge(o *Tally) {
	for i, n := range o.counts {
		t.counts[i] += n
	}
	t.inside = append(t.inside, o.inside...)
}

// Reset empties the tally, and keeps its memory.
func (t *Tally) Reset() { *t = Tally{inside: t.inside[:0]} }

// Clone returns a copy with no memory to spare.
func (t *Tally) Clone() *Tally { return &Tally{t.counts, slices.Clone(t.inside)} }

// Bytes returns the tally's memory.
func (t *Tally) Bytes() int { return int(unsafe.Sizeof(*t)) + capBytes(t.inside) }

// Count returns the number of values.
func (t *Tally) Count() int {
	n := len(t.inside)
	for _, count := range t.counts {
		n += count
	}
	return n
}

// Quantile returns PromQL's q-quantile, unless it is outside the band. It needs a q in [0, 1], and at least one value.
// It is a write, since it changes the order of the values.
func (t *Tally) Quantile(b Band, q float64) (v float64, ok bool) {
	rank, weight := rankOf(q, t.Count())
	if v, ok = t.at(b, rank); !ok || weight == 0 {
		return v, ok
	}
	next, ok := t.at(b, rank+1)
	return interpolate(v, next, weight), ok || math.IsNaN(v)
}

func (t *Tally) at(b Band, rank int) (v float64, ok bool) {
	rank -= t.counts[notANumber]
	if rank < 0 {
		return math.NaN(), true
	}
	rank -= t.counts[belowLo]
	if rank < t.counts[atLo] {
		return b.Lo, rank >= 0
	}
	rank -= t.counts[atLo]
	if rank >= len(t.inside) {
		return b.Hi, rank < len(t.inside)+t.counts[atHi]
	}
	placeRank(t.inside, rank)
	return t.inside[rank], true
}
