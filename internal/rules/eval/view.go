package eval

import (
	"context"

	"github.com/prometheus/prometheus/promql/parser"
)

// queryAsLive runs a task's query without the samples that the written offsets of other groups hide from it.
//
// A view brings the raw samples of those groups' metrics to the gateway. A query that ends before the first hidden sample is due
// needs none. If the samples are too many, the selectors of those metrics end early, which is close.
func (e *Evaluator) queryAsLive(ctx context.Context, task Task) (parser.Value, error) {
	q := task.query()
	view := task.Rule.ViewAt(task.Span.Last())
	if view == nil {
		return e.Query(ctx, q)
	}
	isInTime := func() bool { return e.WallClock != nil && e.WallClock().UnixMilli() < view.Due }
	if isInTime() {
		if value, err := e.Query(ctx, q); Transient(err) || isInTime() {
			return value, err
		}
	}
	viewed := q
	viewed.Live = false
	viewed.Visible = view
	value, err := e.Query(ctx, viewed)
	isTooLarge := err != nil && (TimedOut(err) || !Transient(err))
	if isTooLarge {
		q.Text = view.Approximated(q.Text, q.End)
		q.Live = false
		return e.Query(ctx, q)
	}
	return value, err
}
