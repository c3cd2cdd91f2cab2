package kernel

import (
	"math"
	"slices"

	"harborline.example/tidemark/internal/read/shared/partial"
)

func lastOverTime(f *frame) bool {
	f.prepare()
	return f.eachWindow(1, func(_, hi int32) float64 { return f.v[hi-1] })
}

func firstOverTime(f *frame) bool {
	f.prepare()
	return f.eachWindow(1, func(lo, _ int32) float64 { return f.v[lo] })
}

func presentOverTime(f *frame) bool {
	f.prepare()
	return f.eachWindow(1, func(_, _ int32) float64 { return 1 })
}

func countOverTime(f *frame) bool {
	f.prepare()
	return f.eachWindow(1, func(lo, hi int32) float64 { return float64(hi - lo) })
}

// pair is a sum and the rounding error that it has shed.
type pair struct{ a, b float64 }

func (s pair) plus(x float64) pair {
	sum, shed := partial.TwoSum(s.a, x)
	return pair{sum, s.b + shed}
}

func sumOf(v []float64) (s pair) {
	for _, x := range v {
		s = s.plus(x)
	}
	return s
}

func mergeSums(x, y pair) pair {
	sum, shed := partial.TwoSum(x.a, y.a)
	return pair{sum, x.b + y.b + shed}
}

func sumOverTime(f *frame) bool { return slideSums(f, false) }
func avgOverTime(f *frame) bool { return slideSums(f, true) }

func slideSums(f *frame, mean bool) bool {
	f.prepare()
	f.fillAbsent()
	var all extremes
	for _, x := range f.v {
		all.least = lesser(all.least, x)
		all.most = greater(all.most, x)
	}
	slide(f.lo, f.hi, &f.pairs, slider[pair]{
		reduce: func(s *pair, lo, hi int32) { *s = sumOf(f.v[lo:hi]) },
		extend: func(s, next *pair) { *s = mergeSums(*s, *next) },
		emit: func(step int, s *pair) {
			v := f.v[f.lo[step]:f.hi[step]]
			sum := *s
			if all.mayShow(sum.a+sum.b, len(v)) {
				sum = sumOf(v) // in Prometheus' order, whatever the other steps are
			}
			if mean {
				f.out[step] = partial.Mean(sum.a, sum.b, float64(len(v)))
			} else {
				f.out[step] = partial.Settle(sum.a, sum.b)
			}
		},
	})
	return !f.mayHaveOverflowed()
}

// extremes bound some samples.
type extremes struct{ least, most float64 }

// mayShow reports whether what a pair drops may show in a sum of n of the samples. That takes an overflow, or large values of both
// signs that cancel.
func (e extremes) mayShow(sum float64, n int) bool {
	if sum*0 != 0 {
		return max(e.most, -e.least)*float64(n) > math.MaxFloat64/2
	}
	return math.Abs(sum) < min(e.most, -e.least)*0x1p-21*float64(n)
}

// mayHaveOverflowed reports whether a result that is not finite may owe that to finite samples.
// Such a result depends on the order of operations, so Prometheus' function has to give it.
func (f *frame) mayHaveOverflowed() bool {
	const huge = 1e140 // its square, times any number of samples, is still finite
	return slices.ContainsFunc(f.out, func(x float64) bool { return x*0 != 0 && !partial.IsAbsent(x) }) &&
		slices.ContainsFunc(f.v, func(x float64) bool { return math.Abs(x) > huge && !math.IsInf(x, 0) })
}

// Any number displaces NaN from a minimum or maximum.
func lesser(a, b float64) float64 {
	if b < a || math.IsNaN(a) {
		return b
	}
	return a
}

func greater(a, b float64) float64 {
	if b > a || math.IsNaN(a) {
		return b
	}
	return a
}

func minOverTime(f *frame) bool {
	return slideExtreme(f, slider[float64]{
		reduce: func(s *float64, lo, hi int32) {
			v := withoutLeadingNaNs(f.v[lo:hi])
			least := v[0]
			for _, x := range v {
				if x < least {
					least = x
				}
			}
			*s = least
		},
		extend: func(s, next *float64) { *s = lesser(*s, *next) },
	})
}

func maxOverTime(f *frame) bool {
	return slideExtreme(f, slider[float64]{
		reduce: func(s *float64, lo, hi int32) {
			v := withoutLeadingNaNs(f.v[lo:hi])
			most := v[0]
			for _, x := range v {
				if x > most {
					most = x
				}
			}
			*s = most
		},
		extend: func(s, next *float64) { *s = greater(*s, *next) },
	})
}

// withoutLeadingNaNs leaves at least one value.
func withoutLeadingNaNs(v []float64) []float64 {
	for len(v) > 1 && math.IsNaN(v[0]) {
		v = v[1:]
	}
	return v
}

func slideExtreme(f *frame, by slider[float64]) bool {
	f.prepare()
	f.fillAbsent()
	by.emit = func(step int, s *float64) { f.out[step] = *s }
	slide(f.lo, f.hi, &f.numbers, by)
	return true
}
