package run

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/benchtest"
	"harborline.example/tidemark/internal/bench/check"
	"harborline.example/tidemark/internal/bench/client"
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

func TestAThinPastIsLoadedAndChecked(t *testing.T) {
	t.Parallel()
	inThePast := func(_ labels.Labels, t int64) bool { return t < time.Now().Add(-time.Hour).UnixMilli() }
	for name, c := range map[string]struct {
		metric string
		store  benchtest.Options
	}{
		"every metric": {}, "one metric": {metric: "http_requests_total"}, "a store that drops it": {store: benchtest.Options{Drop: inThePast}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := benchtest.Start(t, c.store)
			cfg := small(server)
			cfg.Past, cfg.PastEvery, cfg.PastMetric = 5*time.Hour, 2*time.Minute, c.metric
			var verdict check.Verdict
			cfg.Beside = func(ctx context.Context, s *Session) error {
				const expr = `sum by (pod) (count_over_time(http_requests_total[10m])) or sum by (job) (up)`
				origin := s.Checker.Origin
				record, err := check.Ask(ctx, s.Client, s.Feed, client.Query{Expr: expr, Start: origin, End: origin + 5*3_600_000, Step: 600_000})
				if err == nil {
					verdict, err = s.Checker.Check(ctx, record)
				}
				return err
			}
			cfg.Duration = time.Minute
			r, err := Run(t.Context(), cfg)
			require.NoError(t, err)
			if c.store.Drop != nil {
				require.NotEmpty(t, verdict.Mismatch)
				return
			}
			require.Empty(t, server.DB.Blocks(), "a compaction during the load can drop samples")
			require.Empty(t, verdict.Mismatch)
			require.Equal(t, 31, verdict.Steps)
			require.Greater(t, verdict.Points, 30)
			require.Less(t, r.Writes.History, int64(r.Setup.Series)*240) // of 4,530 scrapes
		})
	}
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
