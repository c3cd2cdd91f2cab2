package ruler

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/pulse"
)

// sendLeaders lets another pod have the highest load every 5 s. Each sample comes 6 s late, so a time that is evaluated again gets
// another leader.
func (w *world) sendLeaders() {
	go func() {
		for pods := 1; pulse.Sleep(w.t.Context(), 5*time.Second); pods++ {
			for pod := range pods {
				w.sendLoad(strconv.Itoa(pod), float64(pod), -6*time.Second, -5*time.Second)
			}
		}
	}()
}

// requireOneAtEachTime checks a query at a rule's times, or so many milliseconds after each.
func (g *gateway) requireOneAtEachTime(name, query string, after int64) {
	rule, state := g.rule(name)
	times := rule.Group.Grid.Span(rule.Group.Since+10_000, state.Done, 1000)
	require.Greater(g.t, times.N, 10)
	result, err := g.evaluate("count("+query+") or vector(0)", leaf.Grid{Start: times.First + after, Step: times.Step, N: times.N})
	require.NoError(g.t, err)
	for _, p := range result.(promql.Matrix)[0].Floats {
		require.EqualValues(g.t, 1, p.F, "%s at %s", query, time.UnixMilli(p.T))
	}
}

// atNextWrite runs a function in place of the gateway's next write, and waits for that.
func (g *gateway) atNextWrite(write func([]promql.Series)) {
	done := make(chan struct{})
	g.locked(func() {
		g.nextWrite = func(all []promql.Series) {
			write(all)
			close(done)
		}
	})
	<-done
}

func forLeaderRules(t *testing.T, test func(t *testing.T, g *gateway, metric string)) {
	for metric, kind := range map[string]string{"busiest": "record", "ALERTS": "alert"} {
		t.Run(kind, func(t *testing.T) {
			scenario(t, fmt.Sprintf(`{%s: busiest, expr: "topk(1, load)"}`, kind), func(t *testing.T, g *gateway) {
				g.sendLeaders()
				time.Sleep(time.Minute)
				test(t, g, metric)
			})
		})
	}
}

func TestATimeHasOneResultIfItsOwnerDiesWhileWriting(t *testing.T) {
	for name, part := range map[string]func([]promql.Series) []promql.Series{
		"all is stored":     slices.Clone[[]promql.Series],
		"only a sample":     func(all []promql.Series) []promql.Series { return all[:1] },
		"only the markers":  func(all []promql.Series) []promql.Series { return all[len(all)/2:] },
		"nothing is stored": func([]promql.Series) []promql.Series { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			forLeaderRules(t, func(_ *testing.T, g *gateway, metric string) {
				g.atNextWrite(func(all []promql.Series) {
					_, _ = g.store(part(all)...)
					g.locked(func() { g.cut = true })
				})
				g.kill()
				time.Sleep(2 * time.Second)
				g = g.start("b", 0, nil)
				time.Sleep(2 * time.Minute)
				g.requireOneAtEachTime("busiest", metric, 0)
				g.requireOneAtEachTime("busiest", "last_over_time("+metric+"[10s])", 0)
				require.Empty(g.t, g.state("busiest").Error)
			})
		})
	}
}

func TestATimeHasOneResultIfItsWriteFailsHalfway(t *testing.T) {
	forLeaderRules(t, func(_ *testing.T, g *gateway, metric string) {
		g.atNextWrite(func(all []promql.Series) {
			_, _ = g.store(all[0])
			time.Sleep(6 * time.Second)
		})
		time.Sleep(2 * time.Minute)
		g.requireOneAtEachTime("busiest", metric, 0)
	})
}

func TestATimeHasOneResultIfItsOwnerDiesWhileNothingCanBeSaved(t *testing.T) {
	forLeaderRules(t, func(_ *testing.T, g *gateway, metric string) {
		g.inflict(faults{registersDown: true}, time.Minute)
		g.kill()
		g.heal(10 * time.Second)
		g = g.start("b", 0, nil)
		time.Sleep(3 * time.Minute)
		g.requireOneAtEachTime("busiest", metric, 0)
	})
}

func TestAlertsGoAheadOfTheRulesThatCannotSaveTheirResults(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.load(`groups: [{name: g, interval: 10s, rules: [{record: n, expr: errors}, {alert: Near, expr: n > 1}]},
			{name: h, interval: 10s, rules: [{alert: Far, expr: n > 1}]}]`)
		g.send("errors", 1, 0, 2*time.Minute)
		g.send("errors", 2, 2*time.Minute, time.Hour)
		time.Sleep(time.Minute)
		g.inflict(faults{registersDown: true}, 90*time.Second)
		require.NotEmpty(t, g.notices("Near"))
		require.NotEmpty(t, g.notices("Far"))
	})
}

// dieAfterLargeResult replaces a gateway that has written a large result. pod is that of the result.
func (g *gateway) dieAfterLargeResult() (next *gateway, pod string) {
	g.kill()
	g.resultsAreLarge = true
	g = g.start("a", 0, nil)
	g.atNextWrite(func(all []promql.Series) {
		_, _ = g.store(all...)
		pod = all[0].Metric.Get("pod")
		g.locked(func() { g.cut = true })
	})
	g.kill()
	time.Sleep(10 * time.Second)
	g.stateBytes = 0
	next = g.start("b", 0, nil)
	time.Sleep(3 * time.Minute)
	return next, pod
}

func TestATimeHasOneResultHoweverLargeItIs(t *testing.T) {
	forLeaderRules(t, func(t *testing.T, g *gateway, metric string) {
		g, _ = g.dieAfterLargeResult()
		require.True(t, g.isLive("sum(count_over_time("+metric+"[4m] offset 10s)) == 24"))
		require.Less(t, len(g.ruler.mirror.List(partPrefix)), 20)
	})
}

func TestAlertsThatAreSavedInPartsGoOnAndLeaveNoPart(t *testing.T) {
	scenario(t, `{alert: High, expr: load, for: 1h}`, func(t *testing.T, g *gateway) {
		for pod := range 100 {
			g.sendLoad(strconv.Itoa(pod), 1, 0, time.Second)
		}
		g.kill()
		g.resultsAreLarge = true
		g = g.start("a", 0, nil)
		time.Sleep(time.Minute)
		before := g.state("High").Alerts
		require.Len(t, before, 100)
		require.NotEmpty(t, g.ruler.mirror.List(partPrefix))
		g.kill()
		g = g.start("b", 0, nil)
		time.Sleep(time.Minute)
		require.Equal(t, before, g.state("High").Alerts)
		g.load("groups: []")
		time.Sleep(time.Minute)
		require.Empty(t, g.ruler.mirror.List(partPrefix))
	})
}

func TestSeriesEndThatWereWrittenWithoutBeingSaved(t *testing.T) {
	forLeaderRules(t, func(t *testing.T, g *gateway, metric string) {
		g.stateBytes = 1 // No State of the gateway that dies fits.
		g, pod := g.dieAfterLargeResult()
		require.False(t, g.isLive(fmt.Sprintf("%s{pod=%q}", metric, pod)))
		g.requireOneAtEachTime("busiest", metric, 1)
	})
}

func TestANewRuleEndsTheSeriesThatABackfillHasLeft(t *testing.T) {
	scenario(t, `{record: down, expr: up == 0}`, func(t *testing.T, g *gateway) {
		rule, _ := g.rule("down")
		last := time.Until(time.UnixMilli(rule.Group.Grid.Latest(rule.Group.Since)))
		g.send("down", 1, last, last+1)
		require.True(t, g.isLive("down"))
		time.Sleep(15 * time.Second)
		require.False(t, g.isLive("down"))
	})
}
