package kernel

import (
	"math"

	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

// This file has rate, increase and delta for one series, and the functions of neighbouring samples, such as irate and
// changes. The first three take the change between a window's first and last samples, and extrapolate it to the whole
// window. For example, if the samples span 45 s of a 60 s window, increase scales their change by 60/45.
//
// That factor usually depends only on timestamps, so it is measured once (rowWindow) for all series of a scrape. Two cases
// of a counter need more: a drop, which is a reset, and a first value so near zero that extrapolating back would make it
// negative.

// extrapolation is rate, increase or delta.
type extrapolation struct {
	counter bool
	per     float64 // the divisor: the window's seconds for rate, and else 1
}

func (e extrapolation) window() window {
	w := window{kernel: e.kernel, ofRows: e, fromStats: e.fromStats, needs: needsEnds}
	if e.counter {
		w.counter = &e
		w.wantsCounterName = true
		w.wants = store.WantDrops
	}
	return w
}

func (e extrapolation) kernel(f *frame) bool {
	drops := f.findDrops(e.counter)
	f.findWindows()
	if f.timing.per != e.per {
		f.timing.per = e.per
		f.timing.windows = resize(f.timing.windows, len(f.out))
		e.measureAll(f.timing.windows, f)
	}
	for i := 0; i < len(f.out); i++ {
		for len(drops) > 0 && drops[0] <= f.lo[i] {
			drops = drops[1:]
		}
		limit := int32(len(f.v)) // the usual steps end before the next drop
		if len(drops) > 0 {
			limit = drops[0]
		}
		i = e.usualSteps(f, i, limit)
		if i == len(f.out) {
			break
		}
		first, last := f.lo[i], f.hi[i]-1
		if first >= last {
			for f.out[i] = partial.Absent(); i+1 < len(f.out) && f.hi[i+1]-f.lo[i+1] < 2; i++ {
				f.out[i+1] = partial.Absent()
			}
			continue
		}
		change := f.v[last] - f.v[first]
		for _, at := range drops { // in Prometheus' order
			if at > last {
				break
			}
			if at > first {
				change += f.v[at-1]
			}
		}
		f.out[i] = e.scale(&f.timing.windows[i], change, f.v[first])
	}
	return true
}

// measureAll is measure for each step of a frame that has two samples or more. The other windows may get any numbers.
func (e extrapolation) measureAll(windows []rowWindow, f *frame) {
	t, los, his := f.t, f.lo[:len(windows)], f.hi[:len(windows)]
	done := e.measureQuads(windows, f)
	start, step, reach := f.grid.At(done)-f.reach, f.grid.Step, f.reach
	for i := done; i < len(windows); i, start = i+1, start+step {
		first, last := uint(los[i]), uint(his[i]-1)
		if last >= uint(len(t)) || first >= last {
			continue
		}
		head, span, gaps := t[first]-start, t[last]-t[first], int64(last-first)
		if tail := reach - head - span; nearEdges(head, span, tail, gaps) { // This spares the call.
			e.set(&windows[i], seconds(head), seconds(span), seconds(tail), gaps)
		} else {
			e.measure(&windows[i], head, span, tail, gaps)
		}
	}
}

// usualSteps computes steps from i on that have two samples, are far from zero and have no sample from limit on. It returns the first
// that is not so.
func (e extrapolation) usualSteps(f *frame, i int, limit int32) int {
	v, out := f.v[:limit], f.out
	windows, los, his := f.timing.windows[:len(out)], f.lo[:len(out)], f.hi[:len(out)]
	if !e.counter {
		for ; uint(i) < uint(len(out)) && his[i]-los[i] >= 2; i++ {
			out[i] = (v[his[i]-1] - v[los[i]]) * windows[i].factor
		}
		return i
	}
	for ; uint(i) < uint(len(out)); i++ {
		first, last := uint(uint32(los[i])), uint(uint32(his[i]-1))
		if last >= uint(len(v)) || first >= last {
			return i
		}
		change := v[last] - v[first]
		if nearZero(change, v[first], windows[i].halfGaps) {
			return i
		}
		out[i] = change * windows[i].factor
	}
	return i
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
	for i := risingRun(f.v, max(f.rising-1, 0), math.Inf(-1)); i < len(f.v); i = risingRun(f.v, i+1, f.v[i]) {
		if !cleaned && partial.IsAbsent(f.v[i]) {
			f.dropStale()
			if i == len(f.v) {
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

// rowWindow is what rate, increase, delta and irate need of a window's times. The assembly reads it too.
type rowWindow struct {
	// The seconds before the first sample, between the first and the last, and after the last. Edges have been limited.
	before, between, after float64
	halfGaps               float64 // half the number of intervals between the samples
	factor                 float64 // for a change that is far from zero
}

// measure describes a window. head, span and tail are the milliseconds before, between and after its first and last
// samples, and span has gaps intervals.
//
// The arithmetic here and in factorOf is Prometheus', in the same order, because a result that is one unit off in the
// last place would change what floor or == make of it.
func (e extrapolation) measure(w *rowWindow, head, span, tail, gaps int64) {
	before := seconds(head)
	between := seconds(span)
	after := seconds(tail)
	if !nearEdges(head, span, tail, gaps) {
		before, after = limitEdges(before, between, after, gaps)
	}
	e.set(w, before, between, after, gaps)
}

func (e extrapolation) set(w *rowWindow, before, between, after float64, gaps int64) {
	w.before = before
	w.between = between
	w.after = after
	w.halfGaps = float64(gaps) / 2
	w.factor = e.stretch(before, between, after)
}

// factorOf scales the change between a window's first and last samples to the whole window.
func (e extrapolation) factorOf(w *rowWindow, change, first float64) float64 {
	// A counter was not negative before its first sample.
	if e.counter && nearZero(change, first, w.halfGaps) && change > 0 && first >= 0 {
		if toZero := float64(w.between * (first / change)); toZero < w.before {
			return e.stretch(toZero, w.between, w.after)
		}
	}
	return w.factor
}

func (e extrapolation) scale(w *rowWindow, change, first float64) float64 {
	return change * e.factorOf(w, change, first)
}

// factor is measure and factorOf for a window that no other series shares.
func (e extrapolation) factor(change, first float64, head, span, tail, gaps int64) float64 {
	var w rowWindow
	e.measure(&w, head, span, tail, gaps)
	return e.factorOf(&w, change, first)
}

// limitEdges takes an edge that is 1.1 intervals or more away as the series' start or end.
func limitEdges(before, between, after float64, gaps int64) (float64, float64) {
	interval := between / float64(gaps)
	if before >= interval*1.1 {
		before = interval / 2
	}
	if after >= interval*1.1 {
		after = interval / 2
	}
	return before, after
}

func (e extrapolation) stretch(before, between, after float64) float64 {
	return (between + before + after) / between / e.per
}

// nearEdges rules out that limitEdges changes anything, with room to spare and without dividing.
func nearEdges(head, span, tail, gaps int64) bool { return max(head, tail)*gaps < span+span>>4 }

// nearZero is false if a counter cannot have begun within the edge before its first sample. A limited edge is under 1.1
// intervals, and at the window's pace such a counter has taken two or more to reach its first value.
func nearZero(change, first, halfGaps float64) bool { return first*halfGaps < change }

// seconds returns the same bits as float64(millis)/1000 for any length of time under 34 years, in
// a fraction of the time. The first product is exact, and the second is too small for its rounding
// to matter: a fraction over 125 lies no nearer than 2^-61 of itself to the middle of two floats.
func seconds(millis int64) float64 {
	const coarse = 0x1.062p-10 // the first 13 bits of 0.001
	x := float64(millis)
	return x*coarse + x*(0.001-coarse)
}

func (e extrapolation) fromStats(s *store.Stats, start, end int64) float64 {
	if s.Count < 2 {
		return partial.Absent()
	}
	change := s.Last - s.First
	if e.counter {
		for _, before := range s.Drops { // in Prometheus' order
			change += before
		}
	}
	return change * e.factor(change, s.First, s.FirstT-start, s.LastT-s.FirstT, end-s.LastT, int64(s.Count-1))
}

// lastGaps returns the seconds between each window's last two samples, or 0.
func (f *frame) lastGaps() []float64 {
	const mark = -1 // in place of a divisor
	if f.timing.per != mark {
		f.timing.per, f.timing.gaps = mark, resize(f.timing.gaps, len(f.out))
		for i, hi := range f.hi {
			f.timing.gaps[i] = 0
			if hi-f.lo[i] >= 2 {
				f.timing.gaps[i] = seconds(f.t[hi-1] - f.t[hi-2])
			}
		}
	}
	return f.timing.gaps
}

func instantRate(f *frame) bool {
	f.prepare()
	v, out := f.v, f.out
	gaps, his := f.lastGaps()[:len(out)], f.hi[:len(out)]
	for i, gap := range gaps {
		x := partial.Absent()
		if last := uint(uint32(his[i] - 1)); gap > 0 && last < uint(len(v)) {
			x = instantRateOf(v[last-1], v[last], gap)
		}
		out[i] = x
	}
	return true
}

func instantRateOf(before, last, gap float64) float64 {
	if last < before { // The counter was reset, and began at zero.
		return last / gap
	}
	return (last - before) / gap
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
	upTo := resize(f.marks, len(f.v))
	n := int32(0)
	f.marks = upTo
	for i, x := range f.v {
		if i > 0 && counts(f.v[i-1], x) {
			n++
		}
		upTo[i] = n
	}
	return f.eachWindow(1, func(lo, hi int32) float64 { return float64(upTo[hi-1] - upTo[lo]) })
}
