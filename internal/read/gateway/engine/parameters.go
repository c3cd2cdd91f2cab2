package engine

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/gateway/notes"
	"harborline.example/tidemark/internal/read/shared/split"
)

// Shards can evaluate quantile_over_time(0.9, a[5m]), but not quantile_over_time(scalar(q), a[5m]), whose parameter depends
// on other series. This file settles such a query: it evaluates the parameter first, and writes the value into the text. If
// q is 0.9 for the first 100 steps and 0.99 afterwards, the range is cut into two stretches. Each is a query of its own, and
// their results are concatenated.

// maxStretches bounds the pieces that a range is cut into. Each is a query of its own.
const maxStretches = 8

// A stretch is some steps of a request on which each parameter has one value.
type stretch struct {
	start, end int64
	values     []float64
}

// answerSettled answers a query whose window functions have parameters that are not written as constants. It asks for
// those first, and then for the query with their values in it, which the shards can evaluate and summarize. It returns
// nil and no error if that would not be the same answer, or if the values change too often. It marks a request
// that brings a new value as proven.
func (e *Engine) answerSettled(ctx context.Context, q *query, asked *Request) (*Result, error) {
	req := *asked
	req.TakesView = false
	req.Streamed = false
	params, err := e.parametersOf(ctx, q, req)
	if params == nil {
		return nil, err
	}
	stretches := stretchesOf(req, params)
	if !req.Exact {
		var drifts bool
		drifts, req.proven = e.drifts(req, stretches)
		asked.proven = req.proven
		if drifts {
			return nil, nil
		}
	}
	if !q.settlesOn(req, stretches) {
		return nil, nil
	}
	requests, inPlace := make([]Request, len(stretches)), make([]bool, len(stretches))
	for i, s := range stretches {
		piece := req
		piece.Start, piece.End, piece.whole = s.start, s.end, gridOf(req)
		piece.Query, inPlace[i] = q.With(s.values)
		requests[i] = piece
	}
	if res := e.answerFromStandby(ctx, q, req, requests); res != nil {
		return res, nil
	}
	var pieces []*Result
	for i, piece := range requests {
		res, err := e.Query(ctx, piece)
		if err != nil || (!inPlace[i] && res.annotated()) {
			return nil, unlessOfTheText(ctx, err)
		}
		pieces = append(pieces, res)
	}
	if len(pieces) > 1 && !notesAddUp(q, pieces) {
		return nil, nil
	}
	res := joined(pieces, params)
	if res != nil {
		e.keepStandby(q, req, requests, res)
	}
	return res, nil
}

// parametersOf evaluates q's parameters. It returns nil if they cannot be taken out of the query.
func (e *Engine) parametersOf(ctx context.Context, q *query, req Request) (params []*Result, _ error) {
	for _, p := range q.Parameters {
		req.Query = p.Expr
		res, err := e.Query(ctx, req)
		if err != nil || res.annotated() {
			return nil, unlessOfTheText(ctx, err)
		}
		params = append(params, res)
	}
	return params, nil
}

// settlesOn reports whether q may be answered stretch by stretch. Stretches that all have one step would lack the warnings that
// only a range draws, and a subquery also runs between them.
func (q *query) settlesOn(req Request, stretches []stretch) bool {
	n := len(stretches)
	return n == 1 || (n <= maxStretches && !q.Pinned && !q.Contextual && !q.HasSubquery && n != gridOf(req).N)
}

func (r *Result) annotated() bool { return len(r.Warnings)+len(r.Infos) > 0 }

// notesAddUp reports whether the annotations of a range are all those of its stretches together.
func notesAddUp(q *query, pieces []*Result) bool {
	ranks := slices.ContainsFunc(q.Sites, func(s split.Site) bool {
		agg, _ := s.Node.(*parser.AggregateExpr)
		return agg != nil && agg.Op == parser.QUANTILE // which warns only of the extremes of its parameter
	})
	placed := map[string]string{}
	for _, r := range pieces {
		if max(len(r.Warnings), len(r.Infos)) > notes.MaxListed {
			return false
		}
		for _, note := range slices.Concat(r.Warnings, r.Infos) {
			text := note[:max(strings.LastIndex(note, " ("), 0)]
			if strings.HasPrefix(note, annotations.HistogramQuantileForcedMonotonicityInfo.Error()) ||
				(ranks && strings.HasPrefix(note, annotations.InvalidQuantileWarning.Error())) || (text != "" && cmp.Or(placed[text], note) != note) {
				return false
			}
			placed[text] = note
		}
	}
	return true
}

// unlessOfTheText returns err only for a refusal or an ended context. Any other error came from a rewritten text, so it is
// dropped: the caller falls back to the user's text, whose errors have the right positions.
func unlessOfTheText(ctx context.Context, err error) error {
	if fault.KindOf(err) == fault.KindRefused || ctx.Err() != nil {
		return err
	}
	return nil
}

// stretchesOf cuts a request where a parameter changes. It stops once there are too many.
func stretchesOf(req Request, params []*Result) (all []stretch) {
	g := gridOf(req)
	for i := 0; i < g.N && len(all) <= maxStretches; i++ {
		values := make([]float64, len(params))
		for j, p := range params {
			if scalar, ok := p.Value.(promql.Scalar); ok {
				values[j] = scalar.V
			} else {
				values[j] = p.Value.(promql.Matrix)[0].Floats[i].F // a scalar has a value at every step
			}
		}
		if n := len(all); n == 0 || !slices.EqualFunc(all[n-1].values, values, sameNumber) {
			all = append(all, stretch{start: g.At(i), values: values})
		}
		all[len(all)-1].end = g.At(i)
	}
	all[len(all)-1].end = req.End
	return all
}

func sameNumber(a, b float64) bool {
	return math.Float64bits(a) == math.Float64bits(b) || (math.IsNaN(a) && math.IsNaN(b))
}

// joined makes one answer of those for consecutive stretches, or returns nil if they are of different plan versions.
func joined(pieces, params []*Result) *Result {
	out := &Result{Value: pieces[0].Value, Trace: Trace{PlanVersion: pieces[0].Trace.PlanVersion}}
	for _, r := range slices.Concat(pieces, params) {
		if len(r.Trace.Leaves) > 0 && r.Trace.PlanVersion != out.Trace.PlanVersion {
			return nil
		}
		out.Trace.Leaves = append(out.Trace.Leaves, r.Trace.Leaves...)
		out.Trace.ErrorBound = max(out.Trace.ErrorBound, r.Trace.ErrorBound)
		out.Warnings, out.Infos = appendNew(out.Warnings, r.Warnings), appendNew(out.Infos, r.Infos)
	}
	out.Trace.Path = out.Trace.path()
	if len(pieces) > 1 {
		results := make([]promql.Matrix, len(pieces))
		for i, r := range pieces {
			results[i] = r.Value.(promql.Matrix)
		}
		out.Value = concatenated(results)
	}
	return out
}

func appendNew(texts, more []string) []string {
	for _, text := range more {
		if !slices.Contains(texts, text) {
			texts = append(texts, text)
		}
	}
	return texts
}

// concatenated joins the results of consecutive ranges. It leaves their series alone, since other queries may share them.
func concatenated(results []promql.Matrix) promql.Matrix {
	all := slices.Concat(results...)
	slices.SortStableFunc(all, func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
	out := promql.Matrix{}
	for _, s := range all {
		if n := len(out) - 1; n >= 0 && labels.Equal(out[n].Metric, s.Metric) {
			out[n].Floats, out[n].Histograms = append(out[n].Floats, s.Floats...), append(out[n].Histograms, s.Histograms...)
		} else {
			s.Floats, s.Histograms = slices.Clip(s.Floats), slices.Clip(s.Histograms)
			out = append(out, s)
		}
	}
	return out
}
