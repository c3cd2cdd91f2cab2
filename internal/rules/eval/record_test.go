package eval

import (
	"context"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/rules/ruleset"
)

func TestAnInvalidHistogramEndsItsSeries(t *testing.T) {
	count := 18.0
	e := Evaluator{Query: func(context.Context, Query) (parser.Value, error) {
		h := &histogram.FloatHistogram{Count: 8, PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []float64{8 - count, count}}
		return promql.Vector{{Metric: labels.FromStrings("path", "a"), H: h}, {Metric: labels.FromStrings("path", "b"), F: 1}}, nil
	}}
	g := ruleset.Compile(ruleset.Namespace{}, ruleset.GroupSpec{Name: "g", Rules: []ruleset.RuleSpec{{Record: "n", Expr: "x - y"}}}, 0)
	record := func(bucket float64, before Recording) Recorded {
		count = bucket
		res, err := e.Record(t.Context(), Task{Rule: g.Rules[0], Span: g.Grid.Span(before.At+g.Offset, 1e9, 1)}, before)
		require.NoError(t, err)
		return res
	}
	valid := record(3, Recording{})
	require.Len(t, valid.Output.Samples, 2)
	invalid := record(18, valid.After)
	require.ErrorIs(t, invalid.LastErr, histogram.ErrHistogramNegativeBucketCount)
	require.Empty(t, invalid.FailedAt)
	require.Len(t, invalid.Output.Samples, 1)
	require.Len(t, invalid.Output.Stale, 1)
	require.Equal(t, "a", invalid.Output.Stale[0].Metric.Get("path"))
}
