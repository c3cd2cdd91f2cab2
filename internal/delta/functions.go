package delta

import (
	"errors"
	"maps"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// Function returns what takes the place of a PromQL function over a range selector of deltas, or nil if nothing does.
func Function(name string) promql.FunctionCall {
	switch name {
	case "increase":
		return increase
	case "rate", "irate": // A sample does not say when its delta began. The one before may be another sender's.
		return rate
	case "resets":
		return resets
	}
	return nil
}

// Applies reports whether the arguments of such a function are a range selector and a window of deltas. A subquery repeats or
// skips samples, so it gives no deltas. The engine passes a subquery on as a selector with no matchers.
func Applies(window promql.Matrix, args parser.Expressions) bool {
	return len(window) > 0 && Is(window[0].Metric) && len(selectorOf(args).LabelMatchers) > 0
}

func selectorOf(args parser.Expressions) *parser.VectorSelector {
	return args[0].(*parser.MatrixSelector).VectorSelector.(*parser.VectorSelector)
}

// increase is the sum of the deltas in the window.
func increase(_ []promql.Vector, window promql.Matrix, args parser.Expressions, enh *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
	return sumOver(inRange(window[0], args, enh), 1, args, enh)
}

// rate is increase for each second of the window.
func rate(_ []promql.Vector, window promql.Matrix, args parser.Expressions, enh *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
	return sumOver(inRange(window[0], args, enh), args[0].(*parser.MatrixSelector).Range.Seconds(), args, enh)
}

// resets is 0, since a delta that is smaller than the one before is no reset.
func resets(_ []promql.Vector, window promql.Matrix, args parser.Expressions, enh *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
	if isEmpty(inRange(window[0], args, enh)) {
		return enh.Out, nil
	}
	return append(enh.Out, promql.Sample{}), nil
}

func isEmpty(s promql.Series) bool { return len(s.Floats)+len(s.Histograms) == 0 }

// sumOver is Prometheus' sum_over_time, divided by a number.
func sumOver(s promql.Series, divisor float64, args parser.Expressions, enh *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
	if isEmpty(s) {
		return enh.Out, nil
	}
	// A gateway keeps a hook past the end of args, which would record the annotations before they are filtered here.
	out, notes := promql.FunctionCalls["sum_over_time"](nil, promql.Matrix{s}, slices.Clip(args), enh)
	maps.DeleteFunc(notes, func(_ string, note error) bool {
		return errors.Is(note, annotations.HistogramCounterResetCollisionWarning)
	})
	for i := range out {
		out[i].F /= divisor
		if h := out[i].H; h != nil {
			h.CounterResetHint = histogram.GaugeType
			h.Div(divisor).Compact(0)
		}
	}
	return out, notes
}

// inRange drops the samples around the window, which the engine adds for an anchored or smoothed selector.
func inRange(s promql.Series, args parser.Expressions, enh *promql.EvalNodeHelper) promql.Series {
	selector := selectorOf(args)
	if !selector.Anchored && !selector.Smoothed {
		return s
	}
	end := enh.Ts - selector.Offset.Milliseconds()
	start := end - args[0].(*parser.MatrixSelector).Range.Milliseconds()
	s.Floats = between(s.Floats, start, end, func(p promql.FPoint) int64 { return p.T })
	s.Histograms = between(s.Histograms, start, end, func(p promql.HPoint) int64 { return p.T })
	return s
}

// between returns the points in (start, end].
func between[P any](points []P, start, end int64, timeOf func(P) int64) []P {
	after := func(t int64) int { return sort.Search(len(points), func(i int) bool { return timeOf(points[i]) > t }) }
	return points[after(start):after(end)]
}
