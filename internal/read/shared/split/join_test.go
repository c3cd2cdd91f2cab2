package split_test

import (
	"errors"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/split"
)

func TestABoldSplitHoldsOnlyForFloats(t *testing.T) {
	q, err := split.Bold.Split(parser.NewParser(parser.Options{}), `sum(a * on (pod) group_left (node) b)`, split.Times{Lookback: 1})
	require.NoError(t, err)
	ones, histograms := promql.Matrix{{Floats: []promql.FPoint{{F: 1}}}}, promql.Matrix{{Histograms: []promql.HPoint{{}}}}
	holds := func(notes annotations.Annotations, results ...promql.Matrix) bool {
		return q.Holds(func(part int) split.Outcome { return &partial.Result{Matrix: results[part], Notes: notes} })
	}
	require.True(t, holds(nil, ones, ones))
	require.False(t, holds(nil, histograms, ones))
	require.False(t, holds(nil, ones, histograms))
	require.False(t, holds(annotations.Annotations{"floats met histograms": errors.New("")}, nil, ones))
}
