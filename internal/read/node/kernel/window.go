package kernel

import (
	"math"
	"time"

	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

// window is the innermost part of an expression, which turns samples into steps.
type window struct {
	call    *call // nil for a selector and its timestamp
	selects bool  // it is the plain selector
	keeps   bool  // it is a bare range selector, whose steps are the samples themselves
	length  time.Duration

	// kernel writes all of f.out from float samples, of which there is at least one. It returns
	// false to leave them to Prometheus' function, as does a nil kernel.
	kernel func(f *frame) bool
	// ofRows, if not nil, is kernel for 16 series at once.
	ofRows rowsKernel
	// fromStats, if not nil, computes one step from a description of its window.
	fromStats statsKernel
	wants     store.Want
	// tail, if not 0, says that only so many of a window's newest samples matter.
	tail  int
	needs needs

	// Both are set for rate and increase, but counter not for those of deltas.
	counter          *extrapolation
	wantsCounterName bool
}

// needs is the samples of each window that a kernel looks at. It may also use how many there are, and all their times.
type needs uint8

const (
	needsAll   needs = iota
	needsLast        // the last
	needsPair        // the last two
	needsEnds        // the first and the last, and for a counter its drops
	needsTimes       // none
)

// spares reports whether a store.StripReader may leave out the times of samples that neither begin nor end a window.
func (w *window) spares() bool { return w.ofRows != nil && w.needs != needsAll && w.needs != needsPair }

func windowOf(c *call, length time.Duration) window {
	var w window
	switch c.Func.Name {
	case "rate":
		w = extrapolation{counter: true, per: length.Seconds()}.window()
	case "increase":
		w = extrapolation{counter: true, per: 1}.window()
	case "delta":
		w = extrapolation{per: 1}.window()
	case "irate":
		w = window{kernel: instantRate, ofRows: instantRateOfRows{}, tail: 2, needs: needsPair}
	case "idelta":
		w = window{kernel: instantDelta, tail: 2, needs: needsPair}
	case "resets":
		w = window{kernel: resets}
	case "changes":
		w = window{kernel: changes}
	case "last_over_time":
		w = window{kernel: lastOverTime, ofRows: lastOfRows{}, tail: 1, needs: needsLast}
	case "present_over_time":
		w = window{kernel: presentOverTime, ofRows: countOfRows{most: 1}, tail: 1, needs: needsTimes}
	case "first_over_time":
		w = window{kernel: firstOverTime, ofRows: firstOfRows{}, fromStats: firstOfStats, needs: needsEnds}
	case "count_over_time":
		w = window{kernel: countOverTime, ofRows: countOfRows{most: math.MaxInt32}, fromStats: countOfStats, needs: needsTimes}
	case "sum_over_time":
		w = sumWindow()
	case "avg_over_time":
		w = window{kernel: avgOverTime, ofRows: sumOfRows{mean: true}, fromStats: avgOfStats, wants: store.WantSum}
	case "min_over_time":
		w = window{kernel: minOverTime, ofRows: extremeOfRows{}, fromStats: minOfStats}
	case "max_over_time":
		w = window{kernel: maxOverTime, ofRows: extremeOfRows{greatest: true}, fromStats: maxOfStats}
	case "stdvar_over_time":
		w = window{kernel: stdvarOverTime}
	case "stddev_over_time":
		w = window{kernel: stddevOverTime}
	case "deriv":
		w = window{kernel: deriv}
	case "predict_linear":
		w = window{kernel: predictLinear}
	case "quantile_over_time":
		w = window{kernel: quantileOverTime}
	}
	w.call = c
	w.length = length
	return w
}

func sumWindow() window {
	return window{kernel: sumOverTime, ofRows: sumOfRows{}, fromStats: sumOfStats, wants: store.WantSum}
}

// selectValue passes a stale marker on, since that is how a step is marked absent.
func selectValue(f *frame) bool {
	f.findEnds()
	oldest, step := f.grid.Start-f.reach, f.grid.Step
	t, v, out := f.t, f.v[:len(f.t)], f.out[:len(f.hi)]
	for i, end := range f.hi {
		if last := uint(end - 1); last < uint(len(t)) && t[last] > oldest {
			out[i] = v[last]
		} else {
			out[i] = partial.Absent()
		}
		oldest += step
	}
	return true
}

func selectTimestamp(f *frame) bool {
	selectValue(f)
	for i, end := range f.hi {
		if !partial.IsAbsent(f.out[i]) {
			f.out[i] = float64(f.t[end-1]) / 1000
		}
	}
	return true
}
