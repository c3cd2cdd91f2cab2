package remotewrite

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/golang/snappy"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// wideBodies returns requests that each touch a third of the shards.
func wideBodies(at time.Time) (bodies [][]byte) {
	for pod := range 20 {
		var points []point
		for metric := range 400 {
			labels := []string{"__name__", fmt.Sprint("m", metric, "_", pod%5), "instance", fmt.Sprint(pod), "job", "j"}
			points = append(points, point{labels, at.UnixMilli(), 1.0})
		}
		bodies = append(bodies, snappy.Encode(nil, encode(V1, points...)))
	}
	return bodies
}

// countTick returns what the nodes get in one tick, while each gateway has 200 requests a second.
func countTick(t *testing.T, gateways, nodes int) (frames, entries float64) {
	bubble.Test(t, func(t *testing.T) {
		const warmUp, ticks = 3500 * time.Millisecond, 4
		c := routetest.New(nodes).UseKeys()
		c.Discard = true
		c.Before = func(context.Context, string) error { time.Sleep(5 * time.Millisecond); return nil }
		var senders sync.WaitGroup
		end := time.Now().Add(warmUp + ticks*cluster.WriteTick)
		bodies := wideBodies(end)
		for g := range uint64(gateways) {
			gateway, r := New(c.Writer(t, route.Config{})), rand.New(rand.NewPCG(g, 1))
			senders.Go(func() {
				for n := 0; time.Now().Before(end); n++ {
					senders.Go(func() {
						_, err := gateway.Write(t.Context(), V1, bytes.NewReader(bodies[n%len(bodies)]))
						assert.NoError(t, err)
					})
					time.Sleep(time.Duration(r.ExpFloat64() * float64(5*time.Millisecond)))
				}
			})
		}
		time.Sleep(warmUp)
		before := c.Counts()
		time.Sleep(time.Until(end))
		after := c.Counts()
		senders.Wait()
		c.Wait()
		require.Equal(t, before.Lookups, after.Lookups)
		frames = float64(after.Frames-before.Frames) / ticks
		entries = float64(after.Entries-before.Entries) / ticks
	})
	return frames, entries
}

func TestATickHasAFrameForEachGatewayAndPrimaryAndAnEntryForEachGatewayAndShard(t *testing.T) {
	const shards = 1024
	for _, size := range []struct{ gateways, nodes int }{{2, 20}, {2, 90}, {4, 90}} {
		frames, entries := countTick(t, size.gateways, size.nodes)
		require.InEpsilon(t, size.gateways*size.nodes, frames, 0.05)
		require.InEpsilon(t, size.gateways*shards, entries, 0.05)
	}
}
