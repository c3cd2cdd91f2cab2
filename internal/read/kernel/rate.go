package kernel

import (
	"math"

	"harborline.example/tidemark/internal/read/partial"
	"harborline.example/tidemark/internal/store"
)

// extrapolation is rate, increase or delta.
type extrapolation struct {
	counter bool
	per     float64 // the divisor: the window's seconds for rate, and else 1
}

func (e extrapolation) window() window {
	return window{kernel: e.kernel, fromStats: e.fromStats, wantsCounter: e.counter}
}

// maxListedDrops is the most counter resets in a frame that each window adds up for itself, in
// Prometheus' order. More mean a gauge, and are summed by sliding.
const maxListedDrops = 32

func (e extrapolation) kernel(f *frame) bool {
	drops := f.findDrops(e.counter)
	f.findWindows()
	slid := len(drops) > maxListedDrops && len(f.out) > 1
	if slid {
		f.sumDrops(drops)
		drops = nil
	}
	t, v, out, los, his := f.t, f.v, f.out, f.lo[:len(f.out)], f.hi[:len(f.out)]
	end := f.grid.Start - f.grid.Step
	for i := range out {
		end += f.grid.Step
		first, last := los[i], his[i]-1
		if first >= last {
			out[i] = partial.Absent()
			continue
		}
		change := v[last] - v[first]
		if slid {
			change += out[i]
		}
		for _, at := range drops {
			if first < at && at <= last {
				change += v[at-1]
			}
		}
		out[i] = change * e.factor(change, v[first], t[first]-(end-f.reach), t[last]-t[first], end-t[last], int64(last-first))
	}
	return true
}

// findDrops drops stale markers, and for a counter lists the samples that are below the one before.
func (f *frame) findDrops(counter bool) []int32 {
	f.marks = f.marks[:0]
	if !counter {
		f.dropStale()
		return nil
	}
	// One comparison a sample finds both drops and markers, which are NaN.
	cleaned := false
	for i := risingRun(f.v, 0, math.Inf(-1)); i < len(f.v); i = risingRun(f.v, i+1, f.v[i]) {
		if !cleaned && partial.IsAbsent(f.v[i]) {
			if f.dropStale(); i == len(f.v) {
				break
			}
			cleaned = true
		}
		if i > 0 && f.v[i] < f.v[i-1] {
			f.marks = append(f.marks, int32(i))
		}
	}
	return f.marks
}

// risingRun returns the index of the first value from v[i] on that is not at least the one before.
func risingRun(v []float64, i int, before float64) int {
	for ; i+4 <= len(v); i += 4 {
		w := v[i : i+4 : i+4]
		if !(w[0] >= before && w[1] >= w[0] && w[2] >= w[1] && w[3] >= w[2]) {
			break
		}
		before = w[3]
	}
	for ; i < len(v) && v[i] >= before; i++ {
		before = v[i]
	}
	return i
}

// sumDrops sets each step to the sum of the values that its window lost in resets.
func (f *frame) sumDrops(drops []int32) {
	lost := resize(f.numbers, len(f.v))
	f.numbers = lost
	clear(lost)
	for _, at := range drops {
		lost[at] = f.v[at-1]
	}
	// A drop onto a window's first sample is outside it.
	starts := resize(f.marks, len(f.lo))
	f.marks = starts
	for i, lo := range f.lo {
		starts[i] = min(lo+1, f.hi[i])
	}
	slide(f.out, starts, f.hi, &f.pairs, func(lo, hi int32) pair { return sumOf(lost[lo:hi]) }, mergeSums,
		func(_ int, s pair) float64 { return partial.Settle(s.a, s.b) })
}

// factor scales the change between a window's first and last samples to the whole window. head,
// span and tail are the milliseconds before, between and after them, and span has gaps intervals.
//
// Its arithmetic is Prometheus', in the same order, because a result that is one unit off in the
// last place would change what floor or == make of it. Divisions are its cost, so it first rules
// out the special cases by multiplying.
func (e extrapolation) factor(change, first float64, head, span, tail, gaps int64) float64 {
	before, between, after := float64(head)/1000, float64(span)/1000, float64(tail)/1000
	if max(head, tail)*gaps >= span+span>>4 {
		// An edge that is 1.1 intervals or more away is taken as the series' start or end.
		interval := between / float64(gaps)
		if before >= interval*1.1 {
			before = interval / 2
		}
		if after >= interval*1.1 {
			after = interval / 2
		}
	}
	if e.counter && !(between*first > 1.001*before*change) && change > 0 && first >= 0 {
		// A counter was not negative before its first sample.
		if toZero := float64(between * (first / change)); toZero < before {
			before = toZero
		}
	}
	return (between + before + after) / between / e.per
}

func (e extrapolation) fromStats(s *store.Stats, start, end int64) (float64, bool) {
	if s.Count < 2 {
		return partial.Absent(), true
	}
	change := s.Last - s.First
	if e.counter {
		change += s.Resets
	}
	return change * e.factor(change, s.First, s.FirstT-start, s.LastT-s.FirstT, end-s.LastT, int64(s.Count-1)), true
}

func instantRate(f *frame) bool {
	f.prepare()
	return f.eachWindow(2, func(_, hi int32) float64 {
		change := f.v[hi-1]
		if previous := f.v[hi-2]; !(change < previous) {
			change -= previous
		}
		return change / (float64(f.t[hi-1]-f.t[hi-2]) / 1000)
	})
}

func instantDelta(f *frame) bool {
	f.prepare()
	return f.eachWindow(2, func(_, hi int32) float64 { return f.v[hi-1] - f.v[hi-2] })
}

func resets(f *frame) bool {
	return countPairs(f, func(before, after float64) bool { return after < before })
}

func changes(f *frame) bool {
	return countPairs(f, func(before, after float64) bool {
		return after != before && (!math.IsNaN(after) || !math.IsNaN(before))
	})
}

// countPairs counts the neighbouring samples of each window for which counts is true.
func countPairs(f *frame, counts func(before, after float64) bool) bool {
	f.prepare()
	upTo, n := resize(f.marks, len(f.v)), int32(0)
	f.marks = upTo
	for i, x := range f.v {
		if i > 0 && counts(f.v[i-1], x) {
			n++
		}
		upTo[i] = n
	}
	return f.eachWindow(1, func(lo, hi int32) float64 { return float64(upTo[hi-1] - upTo[lo]) })
}
