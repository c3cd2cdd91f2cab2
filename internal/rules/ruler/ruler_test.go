package ruler

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/wire"
)

// scenario runs a test on one gateway, which has one group of some rules.
func scenario(t *testing.T, rules string, test func(t *testing.T, g *gateway)) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		g := newWorld(t).start("a", 0, nil)
		g.load(groupOf("g", rules))
		test(t, g)
	})
}

func groupOf(name, rules string) string {
	return "groups: [{name: " + name + ", interval: 10s, rules: [" + rules + "]}]"
}

// send stores a sample every 5 s, between two distances from now.
func (w *world) send(metric string, v float64, from, to time.Duration) {
	s := promql.Series{Metric: labels.FromStrings("__name__", metric, "owner", "docks")}
	for d := from; d < to; d += 5 * time.Second {
		s.Floats = append(s.Floats, promql.FPoint{T: time.Now().Add(d).UnixMilli(), F: v})
	}
	_, err := w.store(s)
	require.NoError(w.t, err)
}

// owner returns the gateway that has last evaluated the group.
func (g *gateway) owner() *gateway {
	groups, err := g.ruler.Status(g.alive, "")
	require.NoError(g.t, err)
	return g.gateways[groups[0].State.Gateway]
}

func (w *world) hasResolved(alert string) bool {
	return slices.ContainsFunc(w.notices(alert), sentAlert.resolved)
}

func (w *world) isLive(selector string) bool {
	result, err := w.evaluate(selector, leaf.Grid{Start: time.Now().UnixMilli(), N: 1})
	require.NoError(w.t, err)
	return len(result.(promql.Vector)) > 0
}

func TestARefusedQueryIsNotAnEmptyResult(t *testing.T) {
	const rules = `{record: total, expr: sum(errors)}, {alert: Direct, expr: errors > 1}, {alert: Chained, expr: total > 1}, {record: other, expr: vector(1)}`
	scenario(t, rules, func(t *testing.T, g *gateway) {
		g.send("errors", 2, 0, 20*time.Minute)
		time.Sleep(time.Minute)
		g.inflict(faults{refused: "errors"}, 10*time.Minute)
		for name, why := range map[string]string{"Direct": "no node answers", "Chained": `waiting for rule "total"`} {
			require.Contains(t, g.state(name).Error, why)
			require.Len(t, g.state(name).Alerts, 1)
			require.False(t, g.hasResolved(name))
			require.GreaterOrEqual(t, len(g.notices(name)), 20)
		}
		require.Len(t, g.samples("other{}"), 66)
		require.Greater(t, g.ruler.lag(), 500.0)

		g.heal(10 * time.Second)
		require.Empty(t, g.state("Chained").Error)
		require.Len(t, g.samples("total{}"), 67)
	})
}

func TestAFailedQueryKeepsItsAlerts(t *testing.T) {
	scenario(t, `{alert: High, expr: "errors * on (owner) {__name__=~'weight.*'}"}`, func(t *testing.T, g *gateway) {
		g.send("errors", 2, 0, 3*time.Minute)
		g.send("weight", 1, 0, 3*time.Minute)
		g.send("weight2", 1, time.Minute, 3*time.Minute)
		time.Sleep(2 * time.Minute)
		require.Contains(t, g.state("High").Error, "duplicate series")
		require.Len(t, g.state("High").Alerts, 1)
		require.False(t, g.hasResolved("High"))
		require.EqualValues(t, 6, testutil.ToFloat64(g.ruler.metrics.failures))
	})
}

func TestRulesWaitForTheBacklogOfAnOutage(t *testing.T) {
	for name, outage := range map[string]func(*gateway){
		"of the nodes": func(g *gateway) { g.inflict(faults{nodesDown: true}, 2*time.Minute) },
		"of the gateway": func(g *gateway) {
			g.kill()
			time.Sleep(2 * time.Minute)
			g.start("a", 0, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, `{record: n, expr: "count_over_time(errors[20s])"}, {alert: High, expr: n == 4}`, func(t *testing.T, g *gateway) {
				g.send("errors", 1, -time.Minute, time.Minute)
				time.Sleep(time.Minute)
				outage(g)
				g.heal(30 * time.Second)
				g.send("errors", 1, -150*time.Second, 2*time.Minute)
				time.Sleep(90 * time.Second)
				recorded := g.samples(`n{owner="docks"}`)
				require.Len(t, recorded, 30)
				for _, p := range recorded {
					require.EqualValues(t, 4, p.F)
				}
				require.False(t, g.hasResolved("High"))
			})
		})
	}
}

func TestSamplesThatAnOutageHasCostResolveNothing(t *testing.T) {
	scenario(t, `{alert: High, expr: "sum_over_time(errors[1m]) > 10"}`, func(t *testing.T, g *gateway) {
		g.send("errors", 1, -time.Minute, time.Minute)
		time.Sleep(time.Minute)
		activeAt := g.state("High").Alerts[0].ActiveAt
		g.inflict(faults{nodesDown: true}, 3*time.Minute)
		g.send("errors", 1, 0, 3*time.Minute)
		g.heal(3 * time.Minute)
		require.Equal(t, activeAt, g.state("High").Alerts[0].ActiveAt)
		require.False(t, g.hasResolved("High"))

		g.send("errors", 0, 0, time.Minute)
		time.Sleep(30 * time.Second)
		require.True(t, g.hasResolved("High"), "complete samples do, even in the outage's shadow")
	})
}

func TestAlertsFireWhileNothingCanBeSaved(t *testing.T) {
	for name, f := range map[string]faults{"full disks": {disksFull: true}, "the shard of the registers is down": {registersDown: true}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, `{alert: High, expr: errors > 1}`, func(t *testing.T, g *gateway) {
				time.Sleep(time.Minute)
				g.send("errors", 2, time.Minute, 2*time.Minute)
				g.send("errors", 0, 2*time.Minute, 10*time.Minute)
				g.inflict(f, 80*time.Second)
				require.Len(t, g.state("High").Alerts, 1)
				require.NotEmpty(t, g.notices("High"))
				time.Sleep(time.Minute)
				require.True(t, g.hasResolved("High"))
				g.heal(2 * time.Minute)
				require.Len(t, g.samples(`ALERTS{alertname="High", alertstate="firing", owner="docks"}`), 6)
			})
		})
	}
}

func TestAnAlertThatCameAndWentDuringAnOutageIsAnnounced(t *testing.T) {
	scenario(t, `{alert: High, expr: errors > 1}`, func(t *testing.T, g *gateway) {
		g.send("errors", 2, time.Minute, 90*time.Second)
		g.send("errors", 0, 90*time.Second, 10*time.Minute)
		time.Sleep(30 * time.Second)
		g.inflict(faults{nodesDown: true}, 2*time.Minute)
		g.heal(2 * time.Minute)
		notices := g.notices("High")
		ended := notices[slices.IndexFunc(notices, sentAlert.resolved)]
		require.InDelta(t, 30, ended.at.Sub(notices[0].at).Seconds(), 1.5)
	})
}

func TestAnAlertmanagerThatWasDownHearsAtOnce(t *testing.T) {
	scenario(t, `{alert: Watchdog, expr: vector(1)}, {alert: High, expr: errors > 1}`, func(t *testing.T, g *gateway) {
		g.send("errors", 2, 0, time.Minute)
		g.inflict(faults{alertmanagerDown: true}, 15*time.Second)
		g.heal(1100 * time.Millisecond)
		for name, held := range map[string]time.Duration{"Watchdog": brieflyValidFor, "High": validFor} {
			require.Len(t, g.notices(name), 1)
			require.WithinDuration(t, time.Now().Add(held), g.notices(name)[0].EndsAt, 2*time.Second)
		}
	})
}

func TestAnotherGatewayGoesOnWithinTwoIntervals(t *testing.T) {
	scenario(t, `{record: one, expr: vector(1)}`, func(t *testing.T, g *gateway) {
		g.start("b", 0, nil)
		time.Sleep(time.Minute)
		owner := g.owner()
		g.locked(func() { owner.cut = true })
		time.Sleep(20 * time.Second)
		require.Len(t, g.samples("one{}"), 8)
		_, err := owner.ruler.Status(t.Context(), "")
		require.ErrorIs(t, err, errDown)
	})
}

func TestASlowRuleCountsWhatItMisses(t *testing.T) {
	scenario(t, `{record: slow, expr: vector(1)}, {record: quick, expr: vector(2)}`, func(t *testing.T, g *gateway) {
		g.inflict(faults{slow: "vector(1)"}, 30*time.Minute)
		g.heal(2 * time.Minute)
		missed := testutil.ToFloat64(g.ruler.metrics.missed)
		require.Positive(t, missed)
		require.Len(t, g.samples("slow{}"), 192-int(missed))
		require.Len(t, g.samples("quick{}"), 192)
	})
}

func TestEditsKeepStateAndRemovalsEndIt(t *testing.T) {
	const kept = `{record: kept, expr: errors}, {alert: Kept, expr: errors > 1, labels: {team: "{{ $labels.owner }}"}}`
	scenario(t, kept+`, {record: gone, expr: errors}, {alert: Gone, expr: errors}`, func(t *testing.T, g *gateway) {
		g.send("errors", 2, 0, 10*time.Minute)
		time.Sleep(time.Minute)
		before := g.state("Kept").Alerts
		g.load(groupOf("g", `{record: new, expr: errors}, `+kept))
		time.Sleep(30 * time.Second)
		require.Equal(t, before, g.state("Kept").Alerts)
		require.True(t, g.hasResolved("Gone"))
		require.False(t, g.isLive(`gone or {alertname="Gone"}`))

		g.load(groupOf("renamed", kept))
		for range 60 {
			time.Sleep(time.Second)
			require.True(t, g.isLive("kept"))
		}
		require.False(t, g.hasResolved("Kept"))

		g.load("groups: []")
		time.Sleep(30 * time.Second)
		require.True(t, g.hasResolved("Kept"))
		require.False(t, g.isLive(`kept or ALERTS`))
		time.Sleep(resolvedFor)
		require.Empty(t, g.ruler.mirror.List(statePrefix))
	})
}

func TestRulesComeBackFromAGatewaysDisk(t *testing.T) {
	scenario(t, `{alert: Waiting, expr: vector(1), for: 1h}`, func(t *testing.T, g *gateway) {
		time.Sleep(time.Minute)
		before := g.state("Waiting").Alerts
		disk, _ := g.ruler.Mirror().Save(0)
		g.kill()
		g.locked(func() { g.registers = register.Table{} })
		g.start("a", 0, disk)
		time.Sleep(time.Minute)
		require.Equal(t, before, g.start("b", 0, nil).state("Waiting").Alerts)
	})
}

func TestAnOldDiskBringsNothingBack(t *testing.T) {
	scenario(t, `{alert: Old, expr: vector(1)}`, func(t *testing.T, g *gateway) {
		time.Sleep(time.Minute)
		disk, _ := g.ruler.Mirror().Save(0)
		g.load("groups: []")
		time.Sleep(resolvedFor + time.Minute)
		g.kill()
		sent := len(g.notices("Old"))

		g.inflict(faults{registersDown: true}, 0)
		g = g.start("a", 0, disk)
		time.Sleep(time.Minute)
		_, err := g.ruler.Status(t.Context(), "")
		require.Error(t, err)
		g.heal(time.Minute)
		groups, err := g.ruler.Status(t.Context(), "")
		require.NoError(t, err)
		require.Empty(t, groups)
		require.Len(t, g.notices("Old"), sent)
	})
}

func TestMakingUpGivesWhatKeepingUpWould(t *testing.T) {
	const rules = `{record: sent, expr: "last_over_time(errors[5s])"}, {record: ended, expr: "last_over_time(brief[5s])"},
		{record: pinned, expr: "timestamp(errors @ end()) < time() + 1"}, {record: ranged, expr: "count_over_time(errors[range()+5s]) == 1"},
		 {record: clash, expr: '{__name__=~"errors|twin"}'}`
	scenario(t, rules, func(t *testing.T, g *gateway) {
		g.send("errors", 1, 0, 20*time.Minute)
		g.send("brief", 1, 0, time.Minute)
		g.send("twin", 1, 2*time.Minute, 2*time.Minute+time.Second)
		time.Sleep(time.Minute)
		g.kill()
		time.Sleep(3 * time.Minute)
		g.start("b", 0, nil)
		time.Sleep(100 * time.Second)
		require.Len(t, g.samples(`sent{owner="docks"}`), 34)
		require.Len(t, g.samples(`pinned{owner="docks"}`), 34)
		require.Len(t, g.samples(`ranged{owner="docks"}`), 34)
		require.Len(t, g.samples(`clash{owner="docks"}`), 12, "only the times at which two series collide fail")
		require.False(t, g.isLive("ended"), "the next owner marks a series stale that it has never seen")
	})
}

func TestAGatewayThatLacksSomeShardsLeavesItsGroupsToOthers(t *testing.T) {
	scenario(t, `{record: one, expr: vector(1)}`, func(t *testing.T, g *gateway) {
		g.start("b", 0, nil)
		time.Sleep(time.Minute)
		owner := g.owner()
		g.locked(func() { owner.blind = true })
		time.Sleep(30 * time.Second)
		require.Len(t, g.samples("one{}"), 9)
		g.locked(func() { owner.blind = false })
		time.Sleep(20 * time.Second)
		require.Same(t, owner, g.owner())
	})
}

func TestALargeRuleHasASmallStateAndStillEndsItsSeries(t *testing.T) {
	scenario(t, `{record: copy, expr: "last_over_time(many[1m])"}`, func(t *testing.T, g *gateway) {
		now := time.Now().UnixMilli()
		for i := range maxListed + 2 {
			points := []promql.FPoint{{T: now}, {T: now + 60_000}, {T: now + 120_000}}
			if i == 0 {
				points = points[:1]
			}
			_, err := g.store(promql.Series{Metric: labels.FromStrings("__name__", "many", "i", strconv.Itoa(i)), Floats: points})
			require.NoError(t, err)
		}
		time.Sleep(time.Minute)
		require.Less(t, len(g.ruler.mirror.List(statePrefix)[0].Value), 1000)
		g.kill()
		g = g.start("b", 0, nil)
		time.Sleep(20 * time.Second)
		require.True(t, g.isLive(`count(copy) == 1001`))
		g.load("groups: []")
		time.Sleep(30 * time.Second)
		require.False(t, g.isLive("copy"))
	})
}

func TestAGatewayThatReachesNoAlertmanagerLeavesItsGroupsToOthers(t *testing.T) {
	scenario(t, `{alert: High, expr: errors > 1}`, func(t *testing.T, g *gateway) {
		g.start("b", 0, nil)
		time.Sleep(time.Minute)
		owner := g.owner()
		g.locked(func() { owner.mute = true })
		g.send("errors", 2, 0, time.Minute)
		time.Sleep(20 * time.Second)
		require.NotEmpty(t, g.notices("High"))
		g.locked(func() { owner.mute = false })
		time.Sleep(20 * time.Second)
		require.Same(t, owner, g.owner())
	})
}

func TestAResolutionOutlastsTheAlertInAnAlertmanagerThatMissedIt(t *testing.T) {
	scenario(t, `{alert: High, expr: errors > 1}`, func(t *testing.T, g *gateway) {
		g.send("errors", 2, 0, time.Second)
		time.Sleep(time.Minute)
		g.inflict(faults{alertmanagerDown: true}, validFor)
		g.heal(5 * time.Second)
		require.True(t, g.hasResolved("High"))
	})
}

func TestAlertsThatALimitClearsLapseAsInPrometheus(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.load(groupOf("g, limit: 1", `{alert: High, expr: 'errors or label_replace(more, "owner", "x", "", "")'}`))
		g.send("errors", 1, 0, 10*time.Minute)
		g.send("more", 1, time.Minute, 10*time.Minute)
		time.Sleep(4 * time.Minute)
		require.Empty(t, g.state("High").Alerts)
		require.True(t, g.isLive("ALERTS"), "a failed evaluation writes no stale marker")
		require.False(t, g.isLive("last_over_time(ALERTS[3m])"))
		require.False(t, g.hasResolved("High"))
		time.Sleep(2 * time.Minute)
		require.False(t, g.isLive("ALERTS"))
		require.True(t, g.hasResolved("High"))
	})
}

func TestOfTwoRulesThatWriteOneSeriesTheFirstWins(t *testing.T) {
	const rules = `{record: x, expr: vector(1)}, {record: x, expr: vector(2)}, {record: y, expr: x}, {record: y, expr: vector(2)}`
	scenario(t, rules, func(t *testing.T, g *gateway) {
		time.Sleep(5 * time.Minute)
		require.True(t, g.isLive("sum_over_time(x[5m]) == 30 and sum_over_time(y[5m]) == 30"))
	})
}

func TestANewQueryOffsetNeitherRepeatsNorSkipsSamples(t *testing.T) {
	const rules = `{record: one, expr: vector(1)}`
	scenario(t, rules, func(t *testing.T, g *gateway) {
		time.Sleep(5 * time.Minute)
		g.load(groupOf("g, query_offset: 125s", rules))
		time.Sleep(5 * time.Minute)
		g.load(groupOf("g", rules))
		time.Sleep(5 * time.Minute)
		samples := g.samples("one{}")
		require.InDelta(t, 90, len(samples), 1)
		for i := range samples[1:] {
			require.LessOrEqual(t, samples[i+1].T-samples[i].T, int64(10_000))
		}
	})
}

func TestAShorterIntervalBeginsAtItsEdit(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.load("groups: [{name: g, interval: 10m, rules: [{alert: High, expr: errors > 5}]}]")
		rule, _ := g.rule("High")
		time.Sleep(time.Until(time.UnixMilli(rule.Group.Grid.After(rule.Group.Since))))
		g.send("errors", 2, time.Minute, 2*time.Minute)
		g.send("errors", 0, 2*time.Minute, 10*time.Minute)
		time.Sleep(8 * time.Minute)
		g.load(groupOf("g", "{alert: High, expr: errors > 1}"))
		time.Sleep(time.Minute)
		require.Empty(t, g.notices("High"))
	})
}

func TestWhatALaterReleaseRequiresIsNeverOverwritten(t *testing.T) {
	scenario(t, `{alert: Always, expr: vector(1)}`, func(t *testing.T, g *gateway) {
		time.Sleep(time.Minute)
		put := func(prefix string, value any) register.Version {
			reg := g.ruler.mirror.List(prefix)[0]
			version, err := g.ruler.mirror.Put(t.Context(), reg.Key, reg.Version, encode(value), time.Now())
			require.NoError(t, err)
			return version
		}
		later := map[string]any{"name": "g", "later!": true}
		version := put(statePrefix, later)
		time.Sleep(time.Minute)
		require.Equal(t, version, g.ruler.mirror.List(statePrefix)[0].Version)
		require.Greater(t, g.ruler.lag(), 10.0)
		require.False(t, g.hasResolved("Always"))

		put(namespacePrefix, []any{later})
		keep := func(groups []ruleset.GroupSpec) ([]ruleset.GroupSpec, error) { return groups, nil }
		require.ErrorIs(t, g.ruler.Edit(t.Context(), ruleset.Namespace{Name: "test"}, keep), wire.ErrVersion)
	})
}

func TestEachRuleShowsWhyItsOwnSamplesWereRejected(t *testing.T) {
	const rules = `{record: x, expr: vector(1)}, {record: y, expr: vector(1)}, {record: x, expr: vector(2)}, {record: y, expr: vector(2)}`
	scenario(t, rules, func(t *testing.T, g *gateway) {
		time.Sleep(time.Minute)
		groups, err := g.ruler.Status(t.Context(), "")
		require.NoError(t, err)
		errorOf := func(i int) string { return groups[0].State.Of(groups[0].Rules[i]).Error }
		require.Empty(t, errorOf(0))
		require.Empty(t, errorOf(1))
		require.Contains(t, errorOf(2), "x{}")
		require.Contains(t, errorOf(3), "y{}")
	})
}
