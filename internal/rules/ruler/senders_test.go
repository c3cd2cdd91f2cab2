package ruler

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
)

const steadyRules = `{record: n, expr: "sum(count_over_time(errors[20s])) / 2"}, {alert: Silent, expr: "absent_over_time(errors[20s])"}`

// loadWithOffset keeps the first seconds of an outage out of a test.
func (g *gateway) loadWithOffset(rules string) { g.load(groupOf("g, query_offset: 10s", rules)) }

// requireNoGap checks that steadyRules are up to date, and have seen every sample.
func (g *gateway) requireNoGap() {
	rule, state := g.rule("n")
	require.WithinDuration(g.t, time.Now(), time.UnixMilli(state.Done), 11*time.Second)
	require.Len(g.t, g.samples("n{}"), rule.Group.Grid.Span(rule.Group.Since, state.Done, 1e6).N)
	require.NoError(g.t, g.dip())
	require.Empty(g.t, g.notices("Silent"))
}

// catchUp ends an outage, and brings its backlog at twice the usual rate.
func (w *world) catchUp(lag time.Duration) {
	for ; lag > 0; lag -= 5 * time.Second {
		w.heal(5 * time.Second)
		w.send("errors", 1, -lag-5*time.Second, -lag+5*time.Second)
	}
	w.send("errors", 1, 0, 10*time.Minute)
	time.Sleep(3 * time.Minute)
}

func TestARestartDoesNotEndAnOutage(t *testing.T) {
	for name, ids := range map[string][]string{"of another gateway": {"b"}, "of the senders' gateway": {"a"}, "of both": {"a", "b"}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, "", func(t *testing.T, g *gateway) {
				g.loadWithOffset(steadyRules)
				g.start("b", 0, nil)
				g.holdUpErrors(25 * time.Second)
				for _, id := range ids {
					go g.gateways[id].kill()
				}
				time.Sleep(5 * time.Second)
				for _, id := range slices.Backward(ids) {
					g = g.start(id, 0, nil)
				}
				time.Sleep(90 * time.Second)
				uptime, _ := g.ruler.savedUptime()
				require.Empty(t, uptime.Outages, "none has ended")
				g.catchUp(2 * time.Minute)
				g.requireNoGap()
			})
		})
	}
}

func TestAShardThatReturnsBrieflyDoesNotEndTheWait(t *testing.T) {
	scenario(t, "", func(_ *testing.T, g *gateway) {
		g.loadWithOffset(steadyRules)
		g.holdUpErrors(27 * time.Second)
		g.heal(3 * time.Second)
		g.inflict(faults{otherShardDown: true}, 90*time.Second)
		g.catchUp(2 * time.Minute)
		g.requireNoGap()
	})
}

func TestRulesWaitForTheSendersOfAMetricThatARuleRecordsToo(t *testing.T) {
	scenario(t, "", func(_ *testing.T, g *gateway) {
		g.loadWithOffset(`{record: errors, expr: old_errors}, ` + steadyRules)
		g.holdUpErrors(2 * time.Minute)
		g.catchUp(2 * time.Minute)
		g.requireNoGap()
	})
}

func TestAGatewayThatIsCutOffFromSomeShardsMakesNoOutage(t *testing.T) {
	scenario(t, countOfBoth, func(t *testing.T, g *gateway) {
		other := g.start("b", 0, nil)
		g.send("errors", 1, -time.Minute, 90*time.Second)
		g.send("load", 1, -time.Minute, time.Hour)
		time.Sleep(time.Minute)
		g.locked(func() { other.blind = true })
		time.Sleep(2 * time.Minute)
		require.Len(t, g.samples("n{}"), 3*6)
	})
}

func TestRulesWaitForASenderWhoseOnlyGatewayIsCutOff(t *testing.T) {
	scenario(t, "", func(_ *testing.T, g *gateway) {
		g.loadWithOffset(steadyRules)
		other := g.start("b", 0, nil)
		g.send("errors", 1, -time.Minute, time.Minute)
		time.Sleep(time.Minute)
		g.locked(func() {
			other.blind = true
			other.holding = true
		})
		time.Sleep(2 * time.Minute)
		g.locked(func() { other.blind = false })
		g.catchUp(2 * time.Minute)
		g.requireNoGap()
	})
}

func TestAStaleMarkerCountsForAWholeOutage(t *testing.T) {
	scenario(t, countOfBoth, func(t *testing.T, g *gateway) {
		g.send("errors", math.Float64frombits(value.StaleNaN), 63*time.Second, 64*time.Second)
		g.holdUpErrors(12 * time.Minute)
		require.Len(t, g.samples("n{}"), 13*6)
	})
}

// sendLoad is send for the load of one pod.
func (w *world) sendLoad(pod string, v float64, from, to time.Duration) {
	w.sendOfPod("load", pod, v, from, to)
}

func (w *world) sendOfPod(metric, pod string, v float64, from, to time.Duration) {
	s := promql.Series{Metric: labels.FromStrings("__name__", metric, "pod", pod)}
	for d := from; d < to; d += 5 * time.Second {
		s.Floats = append(s.Floats, promql.FPoint{T: time.Now().Add(d).UnixMilli(), F: v})
	}
	_, err := w.store(s)
	require.NoError(w.t, err)
}

func TestAnAlertFollowsItsOwnSamplesWhenAnotherSeriesEndsInAnOutage(t *testing.T) {
	for name, last := range map[string]float64{"with a marker": math.Float64frombits(value.StaleNaN), "without": 1} {
		t.Run(name, func(t *testing.T) {
			scenario(t, `{alert: High, expr: load > 80, for: 90s, labels: {severity: page}}`, func(t *testing.T, g *gateway) {
				g.sendLoad("batch", 1, 0, 125*time.Second)
				g.sendLoad("batch", last, 125*time.Second, 126*time.Second)
				g.sendLoad("cured", 99, 0, 140*time.Second)
				g.sendLoad("cured", 1, 140*time.Second, time.Hour)
				g.sendLoad("spiky", 99, 100*time.Second, 140*time.Second)
				g.sendLoad("spiky", 1, 140*time.Second, 220*time.Second)
				g.sendLoad("spiky", 99, 220*time.Second, 240*time.Second)
				g.sendLoad("spiky", 1, 240*time.Second, time.Hour)
				cured := time.Now().Add(140 * time.Second)
				time.Sleep(2 * time.Minute)
				g.inflict(faults{nodesDown: true}, time.Minute)
				g.heal(4 * time.Minute)
				for _, n := range g.notices("High") {
					require.Equal(t, "cured", n.Labels.Get("pod"))
					if n.resolved() {
						require.WithinDuration(t, cured, n.EndsAt, 10*time.Second)
					}
				}
				require.True(t, g.hasResolved("High"))
			})
		})
	}
}

func TestTheNextOwnerWaitsForTheLastSecondsOfABacklog(t *testing.T) {
	scenario(t, `{record: n, expr: "sum(count_over_time(errors[1m])) / 6"}`, func(t *testing.T, g *gateway) {
		g.start("b", 0, nil)
		g.holdUpErrors(time.Minute)
		g.send("errors", 1, -time.Minute, 20*time.Second)
		g.heal(35 * time.Second)
		go g.owner().kill()
		time.Sleep(10 * time.Second)
		g.send("errors", 1, -25*time.Second, 5*time.Minute)
		time.Sleep(2 * time.Minute)
		require.NoError(t, g.dip())
		require.GreaterOrEqual(t, len(g.samples("n{}")), 29)
	})
}

func TestAQueryOffsetCoversTheSecondsBeforeAnOutageIsNoticed(t *testing.T) {
	for _, offset := range []string{"5s", "10s"} {
		t.Run(offset, func(t *testing.T) {
			scenario(t, "", func(t *testing.T, g *gateway) {
				g.load(`groups: [{name: g, interval: 1s, query_offset: ` + offset + `, rules: [{record: n, expr: "sum(count_over_time(errors[10s]))"}]}]`)
				g.send("errors", 1, -time.Minute, time.Minute)
				time.Sleep(62 * time.Second) // A gateway takes that long to suspect a shard.
				g.inflict(faults{otherShardDown: true}, 58*time.Second)
				g.send("errors", 1, -time.Minute, 5*time.Minute)
				g.heal(time.Minute)
				require.NoError(t, g.dip())
				require.Greater(t, len(g.samples("n{}")), 175)
			})
		})
	}
}

func TestAnOutageExcusesNoAlertWhoseSeriesLacksNoSample(t *testing.T) {
	scenario(t, `{alert: Busy, expr: load > 0, for: 80s}`, func(t *testing.T, g *gateway) {
		for i, v := range []float64{0, 0, 0, 0, 1, 1, 0, 1, 0, 0, 0} {
			at := time.Duration(i-4) * 30 * time.Second
			g.sendLoad("a", v, at, at+1)
		}
		time.Sleep(60 * time.Second)
		g.inflict(faults{nodesDown: true}, 15*time.Second)
		g.heal(time.Minute)
		require.NotEmpty(t, g.samples(`ALERTS{alertname="Busy", alertstate="pending", pod="a"}`))
		require.Empty(t, g.notices("Busy"))
	})
}

func TestRulesWaitWhateverFormTheirSelectorHas(t *testing.T) {
	for _, window := range []string{`errors[20s] offset 30s`, `errors[20s] offset 3m`, `errors[20s] offset -5s`, `{__name__=~"err.*"}[20s]`, `{__name__=~"errors|other"}[20s]`} {
		t.Run(window, func(t *testing.T) {
			scenario(t, "", func(_ *testing.T, g *gateway) {
				g.send("errors", 1, -5*time.Minute, -time.Minute)
				g.loadWithOffset(`{record: other, expr: none}, ` + strings.NewReplacer(`errors[20s]`, window, `"`, `'`).Replace(steadyRules))
				g.holdUpErrors(2 * time.Minute)
				g.catchUp(2 * time.Minute)
				g.requireNoGap()
			})
		})
	}
}
