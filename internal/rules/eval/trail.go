package eval

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/rules/ruleset"
)

// queryTrailing runs a query without the samples that some trails hide. That brings the query's raw samples to the gateway.
// If they are too many, the query sees all samples, since a page that is 15 s off is better than none.
func (e *Evaluator) queryTrailing(ctx context.Context, q Query, trails []ruleset.Trail) (parser.Value, error) {
	if len(trails) == 0 {
		return e.Query(ctx, q)
	}
	trailing := q
	trailing.Live = false
	trailing.Visible = &trailingView{trails, q.End}
	value, err := e.Query(ctx, trailing)
	isTooLarge := err != nil && (TimedOut(err) || !Transient(err))
	if isTooLarge {
		return e.Query(ctx, q)
	}
	return value, err
}

type trailingView struct {
	trails []ruleset.Trail
	at     int64
}

func (*trailingView) Reach() int64 { return 0 }

func (v *trailingView) Of(s promql.Series) promql.Series {
	until := v.at
	for _, trail := range v.trails {
		differs := func(m *labels.Matcher) bool { return !m.Matches(s.Metric.Get(m.Name)) }
		if !slices.ContainsFunc(trail.Matchers, differs) {
			until = min(until, v.at-trail.By)
		}
	}
	if until == v.at {
		return s
	}
	s.Floats = slices.DeleteFunc(slices.Clone(s.Floats), func(p promql.FPoint) bool { return p.T > until })
	s.Histograms = slices.DeleteFunc(slices.Clone(s.Histograms), func(p promql.HPoint) bool { return p.T > until })
	return s
}
