package ruler

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/tenant/drop"
)

// sendClock stores the time of each sample as its value, every 5 s between two distances from now.
func (w *world) sendClock(metric, pod string, from, to time.Duration) {
	s := promql.Series{Metric: labels.FromStrings("__name__", metric, "pod", pod)}
	for d := from; d < to; d += 5 * time.Second {
		at := time.Now().Add(d)
		s.Floats = append(s.Floats, promql.FPoint{T: at.UnixMilli(), F: float64(at.Unix())})
	}
	_, err := w.store(s)
	require.NoError(w.t, err)
}

// ageRules read what no subquery could stand for: a window of days, and a rule that reads itself.
const ageRules = `groups:
- {name: records, interval: 4s, rules: [{record: success, expr: max(last_success)}, {record: seen, expr: max(last_success) or seen}, {record: worst, expr: max(errors)}]}
- {name: alerts, interval: 6s, rules: [
   {alert: ByWindow, expr: "time() - max_over_time(success[3d]) > 50"},
   {alert: BySeen, expr: time() - seen > 50},
   {alert: Brief, expr: "worst == 2 and on () max_over_time(success[3d])"}]}`

func TestAReplayForLateSamplesSendsOnlyTheFiringsThatWereMissed(t *testing.T) {
	atEachLevel(t, "", func(t *testing.T, g *gateway) {
		g.sendClock("last_success", "prompt", -time.Minute, time.Hour)
		g.loadAsWritten(ageRules)
		go g.sendThrough("b").kill()
		time.Sleep(151 * time.Second)
		g.send("errors", 1, -150*time.Second, -100*time.Second)
		g.send("errors", 2, -100*time.Second, -80*time.Second)
		g.send("errors", 1, -80*time.Second, time.Hour)
		time.Sleep(6 * time.Minute)
		require.Equal(t, 1, g.firings("Brief"))
		require.Empty(t, g.notices("ByWindow"))
		require.Empty(t, g.notices("BySeen"))
		require.Nil(t, g.state("Brief").Replay)
	})
}

func TestWhileNothingCanBeStoredAlertsSeeWhatTheRulesWillRecord(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.sendClock("last_success", "a", -time.Minute, 5*time.Minute+30*time.Second)
		g.send("errors", 1, -time.Minute, time.Hour)
		stopsAt := time.Now().Add(5*time.Minute + 25*time.Second)
		g.loadAsWritten(ageRules)
		time.Sleep(time.Minute)
		g.inflict(faults{registersDown: true}, 6*time.Minute)
		require.Less(t, len(g.samples("success{}")), 20)
		require.Positive(t, g.ruler.lastResults.Add(0))
		for _, name := range []string{"ByWindow", "BySeen"} {
			require.Equal(t, 1, g.firings(name), name)
			require.WithinRange(t, g.notices(name)[0].StartsAt, stopsAt.Add(49*time.Second), stopsAt.Add(57*time.Second), name)
		}

		g.heal(13 * time.Minute)
		require.Equal(t, 1, g.firings("BySeen"))
		require.False(t, g.hasResolved("BySeen"))
		require.Less(t, g.ruler.lastResults.Add(0), int64(500), "only the labels of the last results are kept")
	})
}

// By their names, the readers' times lie at every distance from the source's.
func TestEveryReaderWaitsForARecordingRuleThatIsHeldUp(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		file := `groups: [{name: source, interval: 10s, rules: [{record: n, expr: max(errors)}]}`
		for i := range 20 {
			file += fmt.Sprintf(`, {name: r%d, interval: 10s, rules: [{alert: Gone, expr: "absent_over_time(n[10s])", labels: {i: "%[1]d"}}]}`, i)
		}
		g.send("errors", 1, -time.Minute, time.Hour)
		g.loadAsWritten(file + "]")
		time.Sleep(time.Minute)
		settled := time.Now()
		g.inflict(faults{refused: "max(errors)"}, time.Minute)
		g.heal(time.Minute)
		for _, n := range g.notices("Gone") {
			require.True(t, n.StartsAt.Before(settled.Add(-50*time.Second)), n)
		}
		require.WithinDuration(t, time.Now(), time.UnixMilli(g.state("Gone").Done), 27*time.Second)
	})
}

func TestGroupsThatReadEachOtherKeepUp(t *testing.T) {
	t.Parallel()
	for _, interval := range []string{"100ms", "1s", "15s"} {
		bubble.Test(t, func(t *testing.T) {
			g := newWorld(t, "a", "b", "c").gateways["a"]
			g.loadAsWritten(fmt.Sprintf(`groups:
- {name: g, interval: %[1]s, rules: [{record: ping, expr: "(pong or vector(0)) + 1"}]}
- {name: h, interval: %[1]s, query_offset: 0s, rules: [{record: pong, expr: "ping or vector(0)"}]}`, interval))
			time.Sleep(time.Minute)
			for _, name := range []string{"ping", "pong"} {
				rule, state := g.rule(name)
				behind := time.Duration(rule.Group.Grid.Interval+ruleset.DefaultOffset+5000) * time.Millisecond
				require.WithinDuration(t, time.Now(), time.UnixMilli(state.SampledAt), behind, "%s every %s", name, interval)
			}
		})
	}
}

func TestARuleThatWaitsForTheDefaultOffsetIsOnTime(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.send("errors", 2, -time.Minute, 2*time.Minute)
		g.send("errors", 0, 2*time.Minute, time.Hour)
		g.loadAsWritten(`groups:
- {name: source, interval: 20s, rules: [{record: n, expr: max(errors)}]}
- {name: reader, interval: 5s, query_offset: 0s, rules: [{alert: Before, expr: m > 1}, {record: m, expr: n}, {alert: After, expr: m > 1}]}`)
		time.Sleep(10 * time.Second)
		for range 200 {
			time.Sleep(time.Second)
			require.Less(t, g.ruler.lag(), 3.0)
		}
		require.True(t, g.hasResolved("Before"))
		require.True(t, g.hasResolved("After"))
		g.locked(func() {
			for _, q := range g.queries {
				require.True(t, q.Text != "n" || q.Live, "a summary may answer each evaluation")
			}
		})
	})
}

func TestTheAlertsOfANewGroupHaveTheirFirstResultWithinAnInterval(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		const source = `groups: [{name: source, interval: 2s, rules: [{record: n, expr: vector(1)}]}`
		g.loadAsWritten(source + "]")
		time.Sleep(time.Minute)
		g.loadAsWritten(source + `, {name: reader, interval: 3s, rules: [{alert: On, expr: n}, {alert: Gone, expr: absent(n)}]}]`)
		time.Sleep(6 * time.Second)
		require.NotEmpty(t, g.notices("On"))
		require.Empty(t, g.notices("Gone"))
	})
}

func TestARecordingRuleFirstSeesWhatAWrittenOffsetShowsItInPrometheus(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.load(`groups:
- {name: source, interval: 5s, query_offset: 40s, rules: [{record: clock, expr: vector(time())}]}
- {name: reader, interval: 7s, rules: [{record: age, expr: time() - clock}, {alert: Young, expr: age < 40}, {alert: Old, expr: age >= 40, for: 20s}]}`)
		time.Sleep(time.Minute)
		g.kill()
		time.Sleep(3 * time.Second)
		g = g.start("b", 0, nil)
		g.inflict(faults{refused: "time() - clock"}, time.Minute)
		g.heal(time.Minute)
		require.Empty(t, g.notices("Young"))
		require.Equal(t, 1, g.firings("Old"))
		require.False(t, g.hasResolved("Old"))
	})
}

// catchUpWithNoView has an alert make up for a minute, over a metric that a written offset hides and that is too large for a view.
func (g *gateway) catchUpWithNoView(expr string) {
	g.ruler.cfg.Query = func(ctx context.Context, q eval.Query) (parser.Value, error) {
		if q.Visible != nil {
			return nil, fault.Limit("too many samples")
		}
		return g.query(ctx, q)
	}
	g.sendClock("clock", "sender", -time.Minute, time.Hour)
	g.load(`groups:
- {name: source, interval: 5s, query_offset: 40s, rules: [{record: clock, expr: vector(time()), labels: {pod: rule}}]}
- {name: reader, interval: 7s, rules: [{alert: Wrong, expr: '` + expr + `'}]}`)
	time.Sleep(time.Minute)
	g.inflict(faults{refused: "- "}, time.Minute)
	g.heal(time.Minute)
	require.WithinDuration(g.t, time.Now(), time.UnixMilli(g.state("Wrong").Done), 8*time.Second)
	require.Empty(g.t, g.state("Wrong").Error)
}

func TestAWrittenOffsetHidesItsSamplesThoughTheyAreTooManyForAView(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.catchUpWithNoView(`time() - clock{pod="rule"} < 39 or time() - max_over_time(clock{pod="rule"}[2m]) > 46`)
		require.Empty(t, g.notices("Wrong"))
	})
}

func TestKnownASendersSeriesIsCutShortWithARecordedMetricThatIsTooLargeForAView(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.catchUpWithNoView(`time() - max(clock) > 20`)
		var falsePage error
		if g.firings("Wrong") > 0 {
			falsePage = errors.New("it has fired, though the sender's samples were never 20 s old")
		}
		knownbug.Open(t, "large-view-is-approximated", falsePage)
	})
}

func TestAlertsKeepOnlyTheProvisionalSeriesThatTheyRead(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		for i := range 200 {
			g.sendLoad(fmt.Sprint(i), 1, -time.Minute, 70*time.Second)
			g.sendLoad(fmt.Sprint(i), 2, 70*time.Second, 3*time.Minute)
		}
		g.load(groupOf("g", `{alert: Before, expr: 'time() - timestamp(copy{pod="7"}) < 1'}, {record: copy, expr: load}, {alert: High, expr: 'copy{pod="7"} > 1'}`))
		time.Sleep(time.Minute)
		kept := g.ruler.lastResults.Add(0)
		g.inflict(faults{registersDown: true}, time.Minute)
		require.Equal(t, 1, g.firings("High"))
		require.Empty(t, g.notices("Before"), "it sees the previous result of a later rule")
		require.Less(t, g.ruler.lastResults.Add(0)-kept, int64(2000))
	})
}

func TestANewAlertWaitsForASenderWhileItsBacklogGainsGround(t *testing.T) {
	const alerts = `{alert: Few, expr: 'count(last_over_time({__name__=~"errors|load"}[20s])) < 2'}, {alert: Spike, expr: spike}`
	for _, outage := range []time.Duration{40 * time.Second, 200 * time.Second} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			scenario(t, alerts, func(t *testing.T, g *gateway) {
				g.holdUpErrors(outage)
				g.send("spike", 5, 3*time.Minute, time.Hour)
				for lag := outage; lag > 0; lag -= 5 * time.Second {
					g.heal(10 * time.Second)
					g.send("errors", 1, -lag-10*time.Second, -lag+5*time.Second)
				}
				g.send("errors", 1, 0, time.Hour)
				time.Sleep(4 * time.Minute)
				require.Empty(t, g.notices("Few"))
				require.WithinDuration(t, g.notices("Spike")[0].StartsAt, g.notices("Spike")[0].at, 3*time.Second)
			})
		})
	}
}

func TestAPendingAlertOnAYoungSeriesWaitsForAHole(t *testing.T) {
	for name, c := range map[string]struct {
		inHole      float64
		hasOldPeers bool
		firings     int
	}{"a lull": {}, "a lull beside older series": {hasOldPeers: true}, "no lull": {inHole: 1, firings: 1}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, `{alert: High, expr: load > 0, for: 70s}`, func(t *testing.T, g *gateway) {
				const s = time.Second
				if c.hasOldPeers {
					g.sendLoad("old", 0, -2*time.Minute, time.Hour)
				}
				g.sendLoad("young", 1, 50*s, 60*s)
				g = g.restartWhilePending("b")
				g.sendLoad("young", 1, -45*s, -20*s)
				g.sendLoad("young", 1, -10*s, 40*s)
				g.sendLoad("young", 0, 40*s, time.Hour)
				time.Sleep(35 * s)
				require.Empty(t, g.notices("High"))
				g.sendLoad("young", c.inHole, -55*s, -45*s)
				time.Sleep(3 * time.Minute)
				require.Equal(t, c.firings, g.firings("High"))
			})
		})
	}
}

func TestAPendingAlertStaysPendingIfItsLookBackFails(t *testing.T) {
	scenario(t, `{alert: High, expr: load > 0, for: 80s}`, func(t *testing.T, g *gateway) {
		const s = time.Second
		g.sendLoad("held", 0, -time.Minute, time.Minute) // It keeps the replay from finding the lull.
		g.sendLoad("lulling", 1, 35*s, time.Minute)
		g = g.restartWhilePending("b")
		g.sendLoad("lulling", 0, -45*s, -25*s)
		g.sendLoad("lulling", 1, -25*s, 35*s)
		g.sendLoad("lulling", 0, 35*s, time.Hour)
		time.Sleep(5 * s)
		g.inflict(faults{refusedRange: "load > 0"}, 25*s)
		require.Len(t, g.state("High").Alerts, 1)
		g.heal(3 * time.Minute)
		require.Empty(t, g.notices("High"))
	})
}

func TestARuleWaitsForNoSeriesThatADropRuleMatches(t *testing.T) {
	for _, selector := range []string{`load{pod=~"noisy.*"}`, `{pod=~"noisy.*"}`} {
		t.Run(selector, func(t *testing.T) {
			scenario(t, `{record: n, expr: "sum(count_over_time(load[20s]))"}, {alert: High, expr: sum(load) > 50}`, func(t *testing.T, g *gateway) {
				rule, err := drop.Parse(selector)
				require.NoError(t, err)
				g.locked(func() { g.drops = drop.NewRules([]*drop.Rule{rule}) })
				g.sendLoad("live", 1, -time.Minute, 4*time.Minute)
				g.sendLoad("live", 100, 4*time.Minute, time.Hour)
				for i := range 3 {
					g.sendLoad(fmt.Sprint("noisy-", i), 1, -time.Minute, 0)
				}
				for _, length := range []time.Duration{100 * time.Second, 50 * time.Second} {
					time.Sleep(20 * time.Second)
					g.inflict(faults{nodesDown: true}, length)
					g.heal(length/2 + 5*time.Second)
					require.WithinDuration(t, time.Now(), time.UnixMilli(g.state("n").Done), 16*time.Second) // an interval and a scrape
				}
				require.Equal(t, 1, g.firings("High"))
			})
		})
	}
}

func TestTheCalmBetweenTwoOutagesProlongsNoWait(t *testing.T) {
	scenario(t, `{record: n, expr: "sum(count_over_time(load[20s]))"}`, func(t *testing.T, g *gateway) {
		g.sendLoad("live", 1, -time.Minute, time.Hour)
		for _, pod := range []string{"ended-1", "ended-2"} {
			g.sendLoad(pod, 1, -time.Minute, 0)
		}
		time.Sleep(time.Minute)
		g.inflict(faults{nodesDown: true}, time.Minute)
		g.heal(100 * time.Second)
		g.inflict(faults{nodesDown: true}, 10*time.Second)
		g.heal(2*70*time.Second + 20*time.Second)
		require.WithinDuration(t, time.Now(), time.UnixMilli(g.state("n").Done), 11*time.Second)
	})
}

func TestARecordingOfALongerOffsetComesToEqualItsExpression(t *testing.T) {
	for _, offset := range []string{"8s", "15s", "22s", "70s"} {
		t.Run(offset, func(t *testing.T) {
			scenario(t, "", func(t *testing.T, g *gateway) {
				g.loadAsWritten(`groups:
- {name: source, interval: 10s, query_offset: ` + offset + `, rules: [{record: first, expr: vector(time())}]}
- {name: reader, interval: 7s, rules: [{record: age, expr: time() - first}]}`)
				time.Sleep(2 * time.Minute)
				g.inflict(faults{refused: "time() - first"}, 90*time.Second)
				g.heal(4 * time.Minute)
				ages := g.samples("age{}")
				require.Greater(t, len(ages), 55)
				for _, p := range ages[:45] {
					require.Less(t, p.F, 10.0, "the source has a sample every 10 s")
				}
				if offset == "8s" || offset == "15s" {
					g.locked(func() { require.Empty(t, g.revisions, "all is due when the rule runs") })
				}
			})
		})
	}
}

// By their names, some readers' times lie just after the source's.
func TestAlertsInALoopWithARuleThatCountsAlertsMissNoneOfItsSamples(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		file := `groups: [{name: source, interval: 30s, rules: [{record: n, expr: count(ALERTS) or vector(0)}]}`
		for i := range 12 {
			file += fmt.Sprintf(`, {name: r%d, interval: 3s, rules: [{alert: On, expr: "last_over_time(n[30s])", labels: {i: "%[1]d"}}]}`, i)
		}
		g.loadAsWritten(file + "]")
		time.Sleep(2 * time.Minute)
		require.Equal(t, 12, g.firings("On"), "each has fired once")
		require.False(t, g.hasResolved("On"))
		require.WithinDuration(t, time.Now(), time.UnixMilli(g.state("On").Done), 22*time.Second)
	})
}
