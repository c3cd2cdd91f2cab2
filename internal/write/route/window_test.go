package route_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// The window of three members has room for three such requests.
const burstSeries = 7500

func TestNewSeriesWaitAtTheGatewayWhileTheNodesAreBusyWithOthers(t *testing.T) {
	simulateTable(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
		c.Discard = true
		busyUntil := time.Now().Add(11 * time.Second)
		c.Before = func(context.Context, string) error {
			time.Sleep(time.Until(busyUntil))
			return nil
		}
		var stored atomic.Int64
		var writes sync.WaitGroup
		for i := range 8 {
			writes.Go(func() {
				if err := write(w, 1, span(i*burstSeries, burstSeries)); err != nil {
					assert.ErrorContains(t, err, "busy with other series")
					return
				}
				stored.Add(burstSeries)
			})
		}
		time.Sleep(time.Second)
		require.NoError(t, write(w, 1, ids{-1}), "ordinary churn does not wait")
		writes.Wait()
		require.EqualValues(t, 6*burstSeries, stored.Load(), "three more began after half of the timeout")
		require.Equal(t, 6*burstSeries+1, c.Counts().Defines, "what is refused costs the nodes nothing")
	})
}

func TestNewSeriesOfAShardThatIsDownKeepNoOthersOut(t *testing.T) {
	simulate(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
		c.Discard = true
		c.Before = pause("n1")
		m := c.Map()
		var stuck sync.WaitGroup
		defer stuck.Wait()
		for i := range 4 {
			stuck.Go(func() { assert.ErrorContains(t, write(w, 1, span(i*burstSeries, burstSeries)), "n1, has not answered") })
		}
		time.Sleep(time.Second)
		healthy := slices.DeleteFunc(span(-burstSeries, burstSeries), func(id int) bool { return m.Shards[m.ShardOf(lset(id))].View.Primary == "n1" })
		require.Less(t, took(func() { require.NoError(t, write(w, 1, healthy)) }), time.Second)
	})
}

func TestRetriesForAShardThatIsDownTakeNoRoomOfSoundShards(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := routetest.New(3)
		t.Cleanup(c.Wait)
		c.Discard = true
		c.Before = pause("n1")
		m := c.Map()
		dead := m.Members["n1"]
		dead.State = cluster.Down
		m.Members["n1"] = dead
		w := c.Writer(t, route.Config{})
		var stuck sync.WaitGroup
		defer stuck.Wait()
		for i := range 12 {
			stuck.Go(func() {
				for range 2 {
					assert.ErrorContains(t, write(w, 1, span(i*burstSeries, burstSeries)), "n1, has not answered")
				}
			})
		}
		for i := range 5 {
			time.Sleep(4 * time.Second)
			sound := slices.DeleteFunc(span(-(i+1)*1000, 1000), func(id int) bool { return m.Shards[m.ShardOf(lset(id))].View.Has("n1") })
			require.Less(t, took(func() { require.NoError(t, write(w, 1, sound)) }), time.Second)
		}
	})
}

func TestRetriesForAStuckShardWhoseNodesLookUpTakeNoRoomOfSoundShards(t *testing.T) {
	testRetriesForAStuckShard(t, false)
}

func TestAStuckShardThatTakesProbesStaysOutOfTheRoomOfSoundShards(t *testing.T) {
	testRetriesForAStuckShard(t, true)
}

func testRetriesForAStuckShard(t *testing.T, takesProbes bool) {
	simulate(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
		c.Discard = true
		var isProbe atomic.Bool
		c.Before = func(ctx context.Context, node string) error {
			if isProbe.Load() {
				return nil
			}
			return pause("n1")(ctx, node)
		}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go func() {
			for takesProbes && pulse.Sleep(ctx, 333_333*time.Microsecond) { // No write is sent at those times.
				isProbe.Store(true)
				assert.NoError(t, w.ProbeAllShards(time.Now().Add(time.Second)))
				isProbe.Store(false)
			}
		}()
		m := c.Map()
		isStuck := func(id int) bool { return m.Shards[m.ShardOf(lset(id))].View.Primary == "n1" }
		burst := slices.DeleteFunc(span(0, 3*burstSeries), func(id int) bool { return !isStuck(id) })
		var stuck sync.WaitGroup
		defer stuck.Wait()
		for range 12 {
			stuck.Go(func() {
				for range 3 {
					assert.Error(t, write(w, 1, burst))
				}
			})
		}
		time.Sleep(4 * time.Second) // The first writes hold the window for half of the timeout.
		for i := range 5 {
			time.Sleep(4 * time.Second)
			sound := slices.DeleteFunc(span(-(i+1)*1000, 1000), isStuck)
			require.Less(t, took(func() { require.NoError(t, write(w, 1, sound)) }), time.Second)
		}
	})
}

func TestSilentShardsGetABoundedNumberOfNewSeries(t *testing.T) {
	simulateTable(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
		c.Discard = true
		busyUntil := time.Now().Add(19 * time.Second)
		c.Before = func(context.Context, string) error {
			time.Sleep(time.Until(busyUntil))
			return nil
		}
		var stored atomic.Int64
		var writes sync.WaitGroup
		writes.Go(func() { assert.Error(t, write(w, 1, span(-burstSeries, burstSeries))) })
		time.Sleep(8 * time.Second)
		for i := range 12 {
			writes.Go(func() {
				if write(w, 1, span(i*burstSeries, burstSeries)) == nil {
					stored.Add(1)
				}
			})
		}
		writes.Wait()
		require.EqualValues(t, 6, stored.Load(), "three at once, and three after half of the timeout")
	})
}
