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

func TestOneReplicaOfAPairWritesAtATime(t *testing.T) {
	rig.Parallel(t)
	c, start := rig.Start(t, rig.Options{Gateways: 2}), rig.Now(minute)-hour
	sender := func(gateway int, query string) rig.Client {
		s := c.At(c.Gateways[gateway].HTTP)
		s.HTTP = &http.Client{Transport: withQuery(query)}
		return s
	}
	// scrape sends one sample, and reports whether it was stored. Only then does it enter the record.
	scrape := func(s rig.Client, metric string, at int64) bool {
		var r rig.Reply
		rig.Until(t, "a write is answered", func() bool {
			r = s.TryWrite(promql.Series{Metric: rig.Labels(metric), Floats: []promql.FPoint{{T: start + at*second, F: float64(at)}}})
			return r.Code/100 == 2
		})
		return r.Code == http.StatusNoContent
	}
	a, b := sender(0, "pair=p&replica=a"), sender(1, "pair=p&replica=b")
	// The standby is answered once the writer has reached its sample's turn, so here it runs one scrape behind.
	require.True(t, scrape(a, "m", 0))
	for at := int64(15); at <= 60; at += 15 {
		require.True(t, scrape(a, "m", at))
		require.False(t, scrape(b, "m", at-8))
	}
	require.False(t, scrape(b, "m", 67))
	require.True(t, scrape(sender(1, "pair=other&replica=b"), "n", 7), "pairs have nothing to do with each other")

	// The turns are in the data, so they outlast the gateways, a node, and a sender that changes its gateway.
	c.Restart(c.Gateways...)
	c.Nodes[0].Kill()
	a, b = sender(1, "pair=p&replica=a"), sender(0, "pair=p&replica=b")
	require.False(t, scrape(b, "m", 37), "b's backlog lies in a's turns")
	require.True(t, scrape(a, "m", 45), "a resend")

	// a last sent at 60 s. b is told to keep its next sample, and no scrape is lost.
	next := promql.Series{Metric: rig.Labels("m"), Floats: []promql.FPoint{{T: start + 82*second, F: 82}}}
	require.Equal(t, http.StatusServiceUnavailable, b.TryWrite(next).Code)
	require.True(t, scrape(b, "m", 82))
	require.True(t, scrape(b, "m", 97))
	require.True(t, scrape(a, "m", 75), "a is back, with its backlog")
	require.False(t, scrape(a, "m", 90))
	for at := int64(105); at <= 180; at += 15 {
		require.True(t, scrape(b, "m", at+7))
		require.False(t, scrape(a, "m", at))
	}
	require.Equal(t, 14, checkSamples(c.Client, "m", start, start+5*minute, second))

	for _, gateway := range c.Gateways {
		require.NotContains(t, c.At(gateway.HTTP).Get("/metrics").Body, `tidemark_write_rejected_samples_total{reason="conflict"}`, "losing a turn is no rejection")
	}

	for _, query := range []string{"pair=p", "replica=a", "pair=&replica=a", "pair=%ff&replica=a"} {
		require.Equal(t, http.StatusBadRequest, sender(0, query).TryWrite(variety(start, start)...).Code)
	}
}

// Both replicas send every turn at once, each from several queues and through both gateways, while a node dies.
func TestRacingReplicasNeverShareATurn(t *testing.T) {
	rig.Parallel(t)
	const turns, queues = 60, 3
	c, start := rig.Start(t, rig.Options{Gateways: 2}), rig.Now(minute)-hour
	var senders sync.WaitGroup
	for i := range 2 * queues {
		replica, queue := i%2, i/2
		s := c.At(c.Gateways[(replica+queue)%2].HTTP)
		s.HTTP = &http.Client{Transport: withQuery(fmt.Sprintf("pair=p&replica=%d", replica))}
		senders.Go(func() {
			// The replicas start from opposite ends, so that both win some.
			for n := range int64(turns) {
				if i == 0 && n == 5 {
					c.Nodes[0].Kill()
				}
				at := start + []int64{n, turns - 1 - n}[replica]*10*second + int64(replica)
				sample := rig.Series(fmt.Sprintf(`m{queue="%d"}`, queue), at, at, 1, func(int) float64 { return float64(replica) })
				for s.TryWrite(sample).Code == http.StatusServiceUnavailable && t.Context().Err() == nil {
					continue
				}
			}
		})
	}
	senders.Wait()
	require.Equal(t, turns*queues, checkSamples(c.Client, "m", start, start+turns*10*second, second))
	each := rig.Query{Expr: "count(count_over_time(m[10s]) == 1) + stddev(last_over_time(m[10s]))", Start: start + 9*second, End: start + turns*10*second, Step: 10 * second}
	require.Equal(t, slices.Repeat([]float64{queues}, turns), c.Check(each).Values(), "every turn has all the queues of one replica")
}
