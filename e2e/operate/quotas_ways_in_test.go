package operate

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

func markersOf(metric string, from, n int) []promql.Series {
	return numbered(metric, from, n, math.Float64frombits(value.StaleNaN))
}

func TestASeriesThatOnlyHadMarkersMeetsTheQuotaAtItsFirstValue(t *testing.T) {
	rig.Parallel(t)
	shop := shopWithQuota(t, "--series", "40")
	requireStored(shop, numbered("steady", 0, 30, 1))
	for range 3 {
		requireStored(shop, markersOf("runaway", 0, 700))
	}
	requireRejected(shop, numbered("runaway", 0, 700, 1), `the metric "runaway"`)
	require.Equal(t, 50, seriesOf(shop, "runaway"))

	// Those that have had a value are never put out, though their last sample is a marker and the gateway has forgotten them.
	requireStored(shop, markersOf("steady", 0, 30))
	requireRejected(shop, numbered("runaway", 0, 700, 1), `the metric "runaway"`)
	requireStored(shop, numbered("steady", 0, 30, 1))
}

func TestEndedSeriesThatComeBackInARequestLeaveItsNewOnesNoRoom(t *testing.T) {
	rig.Parallel(t)
	shop := shopWithQuota(t, "--series", "60")
	requireStored(shop, numbered("steady", 0, 10, 1))
	for size := 150; size <= 450; size += 150 {
		scrape := numbered("runaway", 0, size, 1)
		slices.Reverse(scrape)
		requireRejected(shop, scrape, `the metric "runaway"`)
		require.Equal(t, 110, seriesOf(shop, "runaway"))
		finalReply(shop, markersOf("runaway", 0, size))
		requireStored(shop, numbered("runaway", 5000+size, 1, 1)) // Only a count that has seen the markers lets it in.
		requireStored(shop, markersOf("runaway", 5000+size, 1))
	}
	requireStored(shop, numbered("runaway", 1000, 110, 1)) // a rollback
}

func TestAQuotaCountsASeriesReplicasOnceAndBoundsThem(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 1})
	setQuota(c.Client, "shop", "--series", "10")
	shop := c.Of("shop")
	replicas := func(metric string, from, n int) (streams []promql.Series) {
		now := rig.Now(1)
		for i := from; i < from+n; i++ {
			streams = append(streams, sampleOf(fmt.Sprintf(`%s{__replica__="%d"}`, metric, i), now, 1))
		}
		return streams
	}
	stored := func(metric string) []float64 {
		return shop.Ask(rig.Query{Expr: "count(" + metric + ")", End: rig.Now(1), EveryReplica: true}).Values()
	}
	for from := 0; from < 100; from += 20 {
		requireStored(shop, replicas("g", from, 20))
	}
	reply := finalReply(shop, slices.Concat(replicas("g", 100, 400), replicas("h", 0, 500), replicas("pair", 0, 2)))
	require.Equal(t, http.StatusBadRequest, reply.Code, reply.Body)
	require.Contains(t, reply.Body, "100 replicas")
	require.Equal(t, []float64{100}, stored("g"))
	require.Equal(t, []float64{100}, stored("h"))
	require.Equal(t, []float64{2}, stored("pair"))

	c.Restart(c.Gateways...)
	requireStored(shop, replicas("g", 0, 100))
	requireRejected(shop, replicas("g", 100, 1), "100 replicas")
}
