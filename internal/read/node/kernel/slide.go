package kernel

// slider is an aggregate of a window's samples, with the state S.
type slider[S any] struct {
	reduce func(s *S, lo, hi int32) // sets s to that of the samples in [lo, hi), which is not empty
	extend func(s, next *S)         // joins the state of the samples that follow
	emit   func(step int, s *S)
}

// slide emits the state of the samples in [lo[i], hi[i]) for each step i that has any.
//
// It cuts the samples at pivots. A window is then the part before a pivot, which one backward pass
// finds for all the windows that span that pivot, joined with a part after it that only grows. So
// each sample is reduced at most twice. Nothing is ever subtracted: a NaN, an infinity or a huge
// value leaves no trace once it has left the window.
func slide[S any](lo, hi []int32, scratch *[]S, by slider[S]) {
	*scratch = resize(*scratch, len(hi)+2)
	after, more, before := &(*scratch)[0], &(*scratch)[1], (*scratch)[2:]
	var (
		pivot, end int32 // after covers [pivot, end)
		first      int   // the step of before[0]
	)
	for i := range hi {
		if lo[i] == hi[i] {
			continue
		}
		if lo[i] >= pivot {
			pivot, end, first = hi[i], hi[i], i
			last := i
			for last+1 < len(hi) && lo[last+1] < pivot {
				last++
			}
			by.reduce(&before[last-first], lo[last], pivot)
			for k := last - 1; k >= first; k-- {
				s, next := &before[k-first], &before[k+1-first]
				if lo[k] < lo[k+1] {
					by.reduce(s, lo[k], lo[k+1])
					by.extend(s, next)
				} else {
					*s = *next
				}
			}
		}
		s := &before[i-first]
		switch {
		case hi[i] == pivot:
			by.emit(i, s)
			continue
		case end == pivot:
			by.reduce(after, end, hi[i])
		case end < hi[i]:
			by.reduce(more, end, hi[i])
			by.extend(after, more)
		}
		end = hi[i]
		by.extend(s, after)
		by.emit(i, s)
	}
}
