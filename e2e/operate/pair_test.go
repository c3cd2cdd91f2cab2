package operate

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// withQuery adds a query string to every request.
type withQuery string

func (q withQuery) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.URL.RawQuery = string(q)
	return http.DefaultTransport.RoundTrip(r)
}

func sender(c *rig.Cluster, gateway int, query string) rig.Client {
	s := c.At(c.Gateways[gateway].HTTP)
	s.HTTP = &http.Client{Transport: withQuery(query)}
	return s
}

func TestOneReplicaOfAPairWritesASeriesAtATime(t *testing.T) {
	rig.Parallel(t)
	c, start := rig.Start(t, rig.Options{Gateways: 2}), rig.Now(minute)-hour
	// scrape sends one sample, and reports whether it was stored for good. Only then does it enter the record by itself.
	sample := func(metric string, at int64) promql.Series {
		return promql.Series{Metric: rig.Labels(metric), Floats: []promql.FPoint{{T: start + at*second, F: float64(at)}}}
	}
	scrape := func(s rig.Client, metric string, at int64) bool {
		var r rig.Reply
		rig.Until(t, "a write is answered", func() bool { r = s.TryWrite(sample(metric, at)); return r.Code/100 == 2 })
		return r.Code == http.StatusNoContent
	}
	tentative := func(s rig.Client, metric string, at int64, why ...any) {
		require.False(t, scrape(s, metric, at), why...)
		c.Acked.Add(sample(metric, at))
	}
	a, b := sender(c, 0, "pair=main&replica=a"), sender(c, 1, "pair=main&replica=b")
	for at := int64(0); at <= 60; at += 15 {
		tentative(a, "m", at)
		require.False(t, scrape(b, "m", at+7))
		tentative(b, "n", at+7, "only the standby reaches this target")
		tentative(sender(c, 0, "pair=main&replica=c"), "o", at, "another site has copied the pair's name")
	}
	require.True(t, scrape(a, "m", 75))
	require.False(t, scrape(b, "m", 82))

	// The choice is in the shard's log, so it outlasts the gateways, a node, and a sender that changes its gateway.
	c.Restart(c.Gateways...)
	c.Nodes[0].Kill()
	a, b = sender(c, 1, "pair=main&replica=a"), sender(c, 0, "pair=main&replica=b")
	require.False(t, scrape(b, "m", 37), "a has that time")
	require.True(t, scrape(a, "m", 45), "a resend")

	// a last sent at 75 s. b stands in, and has the series for good after four scrapes.
	for at := int64(97); at < 135; at += 15 {
		tentative(b, "m", at)
	}
	require.Equal(t, 9, checkSamples(c.Client, "m", start, start+10*minute, second))
	require.True(t, scrape(b, "m", 142))
	for at := int64(90); at <= 135; at += 15 {
		require.False(t, scrape(a, "m", at), "a is back, with its backlog")
	}
	for at := int64(150); at <= 225; at += 15 {
		require.False(t, scrape(a, "m", at))
		require.True(t, scrape(b, "m", at+7))
	}
	require.Equal(t, 16, checkSamples(c.Client, "m", start, start+10*minute, second))
	require.Equal(t, 5, checkSamples(c.Client, "n", start, start+5*minute, second))
	require.Equal(t, 5, checkSamples(c.Client, "o", start, start+5*minute, second))

	for _, gateway := range c.Gateways {
		require.NotContains(t, c.At(gateway.HTTP).Get("/metrics").Body, `tidemark_write_rejected_samples_total{`, "standing by is no rejection")
	}
	for _, query := range []string{"pair=p", "replica=a", "pair=&replica=a", "pair=%ff&replica=a", "replica_label=drop"} {
		require.Equal(t, http.StatusBadRequest, sender(c, 0, query).TryWrite(variety(start, start)...).Code)
	}
}

const raceScrapes, raceQueues = 60, 3

// Two replicas send every scrape, each from several queues and through both gateways, while a node dies. Nothing holds
// them together.
func TestRacingReplicasStoreEachScrapeOnce(t *testing.T) {
	t.Parallel()
	t.Run("from opposite ends", func(t *testing.T) {
		race(t, func(replica, n int64) int64 { return []int64{n, raceScrapes - 1 - n}[replica] })
	})
	t.Run("side by side", func(t *testing.T) { race(t, func(_, n int64) int64 { return n }) })
}

// race has a replica send the scrape that next gives in its nth turn.
func race(t *testing.T, next func(replica, n int64) int64) {
	rig.Parallel(t)
	c, start := rig.Start(t, rig.Options{Gateways: 2}), rig.Now(minute)-hour
	var senders sync.WaitGroup
	for i := range 2 * raceQueues {
		replica, queue := int64(i%2), i/2
		s := sender(c, (i%2+queue)%2, fmt.Sprintf("pair=p&replica=%d", replica))
		senders.Go(func() {
			for n := range int64(raceScrapes) {
				at := start + next(replica, n)*10*second + replica
				if i == 0 && n == 5 {
					c.Nodes[0].Kill()
				}
				sample := rig.Series(fmt.Sprintf(`m{queue="%d"}`, queue), at, at, 1, func(int) float64 { return float64(replica) })
				for s.TryWrite(sample).Code == http.StatusServiceUnavailable && t.Context().Err() == nil {
					continue
				}
				if replica == 0 { // the first to scrape, whose samples may have been tentative when they were answered
					c.Acked.Add(sample)
				}
			}
		})
	}
	senders.Wait()
	require.Equal(t, raceScrapes*raceQueues, checkSamples(c.Client, "m", start, start+raceScrapes*10*second, second))
	each := rig.Query{Expr: "count(count_over_time(m[10s]) == 1) + stddev(last_over_time(m[10s]))", Start: start + 9*second, End: start + raceScrapes*10*second, Step: 10 * second}
	require.Equal(t, slices.Repeat([]float64{raceQueues}, raceScrapes), c.Check(each).Values(), "every scrape has all the queues of one replica")
}
