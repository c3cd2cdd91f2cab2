package run

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/benchtest"
	"harborline.example/tidemark/internal/bench/report"
	"harborline.example/tidemark/internal/bench/world"
)

func small(server *benchtest.Server) Config {
	return Config{
		World: world.Config{Seed: 1, Scale: 0.0002}, Target: server.Target,
		PerMinute: 1500, History: 2 * time.Minute, Duration: 3 * time.Second, Checks: 60,
	}
}

func TestAFaithfulStorePassesAndCanBeResumed(t *testing.T) {
	t.Parallel()
	cfg := small(benchtest.Start(t, benchtest.Options{}))
	r, err := Run(t.Context(), cfg)
	require.NoError(t, err)
	require.NoError(t, r.Verdict(), r.Check.Mismatches)
	require.Empty(t, r.Errors)
	require.Positive(t, r.Class(report.Panel).Count)
	require.Positive(t, r.Check.Edge)
	require.Positive(t, r.Check.Points)
	_, rss, _ := r.Usage(report.SelfRole)
	require.Positive(t, rss)

	cfg.History = time.Minute
	_, err = Run(t.Context(), cfg)
	require.ErrorContains(t, err, "earlier run")

	cfg.Resume, cfg.TrafficSeed = r, 1
	resumed, err := Run(t.Context(), cfg)
	require.NoError(t, err)
	require.NoError(t, resumed.Verdict(), resumed.Check.Mismatches)
	require.Positive(t, resumed.Check.Points)
}

func TestAStoreThatDropsSamplesFails(t *testing.T) {
	t.Parallel()
	oneInFifty := func(lset labels.Labels, t int64) bool { return (lset.Hash()+uint64(t/world.Interval))%50 == 0 }
	r, err := Run(t.Context(), small(benchtest.Start(t, benchtest.Options{Drop: oneInFifty})))
	require.NoError(t, err)
	require.ErrorContains(t, r.Verdict(), "differ from Prometheus' engine")
}

func TestAScenarioCanEndTheTimedPart(t *testing.T) {
	t.Parallel()
	cfg := small(benchtest.Start(t, benchtest.Options{}))
	cfg.Duration, cfg.Beside = time.Hour, func(context.Context, *Session) error { return nil }
	r, err := Run(t.Context(), cfg)
	require.NoError(t, err)
	require.Less(t, r.Setup.Seconds(), time.Hour.Seconds())
}
