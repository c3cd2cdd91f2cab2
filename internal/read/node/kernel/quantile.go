package kernel

import (
	"math"
	"slices"

	"harborline.example/tidemark/internal/read/shared/partial"
)

// quantileOverTime keeps the window sorted as it slides.
func quantileOverTime(f *frame) bool {
	q := f.window.call.params[0]
	if !(q >= 0 && q <= 1) {
		return false
	}
	f.prepare()
	if len(f.out) == 1 {
		return f.eachWindow(1, func(lo, hi int32) float64 { return partial.Quantile(q, f.v[lo:hi]) })
	}
	var from, to int32 // f.numbers holds these samples
	f.numbers = f.numbers[:0]
	return f.eachWindow(1, func(lo, hi int32) float64 {
		if !f.spend(int(hi - lo)) {
			return 0
		}
		sorted := f.numbers
		if (lo-from)+(hi-to) >= hi-lo {
			sorted = append(sorted[:0], f.v[lo:hi]...)
			slices.Sort(sorted)
		} else {
			sorted = exchange(sorted, f.v[from:lo], f.v[to:hi])
		}
		f.numbers = sorted
		from = lo
		to = hi
		return partial.SortedQuantile(q, sorted)
	})
}

// exchange takes the leaving values out of sorted, and puts the entering ones in.
func exchange(sorted, leaving, entering []float64) []float64 {
	for ; len(leaving) > 0 && len(entering) > 0; leaving, entering = leaving[1:], entering[1:] {
		out, in := below(sorted, leaving[0], entering[0])
		if in > out {
			in--
			copy(sorted[out:in], sorted[out+1:])
		} else {
			copy(sorted[in+1:], sorted[in:out])
		}
		sorted[in] = entering[0]
	}
	for _, x := range leaving {
		i, _ := below(sorted, x, x)
		sorted = slices.Delete(sorted, i, i+1)
	}
	for _, x := range entering {
		i, _ := below(sorted, x, x)
		sorted = slices.Insert(sorted, i, x)
	}
	return sorted
}

// below returns how many of sorted come before x, and how many before y, as any NaN does before a number. No branch depends on
// them, so the two searches overlap.
func below(sorted []float64, x, y float64) (m, n int) {
	for left := len(sorted) + 1; left > 1; left -= left / 2 {
		step := left / 2
		var notBelowX, notBelowY int
		if sorted[m+step-1] >= x {
			notBelowX = 1
		}
		if sorted[n+step-1] >= y {
			notBelowY = 1
		}
		m += step & (notBelowX - 1)
		n += step & (notBelowY - 1)
	}
	if math.IsNaN(x) {
		m = 0
	}
	if math.IsNaN(y) {
		n = 0
	}
	return m, n
}
