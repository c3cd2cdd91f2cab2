package route_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// steadily calls send about 200 times a second, each time in a goroutine of its own, and waits for them all.
func steadily(d time.Duration, send func(n int64)) {
	rng := rand.New(rand.NewPCG(1, 1))
	var wg sync.WaitGroup
	for start, n := time.Now(), int64(0); time.Since(start) < d; n++ {
		wg.Go(func() { send(n) })
		time.Sleep(time.Duration(rng.ExpFloat64() * 5e6))
	}
	wg.Wait()
}

func TestInALargeClusterEachPrimaryGetsOneFrameATickAtItsPhase(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, start := routetest.New(20), time.Now()
		var mu sync.Mutex
		frames := map[string]int{}
		c.Ahead = map[string]time.Duration{"n10": cluster.WriteTick / 4, "n8": -cluster.WriteTick / 8, "n17": time.Hour, "n9": -cluster.WriteTick*3/8 - time.Hour}
		c.Before = func(ctx context.Context, node string) error {
			if since := time.Since(start); since >= 3*time.Second && since < 5*time.Second {
				assert.Equal(t, cluster.WriteTick*time.Duration(cluster.ID(node).WritePhase())/cluster.WritePhases, (since+2*time.Hour+c.Ahead[node])%cluster.WriteTick)
				mu.Lock()
				frames[node]++
				mu.Unlock()
			}
			return latency(ctx, node)
		}
		w := c.Writer(t, route.Config{})
		steadily(5*time.Second, func(n int64) {
			assert.LessOrEqual(t, took(func() { assert.NoError(t, write(w, n, span(int(n%5)*40, 40))) }), cluster.WriteTick+5*time.Millisecond)
		})
		require.Subset(t, frames, map[string]int{"n10": 8, "n17": 8, "n8": 8, "n9": 8}, "the metric is on those")
		for node, n := range frames {
			require.Equal(t, 8, n, node)
		}

		// Senders that wait for each reply are soon served at once again.
		var wg sync.WaitGroup
		for range 8 {
			wg.Go(func() {
				for at := range int64(200) {
					assert.NoError(t, write(w, at, span(0, 40)))
				}
			})
		}
		require.Less(t, took(wg.Wait), 4*time.Second)
	})
}

func TestRequestsInPhasesAreStoredThroughFaults(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := routetest.New(20)
		m := c.Map()
		paused := m.Shards[m.ShardOf(lset(0))].View.Primary
		start := time.Now()
		c.Before = func(ctx context.Context, node string) error {
			if time.Since(start) > 3*time.Second {
				return pause(string(paused))(ctx, node)
			}
			return latency(ctx, node)
		}
		time.AfterFunc(2500*time.Millisecond, c.Retire)
		time.AfterFunc(4*time.Second, func() { c.FailOver(paused, m.Shards[m.ShardOf(lset(0))].View.InSync[1]) })
		w, sent := c.Writer(t, route.Config{}), make(chan int64, 2000)
		steadily(5*time.Second, func(n int64) {
			assert.NoError(t, write(w, n, span(int(n%7)*10, 20)))
			sent <- n
		})
		close(sent)
		stored := c.Samples()
		require.Len(t, stored, 20*len(sent))
		for n := range sent {
			requireStored(t, stored, n, span(int(n%7)*10, 20))
		}
	})
}
