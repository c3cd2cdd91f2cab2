package kernel

import (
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
		f.numbers, from, to = sorted, lo, hi
		return partial.SortedQuantile(q, sorted)
	})
}

// exchange takes the leaving values out of sorted, and puts the entering ones in.
func exchange(sorted, leaving, entering []float64) []float64 {
	for _, x := range leaving {
		i, _ := slices.BinarySearch(sorted, x)
		sorted = slices.Delete(sorted, i, i+1)
	}
	for _, x := range entering {
		i, _ := slices.BinarySearch(sorted, x)
		sorted = slices.Insert(sorted, i, x)
	}
	return sorted
}
