package partial

import (
	"math"
	"math/bits"
	"slices"
)

// Quantile is SortedQuantile for values in any order, which it changes. It takes linear time.
func Quantile(q float64, values []float64) float64 {
	rank, weight := rankOf(q, len(values))
	nans := moveNaNs(values)
	if rank < nans {
		return math.NaN()
	}
	placeRank(values[nans:], rank-nans)
	if weight == 0 {
		return values[rank]
	}
	return interpolate(values[rank], slices.Min(values[rank+1:]), weight)
}

// moveNaNs moves the NaNs to the front, and counts them.
func moveNaNs(values []float64) (nans int) {
	for i, x := range values {
		if math.IsNaN(x) {
			values[i], values[nans] = values[nans], x
			nans++
		}
	}
	return nans
}

// placeRank moves to v[rank] the value that sorting would, with none greater before it and none
// smaller after it. It is Hoare's selection, which gives way to sorting if its pivots are poor.
func placeRank(v []float64, rank int) {
	for rounds := 2 * bits.Len(uint(len(v))); len(v) > 12 && rounds > 0; rounds-- {
		a, b, c := v[0], v[len(v)/2], v[len(v)-1]
		pivot := max(min(a, b), min(max(a, b), c))
		below := partition(v, pivot)
		if rank < below {
			v = v[:below]
			continue
		}
		if below == 0 { // the pivot is the least value, and perhaps a common one
			below = partition(v, math.Nextafter(pivot, math.Inf(1)))
			if rank < below || below == 0 {
				return
			}
		}
		v, rank = v[below:], rank-below
	}
	slices.Sort(v)
}

// partition moves the values under limit to the front and counts them, with no branch on the data.
func partition(v []float64, limit float64) (n int) {
	for i, x := range v {
		v[i], v[n] = v[n], x
		under := 0
		if x < limit {
			under = 1
		}
		n += under
	}
	return n
}

// SortedQuantile is PromQL's quantile of one or more values that are in the order of slices.Sort,
// NaN first. q must be in [0, 1].
func SortedQuantile(q float64, sorted []float64) float64 {
	rank, weight := rankOf(q, len(sorted))
	if weight == 0 {
		return sorted[rank]
	}
	return interpolate(sorted[rank], sorted[rank+1], weight)
}

// rankOf places the q-quantile of n values a fraction weight of the way from rank to rank+1.
func rankOf(q float64, n int) (rank int, weight float64) {
	whole, weight := math.Modf(q * float64(n-1))
	return int(whole), weight
}

func interpolate(below, above, weight float64) float64 { return below*(1-weight) + above*weight }

// invalidQuantile returns PromQL's result for a q outside [0, 1], and whether q is such.
func invalidQuantile(q float64) (float64, bool) {
	switch {
	case q < 0:
		return math.Inf(-1), true
	case q > 1:
		return math.Inf(1), true
	}
	return q, math.IsNaN(q)
}
