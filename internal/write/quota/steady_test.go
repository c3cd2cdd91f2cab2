package quota

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store"
)

func TestAMetricThatKeepsGrowingNeverPassesForSteady(t *testing.T) {
	const step = limit / 25
	bad := of("bad", "x")
	for name, disguise := range map[string]func(n *node, scrape int){
		"a pod has ended": func(n *node, scrape int) {
			if scrape == 1 {
				n.scrape(bad, -2*step, 0)
				n.end(bad, -2*step, 0)
			}
		},
		"new series come with two samples": func(n *node, _ int) {
			for key, v := range n.live {
				v.Oldest = 0
				n.live[key] = v
			}
		},
		"a count falls between the old series and the new": func(n *node, scrape int) { n.scrape(bad, 0, (scrape-1)*step) },
	} {
		n := newNode()
		for scrape := 1; scrape < 60; scrape++ {
			disguise(n, scrape)
			n.scrape(bad, 0, scrape*step)
		}
		counted, _ := n.ledger.Size()
		require.LessOrEqual(t, counted, int64(limit+limit/16), name)
	}
}

func TestAMetricThatHasStoppedGrowingBecomesSteady(t *testing.T) {
	n, web := newNode(), of("web", "x")
	for size := 100; size <= 1200; size += 100 {
		n.scrape(web, 0, size)
	}
	for range 30 {
		n.scrape(web, 0, 1200)
	}
	require.Zero(t, n.scrape(web, 0, 2400))
}

// fullNode has a steady metric, and one that has filled the rest and is held back.
func fullNode() (n *node, web, bad source) {
	n, web, bad = newNode(), of("web", "x"), of("bad", "y")
	for range 3 {
		n.scrape(web, 0, limit/4)
	}
	for size := 50; size <= limit; size += 50 {
		n.scrape(bad, 0, size)
	}
	n.now = n.now.Add(2 * time.Minute)
	n.scrape(web, 0, limit/4)
	n.scrape(bad, 0, limit)
	return n, web, bad
}

func TestARestartAtTheLimitChangesNoAllowance(t *testing.T) {
	n, web, bad := fullNode()
	refused := n.scrape(bad, 0, limit)
	require.Positive(t, refused)
	for range 3 {
		n.ledger = Restore(limit, n.ledger.Save())
		require.Equal(t, refused, n.scrape(bad, 0, limit))
	}
	require.Zero(t, n.scrape(web, 0, limit/2))
}

func TestANodeThatGetsFullShardsLetsASteadyMetricRollOut(t *testing.T) {
	n, web, bad := fullNode()
	before := len(n.live)
	n.ledger = Restore(limit, []byte("damaged"))
	c := NewCensus(n.now)
	c.shards = 1
	for _, v := range n.live {
		c.Add(store.Vitals{Labels: v.Labels, Oldest: v.Oldest, Newest: v.Newest})
	}
	n.ledger.Update(c)
	n.scrape(bad, 0, 2*limit)
	require.LessOrEqual(t, len(n.live), before+limit/16)
	require.Zero(t, n.scrape(web, 0, limit/2))
}

func TestAMetricThatWasNeverSteadyMayReplaceItsEndedSeries(t *testing.T) {
	n, api, noisy := newNode(), of("api", "x"), of("noisy", "y")
	n.scrape(api, 0, limit/4)
	n.scrape(noisy, 0, limit*11/16)
	require.Positive(t, n.scrape(noisy, 0, limit))
	require.Zero(t, n.scrape(of("newcomer", "z"), 0, limit/16))
	n.end(api, 0, limit/4)
	for from := limit; from < limit+limit/4; from += 20 {
		require.Zero(t, n.scrape(api, from, from+20))
	}
}
