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
		out := below(sorted, leaving[0])
		in := below(sorted, entering[0])
		if in > out {
			in--
			copy(sorted[out:in], sorted[out+1:])
		} else {
			copy(sorted[in+1:], sorted[in:out])
		}
		sorted[in] = entering[0]
	}
	for _, x := range leaving {
		i := below(sorted, x)
		sorted = slices.Delete(sorted, i, i+1)
	}
	for _, x := range entering {
		sorted = slices.Insert(sorted, below(sorted, x), x)
	}
	return sorted
}

// below returns how many of sorted come before x, as any NaN does before a number. No branch depends on them.
func below(sorted []float64, x float64) (n int) {
	if math.IsNaN(x) {
		return 0
	}
	for left := len(sorted) + 1; left > 1; left -= left / 2 {
		step := left / 2
		var notBelow int
		if sorted[n+step-1] >= x {
			notBelow = 1
		}
		n += step & (notBelow - 1)
	}
	return n
}
