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
