package quota

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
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
		"new series come with two samples": func(n *node, scrape int) {
			n.write(request{src: bad, to: (scrape - 1) * step, times: ago(time.Hour)})
		},
		"a count falls between the old series and the new": func(n *node, scrape int) { n.scrape(bad, 0, (scrape-1)*step) },
	} {
		withNode(t, func(t *testing.T, n *node) {
			for scrape := 1; scrape < 60; scrape++ {
				disguise(n, scrape)
				n.scrape(bad, 0, scrape*step)
			}
			require.LessOrEqual(t, n.counted(), limit+limit/16, name)
		})
	}
}

func TestAMetricThatHasStoppedGrowingBecomesSteady(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		web := of("web", "x")
		for size := 100; size <= 1200; size += 100 {
			n.scrape(web, 0, size)
		}
		for range 30 {
			n.scrape(web, 0, 1200)
		}
		require.Zero(t, n.scrape(web, 0, 2400))
	})
}

// fill gives a node a steady metric, and a runaway that takes the rest and is refused.
func (n *node) fill(web, bad source) {
	for range 3 {
		n.scrape(web, 0, limit/4)
	}
	for size := 50; size <= limit; size += 50 {
		n.scrape(bad, 0, size)
	}
	n.pass(2 * time.Minute)
	n.scrape(web, 0, limit/4)
	n.scrape(bad, 0, limit)
}

func runaways() map[string]source {
	return map[string]source{
		"a label":     of("bad", "y"),
		"metric name": func(i int) labels.Labels { return of("bad", fmt.Sprint("y", i))(0) },
		"job":         func(i int) labels.Labels { return of(fmt.Sprint("bad", i), "y")(0) },
	}
}

func TestARestartAtTheLimitChangesNoAllowance(t *testing.T) {
	for name, bad := range runaways() {
		withNode(t, func(t *testing.T, n *node) {
			web := of("web", "x")
			n.fill(web, bad)
			refused := n.scrape(bad, 0, limit)
			require.Positive(t, refused, name)
			for range 3 {
				n.start(Restore(limit, n.ledger.Save(time.Now())))
				require.Equal(t, refused, n.scrape(bad, 0, limit), name)
			}
			require.Zero(t, n.scrape(web, 0, limit/2), name)
			require.Zero(t, n.scrape(of("newcomer", "z"), 0, limit/16), name)
		})
	}
}

func TestANodeThatGetsFullShardsLetsASteadyMetricRollOut(t *testing.T) {
	for name, bad := range runaways() {
		for _, hearsFirst := range []bool{false, true} {
			withNode(t, func(t *testing.T, n *node) {
				web := of("web", "x")
				n.fill(web, bad)
				before, told, heir := n.live(), n.ledger.Tell(time.Now()), Restore(limit, []byte("damaged"))
				if hearsFirst {
					require.NoError(t, heir.Hear(told, time.Now()))
				}
				n.start(heir)
				require.NoError(t, heir.Hear(told, time.Now()))
				require.Nil(t, heir.Tell(time.Now()), "two nodes would keep a refusal alive for ever")
				n.scrape(bad, 0, 2*limit)
				require.Equal(t, before, n.live(), name)
				require.Zero(t, n.scrape(web, 0, limit/2), name)
			})
		}
	}
}

// Until an upgrade is finalized, nodes do not tell each other what they refuse.
func TestAnHeirThatCannotBeToldHoldsBackTheRunawayThatFillsIt(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		web, bad := of("web", "x"), of("bad", "y")
		n.fill(web, bad)
		before := n.live()
		n.start(Restore(limit, []byte("damaged")))
		n.ledger.SetUntold(true)
		n.scrape(bad, 0, 2*limit)
		require.LessOrEqual(t, n.live(), before+limit/16)
		require.Zero(t, n.scrape(web, 0, limit/2))
	})
}

func TestANodeThatCannotBeToldLetsItsOwnLargeMetricDoubleAfterARestart(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		const size = limit * 6 / 10
		web, bad := of("web", "x"), of("bad", "y")
		for range 3 {
			n.scrape(web, 0, size)
		}
		require.Positive(t, n.scrape(bad, 0, limit))
		n.start(Restore(limit, n.ledger.Save(time.Now())))
		n.ledger.SetUntold(true)
		require.Zero(t, n.scrape(web, 0, 2*size))
	})
}

// The message may be lost, or the heir may have only just joined.
func TestARunawayThatAnHeirHasNotHeardOfStopsNoRollout(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		web, bad := of("web", "x"), of("bad", "y")
		n.fill(web, bad)
		n.start(New(limit))
		require.Positive(t, n.scrape(bad, 0, 2*limit))
		require.Zero(t, n.scrape(web, 0, limit/2))
		require.Zero(t, n.scrape(of("newcomer", "z"), 0, limit/16))
	})
}

func TestANodeThatGetsFullShardsLetsALargeMetricDouble(t *testing.T) {
	const size = limit * 6 / 10
	for _, outage := range []time.Duration{0, 10 * time.Minute} {
		withNode(t, func(t *testing.T, n *node) {
			web := of("web", "x")
			for range 3 {
				n.scrape(web, 0, size)
			}
			for range 3 {
				n.pass(time.Minute)
				n.scrape(web, 0, size)
				n.scrape(of("rest", "y"), 0, limit-size)
			}
			n.pass(outage)
			n.start(New(limit))
			n.scrape(of("rest", "y"), 0, limit-size)
			n.scrape(web, 0, size)
			require.Zero(t, n.scrape(web, 0, 2*size), "after an outage of %v", outage)
		})
	}
}

func TestARefusalIsForgotten(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		n.fill(of("web", "x"), of("bad", "y"))
		n.pass(tellFor + time.Second)
		require.Nil(t, n.ledger.Tell(time.Now()))
		require.NotNil(t, n.ledger.Save(time.Now()))
		require.Empty(t, Restore(2*limit, n.ledger.Save(time.Now())).refusals, "the node has more memory")
		n.pass(distrustFor)
		require.Nil(t, n.ledger.Save(time.Now()))
	})
}

func FuzzRefusals(f *testing.F) {
	l, now := New(limit), time.Now()
	l.refusals[key{3, 5}] = refusal{now, now}
	f.Add(l.Save(now))
	f.Add(l.Tell(now))
	f.Fuzz(func(t *testing.T, data []byte) {
		l := Restore(limit, data)
		before := len(l.refusals)
		if err := l.Hear(data, now); err != nil {
			require.Len(t, l.refusals, before)
		}
		saved := l.Save(now)
		require.Len(t, Restore(limit, saved).refusals, len(l.refusals))
	})
}

func TestAMetricThatWasNeverSteadyMayReplaceItsEndedSeries(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		api, noisy := of("api", "x"), of("noisy", "y")
		n.scrape(api, 0, limit/4)
		n.scrape(noisy, 0, limit*11/16)
		require.Positive(t, n.scrape(noisy, 0, limit))
		require.Zero(t, n.scrape(of("newcomer", "z"), 0, limit/16))
		n.end(api, 0, limit/4)
		for from := limit; from < limit+limit/4; from += 20 {
			require.Zero(t, n.scrape(api, from, from+20))
		}
	})
}
