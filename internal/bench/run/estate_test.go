package run

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/bench/benchtest"
	"harborline.example/tidemark/internal/bench/feed"
	"harborline.example/tidemark/internal/bench/report"
	"harborline.example/tidemark/internal/bench/world"
	"harborline.example/tidemark/internal/suite"
)

// twoAgents is a slice of an estate that two parts can share.
func twoAgents(server *benchtest.Server) Config {
	return Config{
		Workload: Estate, Slice: "kube_pod_info,app_build_info,up", World: world.Config{Seed: 1, Scale: 0.02}, Target: server.Target,
		PerMinute: 20_000, History: 2 * time.Minute, Duration: 3 * time.Second, Checks: 60,
	}
}

func TestAnEstateCanBeLoadedInPartsAndResumedWithARollout(t *testing.T) {
	t.Parallel()
	cfg := twoAgents(benchtest.Start(t, benchtest.Options{}))
	parts := make([]*report.Report, 2)
	var loading errgroup.Group
	for i, start := 0, time.Now(); i < len(parts); i++ {
		part := cfg
		part.Part, part.Start, part.Duration = feed.Part{Index: i, Of: len(parts)}, start, 0
		loading.Go(func() (err error) {
			parts[i], err = Run(t.Context(), part)
			return err
		})
	}
	require.NoError(t, loading.Wait())
	require.Positive(t, parts[0].Writes.History)
	require.Positive(t, parts[1].Writes.History)
	require.NoError(t, parts[0].Merge(parts[1]))

	cfg.History = time.Minute
	_, err := Run(t.Context(), cfg)
	require.ErrorContains(t, err, "earlier run")

	cfg.Resume, cfg.Rollout = parts[0], true
	r, err := Run(t.Context(), cfg)
	require.NoError(t, err)
	require.NoError(t, r.Verdict(), r.Check.Mismatches)
	require.Empty(t, r.Errors)
	require.Positive(t, r.Check.Points)
	require.Equal(t, r.Setup.From, r.Setup.Rollout)

	cfg.Resume = r
	_, err = Run(t.Context(), cfg)
	require.ErrorContains(t, err, "only one")
}

func TestAStoreThatDropsAnEstatesSamplesFails(t *testing.T) {
	t.Parallel()
	oneSeriesInFive := func(lset labels.Labels, _ int64) bool { return lset.Hash()%5 == 0 }
	r, err := Run(t.Context(), twoAgents(benchtest.Start(t, benchtest.Options{Drop: oneSeriesInFive})))
	require.NoError(t, err)
	require.ErrorContains(t, r.Verdict(), "differ from Prometheus' engine")
}

func TestObjectivesAreCheckedOverDays(t *testing.T) {
	suite.Large(t)
	t.Parallel()
	onTheFirstDay := func(_ labels.Labels, t int64) bool { return t < time.Now().Add(-48*time.Hour).UnixMilli() }
	for name, store := range map[string]benchtest.Options{"a faithful store": {}, "a store that drops old samples": {Drop: onTheFirstDay}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, err := Run(t.Context(), Config{
				Workload: SLO, Slice: "http_requests_total", World: world.Config{Seed: 1, Scale: 0.00002}, Target: benchtest.Start(t, store).Target,
				PerMinute: 600, History: 72 * time.Hour, Duration: 3 * time.Second, Checks: 30,
			})
			require.NoError(t, err)
			require.Empty(t, r.Errors)
			require.Positive(t, r.Check.Points)
			require.Equal(t, store.Drop != nil, r.Check.Wrong > 0, r.Check.Mismatches)
		})
	}
}
