package engine

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/fault"
)

// answerSettled answers a query whose window functions have parameters that are not written as constants. It asks for
// those first, and then for the query with their values in it, which the shards can evaluate and summarize. It returns
// nil and no error if that would not be the same answer.
func (e *Engine) answerSettled(ctx context.Context, q *query, req Request) (*Result, error) {
	var values []float64
	var first []*Result
	for _, p := range q.Parameters {
		req.Query = p.Expr
		res, err := e.Query(ctx, req)
		if err != nil {
			return nil, unlessOfTheText(ctx, err)
		}
		v, steady := onlyValue(res)
		if !steady || len(res.Warnings)+len(res.Infos) > 0 {
			return nil, nil
		}
		values, first = append(values, v), append(first, res)
	}
	var inPlace bool
	req.Query, inPlace = q.With(values)
	res, err := e.Query(ctx, req)
	if err != nil {
		return nil, unlessOfTheText(ctx, err)
	}
	if !inPlace && len(res.Warnings)+len(res.Infos) > 0 {
		return nil, nil
	}
	for _, f := range first {
		if len(f.Trace.Leaves) > 0 && f.Trace.PlanVersion != res.Trace.PlanVersion {
			return nil, nil // an answer has one version
		}
		res.Trace.Leaves = slices.Concat(res.Trace.Leaves, f.Trace.Leaves)
	}
	summaries := 0
	for _, l := range res.Trace.Leaves {
		if l.Path == PathSummary {
			summaries++
		}
	}
	res.Trace.Path = pathOf(summaries, len(res.Trace.Leaves))
	return res, nil
}

// unlessOfTheText drops an error that the user's own text should be left to give.
func unlessOfTheText(ctx context.Context, err error) error {
	if fault.KindOf(err) == fault.KindRefused || ctx.Err() != nil {
		return err
	}
	return nil
}

// onlyValue returns a scalar expression's value, if that is the same at every step.
func onlyValue(res *Result) (float64, bool) {
	switch v := res.Value.(type) {
	case promql.Scalar:
		return v.V, true
	case promql.Matrix:
		if len(v) == 1 && len(v[0].Floats) > 0 {
			x := v[0].Floats[0].F
			return x, !slices.ContainsFunc(v[0].Floats, func(p promql.FPoint) bool { return math.Float64bits(p.F) != math.Float64bits(x) })
		}
	}
	return 0, false
}
