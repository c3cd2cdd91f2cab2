package kernel

import "harborline.example/tidemark/internal/read/shared/partial"

// slide sets out[i] to the value of the samples in [lo[i], hi[i]), or absent if there are none.
// reduce gives the state of a run of samples that is not empty, and merge joins two runs in order.
//
// It cuts the samples at pivots. A window is then the part before a pivot, which one backward pass
// finds for all the windows that span that pivot, joined with a part after it that only grows. So
// each sample is reduced at most twice. Nothing is ever subtracted: a NaN, an infinity or a huge
// value leaves no trace once it has left the window.
func slide[S any](out []float64, lo, hi []int32, scratch *[]S,
	reduce func(lo, hi int32) S, merge func(a, b S) S, value func(step int, s S) float64,
) {
	*scratch = resize(*scratch, len(out))
	before := *scratch
	var (
		pivot, end int32 // after covers [pivot, end)
		after      S
	)
	for i := range out {
		if lo[i] == hi[i] {
			out[i] = partial.Absent()
			continue
		}
		if lo[i] >= pivot {
			pivot, end = hi[i], hi[i]
			last := i
			for last+1 < len(out) && lo[last+1] < pivot {
				last++
			}
			before[last] = reduce(lo[last], pivot)
			for k := last - 1; k >= i; k-- {
				before[k] = before[k+1]
				if lo[k] < lo[k+1] {
					before[k] = merge(reduce(lo[k], lo[k+1]), before[k])
				}
			}
		}
		switch {
		case hi[i] == pivot:
			out[i] = value(i, before[i])
			continue
		case end == pivot:
			after = reduce(end, hi[i])
		case end < hi[i]:
			after = merge(after, reduce(end, hi[i]))
		}
		end = hi[i]
		out[i] = value(i, merge(before[i], after))
	}
}
