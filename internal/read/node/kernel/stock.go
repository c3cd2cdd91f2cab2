package kernel

import (
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/native"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/tenant"
)

// This file calls Prometheus' own ("stock") functions, one step at a time. They are the fallback for functions that have no
// kernel, for native histograms, and for data that a kernel declines, such as a sum that may have overflowed.

// stock is the scratch for calling Prometheus' own functions.
type stock struct {
	helper     promql.EvalNodeHelper
	args       []promql.Vector
	samples    promql.Vector // one for each of args
	window     [1]promql.Series
	floats     []promql.FPoint
	histograms []promql.HPoint
	runs       []int32 // parallel to histograms: see findRuns
}

// setArgs makes a one-sample vector for each of c's constants, and at operand, if that is not
// negative, one for the caller to fill.
func (s *stock) setArgs(c *call, operand int) {
	s.args = s.args[:0]
	s.samples = s.samples[:0]
	for _, v := range c.params {
		s.samples = append(s.samples, promql.Sample{F: v})
	}
	if operand >= 0 {
		s.samples = slices.Insert(s.samples, operand, promql.Sample{})
	}
	for i := range s.samples {
		s.args = append(s.args, s.samples[i:i+1])
	}
}

// callStock runs c for step i, and stores what it gives and raises.
func (r *Runner) callStock(c *call, i int, window promql.Matrix) {
	s := &r.stock
	s.helper.Ts = r.steps.Grid.At(i) + c.offset
	if c.horizon != nil {
		s.samples[0].F = c.horizon(s.helper.Ts)
	}
	out, notes := c.run(s.args, window, c.Args, &s.helper)
	s.helper.Out = out[:0]
	r.clearStep(i)
	r.annotate(i, notes)
	switch {
	case len(out) == 0:
	case out[0].H != nil:
		r.steps.SetHistogram(i, out[0].H)
	default:
		r.steps.V[i] = out[0].F
	}
}

func (r *Runner) clearStep(i int) {
	r.steps.V[i] = partial.Absent()
	if len(r.steps.H) > 0 {
		r.steps.H[i] = nil
	}
}

func (r *Runner) annotate(i int, notes annotations.Annotations) {
	for text := range notes {
		r.steps.Annotate(text, i, i+1)
	}
}

// recoverStock does what the engine does: Prometheus' functions report errors by panicking.
func recoverStock(c *call, err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("evaluating %s: %v", c.Func.Name, cause)
	}
}

// evalStock runs the window function on the frame, whose steps start at first.
func (r *Runner) evalStock(series labels.Labels, first int) (err error) {
	f, s, c := &r.frame, &r.stock, r.program.window.call
	defer recoverStock(c, &err)
	series = tenant.OfSeries(series).Scope().Show(series) // Warnings quote the metric's name.
	s.floats = s.floats[:0]
	s.histograms = s.histograms[:0]
	for i, t := range f.t {
		if len(r.samples.H) > 0 && r.samples.H[i] != nil {
			s.histograms = append(s.histograms, promql.HPoint{T: t, H: r.samples.H[i]})
		} else if !partial.IsAbsent(f.v[i]) {
			s.floats = append(s.floats, promql.FPoint{T: t, F: f.v[i]})
		}
	}
	s.setArgs(c, -1)
	counter := r.program.window.counter
	if counter != nil {
		s.findRuns()
	}
	var floats, histograms cursor
	for i := range f.out {
		end := f.grid.At(i)
		floats.advance(len(s.floats), end-f.reach, end, func(i int) int64 { return s.floats[i].T })
		histograms.advance(len(s.histograms), end-f.reach, end, func(i int) int64 { return s.histograms[i].T })
		if floats.lo == floats.hi && histograms.lo == histograms.hi {
			f.out[i] = partial.Absent()
			continue
		}
		if lo, hi := histograms.lo, histograms.hi; counter != nil && floats.lo == floats.hi && hi-lo >= 2 && int(s.runs[hi-1]) <= lo {
			if !r.capacity.addStep(s.histograms[hi-1].H) {
				break
			}
			h := r.spare.Next(s.histograms[hi-1].H)
			counter.ofRun(h, s.histograms[lo:hi], end-f.reach, end)
			r.steps.SetHistogram(first+i, h)
			continue
		}
		each := 8 // about what a sample costs, in floats
		if histograms.lo < histograms.hi {
			each += native.Buckets(s.histograms[histograms.hi-1].H)
		}
		if !f.spend(each * (floats.hi - floats.lo + histograms.hi - histograms.lo)) {
			break
		}
		s.window[0] = promql.Series{
			Metric: series, Floats: s.floats[floats.lo:floats.hi], Histograms: s.histograms[histograms.lo:histograms.hi],
		}
		r.callStock(c, first+i, s.window[:])
		if len(r.steps.H) > 0 && !r.capacity.addStep(r.steps.H[first+i]) {
			break
		}
	}
	return nil
}

// cursor is the points in [lo, hi) of a list.
type cursor struct{ lo, hi int }

// advance moves on to the points, out of n, with times in (start, end].
func (c *cursor) advance(n int, start, end int64, at func(int) int64) {
	for c.hi < n && at(c.hi) <= end {
		c.hi++
	}
	for c.lo < c.hi && at(c.lo) <= start {
		c.lo++
	}
}

// applyStock runs a pointwise function on each step.
func (r *Runner) applyStock(c *call) (err error) {
	defer recoverStock(c, &err)
	r.stock.setArgs(c, c.operand)
	in := &r.stock.samples[c.operand]
	for i, v := range r.steps.V {
		if partial.IsAbsent(v) {
			continue
		}
		*in = (promql.Sample{T: r.steps.Grid.At(i), F: v})
		if len(r.steps.H) > 0 {
			in.H = r.steps.H[i]
		}
		r.callStock(c, i, nil)
	}
	return nil
}
