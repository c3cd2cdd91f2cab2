package operate

import (
	"fmt"
	"net/http"
	"net/url"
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

func TestEveryReplicaIsStoredAndOneIsShown(t *testing.T) {
	rig.Parallel(t)
	c, start := rig.Start(t, rig.Options{Gateways: 2}), rig.Now(minute)-hour
	// scrape sends a sample every 15 s. Each value is its own time in seconds.
	scrape := func(s rig.Client, metric string, from, to int64) (values []float64) {
		for at := from; at <= to; at += 15 {
			sample := promql.Series{Metric: rig.Labels(metric), Floats: []promql.FPoint{{T: start + at*second, F: float64(at)}}}
			var r rig.Reply
			rig.Until(t, "a write is answered", func() bool { r = s.TryWrite(sample); return r.Code/100 == 2 })
			require.Equal(t, http.StatusNoContent, r.Code)
			values = append(values, float64(at))
		}
		return values
	}
	read := func(from rig.Client, selector string) []float64 {
		return from.Ask(rig.Query{Expr: selector + "[11m]", End: start + 10*minute}).Values()
	}
	a, b := sender(c, 0, "pair=main&replica=a"), sender(c, 1, "pair=main&replica=b")
	ofB, ofA := scrape(b, "m", 7, 82), scrape(a, "m", 0, 75)
	require.Equal(t, ofA, read(c.Client, "m"))
	require.Equal(t, scrape(b, "n", 7, 82), read(c.Client, "n"), "only the standby reaches this target")

	c.Restart(c.Gateways...)
	c.Nodes[0].Kill()
	a, b = sender(c, 1, "pair=main&replica=a"), sender(c, 0, "pair=main&replica=b")
	scrape(b, "m", 37, 37)
	scrape(a, "m", 45, 45)
	require.Equal(t, ofA, read(c.Client, "m"), "resends")

	standIns := scrape(b, "m", 97, 142)
	require.Equal(t, slices.Concat(ofA, standIns), read(c.Client, "m"))
	ofA = append(ofA, scrape(a, "m", 90, 135)...)
	require.Equal(t, ofA, read(c.Client, "m"), "a is back, with its backlog")

	everyReplica := sender(c, 0, "dedup=false")
	require.Equal(t, ofA, read(everyReplica, `m{__replica__="main/a"}`))
	require.Equal(t, slices.Concat(ofB, standIns), read(everyReplica, `m{__replica__="main/b"}`))
	require.Contains(t, everyReplica.Get("/api/v1/label/__replica__/values").Body, `["main/a","main/b"]`)
	require.NotContains(t, c.Get("/api/v1/labels").Body, "replica")

	const deletion = "/api/v1/admin/tsdb/delete_series"
	require.Equal(t, http.StatusBadRequest, everyReplica.Post(deletion, nil).Code)
	require.Equal(t, http.StatusBadRequest, everyReplica.Post(deletion, url.Values{"match[]": {`m{__replica__="main/b"}`}}).Code)
	for _, sparesOne := range []string{`n{__replica__!="main/b"}`, `n{__replica__=""}`} {
		require.Equal(t, http.StatusBadRequest, c.Post(deletion, url.Values{"match[]": {sparesOne}}).Code)
	}
	require.Equal(t, http.StatusNoContent, c.Post(deletion, url.Values{"match[]": {`n{__replica__!="main/b",__replica__!=""}`}}).Code)
	require.Equal(t, http.StatusNoContent, c.Post(deletion, url.Values{"match[]": {"m"}}).Code)
	require.Empty(t, read(everyReplica, "m"))
	require.NotEmpty(t, read(everyReplica, "n"))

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
func TestRacingReplicasShowEachScrapeOnce(t *testing.T) {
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
		s.Acked = &rig.Record{}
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
				if replica == 0 { // the preferred one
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
