package engine_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/suite"
)

func TestPredictLinearOverAnInfinityAfterItsOrigin(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.load(noon-2*minute, `ratio 0.1 0.2 0.3 0.4 0.5 0.6 0.7 0.8 Inf`)
	res := w.gateway(engine.Config{}).check(engine.Request{Query: `predict_linear(ratio[2m] offset -15s, 60) > 0.9`, End: noon - 15*second})
	require.Len(t, res.Value, 1)
}

func TestAQuantileFromASummaryOfTheSeriesIsExactWhileEachShardHasFewValues(t *testing.T) {
	suite.Large(t)
	w := newWorld(t, placement.Layout{Shards: 48, Spread: 48})
	w.now.Store(noon)
	for i := range 48 * 3000 {
		w.write(labels.FromStrings("__name__", "g", "i", fmt.Sprint(i)), promql.FPoint{T: noon - minute, F: 1 + float64(i)/7})
	}
	g := w.gateway(engine.Config{})
	req := engine.Request{Query: `g`, Start: noon - 15*second, End: noon, Step: 15 * second}
	g.warm(req)
	req.Query = `quantile(0.99, g)`
	require.Zero(t, g.wantTrace(req, engine.PathSummary, false).Trace.ErrorBound)
}
