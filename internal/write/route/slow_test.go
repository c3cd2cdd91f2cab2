package route_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

func TestAShardThatHasHeldUpAWriteIsProbedUntilItTakesOne(t *testing.T) {
	simulate(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
		var paused atomic.Bool
		c.Before = func(ctx context.Context, node string) error {
			if paused.Load() {
				return pause("n1")(ctx, node)
			}
			return nil
		}
		probe := func() error { return w.ProbeSlowShards(time.Now().Add(time.Second)) }
		paused.Store(true)
		require.NoError(t, probe(), "no sender has noticed")
		require.Error(t, write(w, 1, span(0, 40)))
		time.Sleep(time.Minute)
		require.ErrorContains(t, probe(), "n1, has not answered")

		paused.Store(false)
		require.NoError(t, probe())
		paused.Store(true)
		require.NoError(t, probe(), "a shard that has passed is not asked again")
	})
}

func TestOnlyASendersWriteCountsAsHeldAndOnlyWhileItMayBeRepeated(t *testing.T) {
	simulate(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
		c.Before = pause("n1")
		var results []promql.Series
		for i := range 40 {
			results = append(results, promql.Series{Metric: labels.FromStrings("__name__", fmt.Sprint("r", i)), Floats: []promql.FPoint{{T: time.Now().UnixMilli()}}})
		}
		_, err := w.WriteSeries(t.Context(), results)
		require.ErrorContains(t, err, "n1, has not answered")
		require.False(t, w.HoldsSenders())

		require.Error(t, write(w, 1, span(0, 40)))
		time.Sleep(5 * time.Second)
		require.True(t, w.HoldsSenders())
		require.Error(t, w.ProbeSlowShards(time.Now().Add(20*time.Second)))
		require.False(t, w.HoldsSenders())
	})
}

func TestAGatewayKnowsHowLongASenderHasWaited(t *testing.T) {
	simulate(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
		requireSenders := func(wantRecent bool, wantWaited time.Duration) {
			recent, waited := w.Senders()
			require.Equal(t, wantRecent, recent)
			require.InDelta(t, wantWaited, waited, float64(100*time.Millisecond))
		}
		requireSenders(false, 0)
		c.Before = pause("n1")
		failed := make(chan error)
		go func() { failed <- write(w, 1, span(0, 40)) }()
		time.Sleep(500 * time.Millisecond)
		requireSenders(true, 500*time.Millisecond)
		require.Error(t, <-failed)
		time.Sleep(time.Second)
		requireSenders(true, 0)
		time.Sleep(2 * time.Minute)
		requireSenders(false, 0)
	})
}
