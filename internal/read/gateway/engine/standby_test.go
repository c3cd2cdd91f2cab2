package engine_test

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/planner"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/suite"
)

const ofAParameter = `sum(quantile_over_time(scalar(max(share)), x[2m]))`

func TestAParametersNewValueIsAnsweredFromASummary(t *testing.T) {
	suite.Large(t)
	for _, req := range []engine.Request{{Query: ofAParameter, Start: noon, End: noon}, lastHour(ofAParameter, noon)} {
		w, g := steered(t)
		req.Start = max(req.Start, noon-30*minute)
		g.earn(req)
		w.load(noon-15*second, `share{is="new"} 0.75x1`)
		for _, g := range append(slices.Repeat([]*gateway{g}, 100), w.gateway(engine.Config{})) {
			res := g.check(req)
			require.Equal(t, engine.PathSummary, res.Trace.Path, "%+v", res.Trace)
			require.NotContains(t, res.Trace.Leaves[0].Expr, "quantile_over_time")
		}

		w.now.Add(15 * second)
		(&crossing{world: w}).follow(planner.New(planner.Config{Now: w.Now, Logger: slog.New(slog.DiscardHandler)}), g)
		res := g.check(req)
		require.Equal(t, engine.PathSummary, res.Trace.Path)
		require.Contains(t, res.Trace.Leaves[0].Expr, "quantile_over_time", "the new value has earned a summary of its own")
	}
}
