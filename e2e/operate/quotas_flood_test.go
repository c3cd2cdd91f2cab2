package operate

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/suite"
)

// A steadySender scrapes 200 series of one metric, and replaces one of them with each scrape.
type steadySender struct {
	tenant  string
	scrapes atomic.Int64
	waits   []time.Duration // for each write that was stored at the first try
}

const steadySeries = 200

// sendInTurn tries the gateways in turn, for as long as a sender would.
func sendInTurn(c *rig.Cluster, tenant string, turn int, series []promql.Series) (reply rig.Reply, tries int) {
	for end := time.Now().Add(rig.Timeout); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		tries++
		reply = c.Of(tenant).At(c.Gateways[(turn+tries)%len(c.Gateways)].HTTP).TryWrite(series...)
		if reply.Code >= http.StatusOK && reply.Code < http.StatusInternalServerError {
			break
		}
	}
	return reply, tries
}

func (s *steadySender) run(ctx context.Context, c *rig.Cluster) {
	for n := 0; pulse.Sleep(ctx, 100*time.Millisecond); n++ {
		scrape := numbered("steady", n+1, steadySeries, 1)
		if n > 0 {
			scrape = append(scrape, numbered("steady", n, 1, math.Float64frombits(value.StaleNaN))...)
		}
		began := time.Now()
		reply, tries := sendInTurn(c, s.tenant, n, scrape)
		assert.Equal(c.T, http.StatusNoContent, reply.Code, reply.Body)
		if tries == 1 {
			s.waits = append(s.waits, time.Since(began))
		}
		s.scrapes.Add(1)
	}
}

func TestAFloodOfSeriesCostsNoOtherMetricASampleWhileMembersRestart(t *testing.T) {
	rig.Parallel(t)
	const quota, perRequest, flooders = 5000, 2000, 4
	requests := suite.Size(60, 500)
	c := rig.Start(t, rig.Options{Gateways: 2})
	setQuota(c.Client, "--default", "--series", fmt.Sprint(quota))

	ctx, stop := context.WithCancel(t.Context())
	var steady sync.WaitGroup
	defer steady.Wait()
	defer stop()
	senders := []*steadySender{{tenant: "shop"}, {tenant: "billing"}}
	for _, s := range senders {
		steady.Go(func() { s.run(ctx, c) })
		rig.Until(t, "the steady series are stored", func() bool { return s.scrapes.Load() > 1 })
	}

	faults := []func(){
		func() { c.Restart(c.Gateways[0]) },
		func() { c.Restart(c.Nodes[0]) },
		func() { c.Restart(c.Gateways[1]) },
	}
	var next atomic.Int64
	for i := range len(faults) + 1 {
		var flood sync.WaitGroup
		for range flooders {
			flood.Go(func() {
				for range requests / flooders / (len(faults) + 1) {
					n := int(next.Add(1))
					reply, _ := sendInTurn(c, "shop", n, numbered("runaway", n*perRequest, perRequest, 1))
					assert.Contains(t, []int{http.StatusNoContent, http.StatusBadRequest}, reply.Code, reply.Body)
				}
			})
		}
		if i > 0 {
			faults[i-1]()
		}
		flood.Wait()
	}
	stop()
	steady.Wait()

	for _, s := range senders {
		stored := c.Of(s.tenant).Ask(rig.Query{Expr: "sum(count_over_time(steady[1h]))", End: rig.Now(1)}).Values()
		require.Equal(t, []float64{float64(s.scrapes.Load() * steadySeries)}, stored, s.tenant)
		slices.Sort(s.waits)
		t.Logf("%s: %d scrapes, of which %d were stored at once: median %v, slowest %v", s.tenant, s.scrapes.Load(), len(s.waits), s.waits[len(s.waits)/2], slices.Max(s.waits))
	}
	held := seriesOf(c.Of("shop"), "runaway")
	t.Logf("%d of %d series of the runaway are stored", held, next.Load()*perRequest)
	require.InDelta(t, 2*quota-steadySeries, held, steadySeries)
}

// A runaway sends new series as fast as it can. Every other request repeats earlier ones, so the stored ones stay live.
type runaway struct {
	requests, refused atomic.Int64
	lastRefusal       atomic.Pointer[string]
}

const runawaySeries = 2000 // in each request

func (r *runaway) run(ctx context.Context, c *rig.Cluster, repeated int) {
	for ctx.Err() == nil {
		n := int(r.requests.Add(1))
		for _, first := range []int{n * runawaySeries, n * runawaySeries % repeated} {
			reply, _ := sendInTurn(c, "shop", n, numbered("runaway", first, runawaySeries, 1))
			assert.Contains(c.T, []int{http.StatusNoContent, http.StatusBadRequest}, reply.Code, reply.Body)
			if reply.Code == http.StatusBadRequest {
				r.lastRefusal.Store(&reply.Body)
				r.refused.Add(1)
			}
		}
	}
}

func (r *runaway) await(t *testing.T, more int) {
	for goal := r.requests.Load() + int64(more); r.requests.Load() < goal; {
		sent := r.requests.Load()
		rig.Until(t, "the runaway sends on", func() bool { return r.requests.Load() > sent })
	}
}

func TestOneCommandEndsAFloodOfSeriesAndItsMemoryComesBack(t *testing.T) {
	rig.Parallel(t)
	const quota, flooders = 10_000, 2
	requests := suite.Size(60_000, 1_000_000) / runawaySeries
	c := rig.Start(t, rig.Options{Gateways: 2})
	shop := c.Of("shop")
	setQuota(c.Client, "--default", "--series", fmt.Sprint(quota))

	ctx, stop := context.WithCancel(t.Context())
	steadyCtx, stopSteady := context.WithCancel(ctx)
	var steady, flooding sync.WaitGroup
	defer flooding.Wait()
	defer steady.Wait()
	defer stop()
	defer stopSteady()
	senders := []*steadySender{{tenant: "shop"}, {tenant: "billing"}}
	for _, s := range senders {
		steady.Go(func() { s.run(steadyCtx, c) })
		rig.Until(t, "the steady series are stored", func() bool { return s.scrapes.Load() > 1 })
	}
	var flood runaway
	for range flooders {
		flooding.Go(func() { flood.run(ctx, c, 2*quota) })
	}
	flood.await(t, requests/3)
	c.Restart(c.Gateways[1], c.Nodes[0])
	flood.await(t, requests-requests/3)
	rig.Until(t, "the runaway is refused", func() bool { return flood.refused.Load() > 0 })
	require.Contains(t, *flood.lastRefusal.Load(), `tidemark drop add --tenant=shop 'runaway{id!=""}'`)

	succeed(shop, "drop", "add", `runaway{id!=""}`, "--yes")
	droppedAt := rig.Now(1)
	flood.await(t, 2*flooders)
	refused := flood.refused.Load()
	c.Restart(c.Gateways[1], c.Nodes[1])
	flood.await(t, 10)
	require.Equal(t, refused, flood.refused.Load(), "each write has got 204 since")
	require.Zero(t, loneValue(shop, fmt.Sprintf("count(timestamp(runaway) > %.3f)", float64(droppedAt)/1000)))
	require.Greater(t, samplesOf(shop, "runaway"), quota, "its stored samples stay")

	stopSteady()
	steady.Wait()
	for _, s := range senders {
		require.EqualValues(t, s.scrapes.Load()*steadySeries, samplesOf(c.Of(s.tenant), "steady"), s.tenant)
	}

	// Series leave memory after three sweeps with no sample. A short retention makes those 5 s apart, and not 5 minutes.
	inMemory := func() float64 { return c.At(c.Nodes[2].HTTP).Metric("tidemark_store_live_series") }
	require.Greater(t, inMemory(), float64(quota))
	succeed(c.Client, "retention", "50s", "--yes", "--now")
	rig.Until(t, "the runaway's series have left memory, though it sends on", func() bool { return inMemory() < runawaySeries })
}
