package engine_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/planner"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

// earn repeats a request until the planner has given it all its summaries.
func (g *gateway) earn(req engine.Request) {
	c := &crossing{world: g.w}
	pl := planner.New(planner.Config{Now: c.Now, Logger: slog.New(slog.DiscardHandler)})
	for range 3 {
		g.check(req)
	}
	c.follow(pl, g)
	res := g.check(req)
	require.Equal(c.tb, engine.PathSummary, res.Trace.Path, "%+v", res.Trace)
}

func TestAGatewayWhoseClockIsDaysOffUsesSummaries(t *testing.T) {
	for _, skew := range []time.Duration{72 * time.Hour, -72 * time.Hour} {
		w, _ := anHour(t, engine.Config{})
		cfg := engine.Config{Source: w, Now: func() time.Time { return w.Now().Add(-skew) }, Skew: func() time.Duration { return skew }}
		cfg.Demand = demand.New(demand.Config{Plan: w.Plan, Now: cfg.Now, Skew: cfg.Skew})
		w.gateway(cfg).earn(lastHour(`sum(g)`, noon))
	}
}

func TestAQueryThatPassesALimitCountsForWhatASummaryMakesSmaller(t *testing.T) {
	_, g := anHour(t, engine.Config{Memory: 1 << 10})
	_, err := g.Query(t.Context(), engine.Request{Query: `sum(g) + on () group_right () abs(g)`, Start: noon, End: noon})
	require.Equal(t, fault.KindLimit, fault.KindOf(err), err)
	needs := g.demand.Digest().Needs
	require.Len(t, needs, 1)
	require.NotContains(t, needs[0].Key, "abs")
}
