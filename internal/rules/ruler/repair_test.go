package ruler

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/repair"
)

func TestASenderThatLagsWithNoOutageLeavesNoDip(t *testing.T) {
	scenario(t, steadyRules, func(t *testing.T, g *gateway) {
		g.send("errors", 1, -time.Minute, time.Minute)
		time.Sleep(75 * time.Second)
		g.send("errors", 1, -15*time.Second, time.Hour)
		time.Sleep(time.Minute)
		require.NoError(t, g.dip())
	})
}

func TestASenderWhoseGatewayIsSilentForOverAMinuteLeavesNoDip(t *testing.T) {
	scenario(t, steadyRules, func(t *testing.T, g *gateway) {
		g.sendThrough("b").pause(91 * time.Second)
		g.send("errors", 1, -90*time.Second, time.Hour)
		time.Sleep(time.Minute)
		require.NoError(t, g.dip())
	})
}

func TestTheFirstSeriesOfASenderWithoutUpIsRecorded(t *testing.T) {
	scenario(t, `{record: n, expr: max(load)}`, func(t *testing.T, g *gateway) {
		g.holdUpErrors(time.Minute)
		g.sendLoad("held", 2, -40*time.Second, time.Hour)
		g.heal(time.Minute)
		require.True(t, g.isLive("n offset 80s == 2"))
	})
}

const countedErrors = `{record: n, expr: "sum(count_over_time(errors[10s]))"}`

// leaveHole sends all of an hour of errors but for a minute, and waits until that has been evaluated and is a minute old.
// The function that it returns sends the rest.
func (g *gateway) leaveHole() (hole repair.Stretch, fill func()) {
	began := time.Now()
	g.send("errors", 1, -time.Minute, time.Minute)
	g.send("errors", 1, 2*time.Minute, time.Hour)
	time.Sleep(3 * time.Minute)
	hole = repair.Stretch{From: began.Add(time.Minute).UnixMilli(), To: began.Add(2 * time.Minute).UnixMilli()}
	return hole, func() { g.send("errors", 1, time.Until(began)+time.Minute, time.Until(began)+2*time.Minute) }
}

func valuesIn(points []promql.FPoint, in repair.Stretch) (values []float64) {
	for _, p := range points {
		if in.From <= p.T && p.T < in.To {
			values = append(values, p.F)
		}
	}
	return values
}

func (g *gateway) repairQueries() (n int) {
	g.locked(func() {
		n = len(slices.DeleteFunc(slices.Clone(g.queries), func(q eval.Query) bool { return !q.Background }))
	})
	return n
}

func TestNothingIsEvaluatedTwiceWhileSendersKeepUp(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.loadAsWritten(`groups:
- {name: g, interval: 10s, rules: [{record: previous, expr: n}, ` + countedErrors + `, {record: twice, expr: 2 * n}, {record: total, expr: (total or vector(0)) + 1}]}
- {name: other, interval: 1m, rules: [{record: old, expr: errors offset 5m}, {record: busiest, expr: "max_over_time(twice[5m])"}]}`)
		for range 120 {
			g.send("errors", 1, -9*time.Second, -8*time.Second)
			time.Sleep(5 * time.Second)
		}
		require.True(t, g.isLive("count_over_time(twice[5m] offset 1m) == 30"))
		require.Zero(t, g.repairQueries())
	})
}

func TestARepairSurvivesItsOwner(t *testing.T) {
	for name, lose := range map[string]func(g *gateway, fill func()){
		"before the late write": func(g *gateway, fill func()) {
			g.kill()
			fill()
		},
		"after its look": func(g *gateway, fill func()) {
			g.locked(func() { g.beforeRevising = func() { g.locked(func() { g.cut = true }) } })
			fill()
			time.Sleep(15 * time.Second)
			var pending func()
			g.locked(func() { pending = g.beforeRevising })
			require.Nil(g.t, pending)
			g.kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, countedErrors+`, {record: twice, expr: 2 * n}`, func(t *testing.T, g *gateway) {
				hole, fill := g.leaveHole()
				lose(g, fill)
				require.Less(t, len(valuesIn(g.samples("n{}"), hole)), 6)
				g.start("b", 0, nil)
				time.Sleep(time.Minute)
				require.Equal(t, slices.Repeat([]float64{4}, 6), valuesIn(g.samples("twice{}"), hole))
			})
		})
	}
}

func TestAGroupWithALongIntervalIsRepairedWithinAMinute(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.load(`groups: [{name: g, interval: 1h, rules: [{record: n, expr: "sum(errors) or vector(0)"}]}]`)
		rule, _ := g.rule("n")
		time.Sleep(time.Until(time.UnixMilli(rule.Group.Grid.After(rule.Group.Since))) + time.Minute)
		g.send("errors", 7, -2*time.Minute, 0)
		time.Sleep(62 * time.Second)
		require.True(t, g.isLive("n == 7"))
	})
}

func TestATimeThatHasLostSamplesIsNotRepaired(t *testing.T) {
	for name, remove := range map[string]func(g *gateway, hole repair.Stretch){
		"inputs":  func(g *gateway, hole repair.Stretch) { g.remove("load", hole) },
		"results": func(g *gateway, hole repair.Stretch) { g.remove("n", hole) },
		"results, during the pass": func(g *gateway, hole repair.Stretch) {
			g.locked(func() { g.beforeRevising = func() { g.remove("n", hole) } })
		},
		"expired inputs": func(g *gateway, hole repair.Stretch) { g.locked(func() { g.floor = hole.To }) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, `{record: n, expr: "sum(count_over_time({__name__=~'errors|load'}[10s]))"}`, func(t *testing.T, g *gateway) {
				g.sendLoad("a", 1, -time.Minute, time.Hour)
				hole, fill := g.leaveHole()
				before := valuesIn(g.samples("n{}"), hole)
				remove(g, hole)
				fill()
				g.send("errors", 1, -19*time.Second, -18*time.Second)
				time.Sleep(time.Minute)
				if name == "inputs" || name == "expired inputs" {
					require.Equal(t, before, valuesIn(g.samples("n{}"), hole))
				} else {
					require.Empty(t, valuesIn(g.samples("n{}"), hole))
				}
				require.True(t, g.isLive("max_over_time(n[90s]) == 5"), "a later time is repaired")
			})
		})
	}
}

func TestATimeOfOverADayAgoIsNotRepaired(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.load(`groups: [{name: g, interval: 30m, rules: [{record: n, expr: "sum(errors) or vector(0)"}]}]`)
		g.kill()
		time.Sleep(20 * time.Hour)
		g = g.start("b", 0, nil)
		time.Sleep(10 * time.Minute)
		g.kill()
		time.Sleep(6 * time.Hour)
		g = g.start("c", 0, nil)
		time.Sleep(10 * time.Minute)
		g.send("errors", 1, -27*time.Hour, 0)
		time.Sleep(3 * time.Minute)
		require.True(t, g.isLive("min_over_time(n[24h]) == 1 and max_over_time(n[1h] offset 25h) == 0"))
	})
}

func TestARepairLeavesWhatSendersAndOtherRulesWrote(t *testing.T) {
	const rules = `{record: n, expr: absent(errors)}, {record: n, expr: load}`
	scenario(t, rules, func(t *testing.T, g *gateway) {
		rule, _ := g.rule("n")
		times := rule.Group.Grid.Span(time.Now().UnixMilli(), math.MaxInt64, 12)
		onItsTimes := promql.Series{Metric: labels.FromStrings("__name__", "n", "from", "sender")}
		for i := range times.N {
			onItsTimes.Floats = append(onItsTimes.Floats, promql.FPoint{T: times.At(i), F: 9})
		}
		_, err := g.store(onItsTimes)
		require.NoError(t, err)
		g.sendLoad("a", 3, -time.Minute, time.Hour)
		time.Sleep(3 * time.Minute)
		require.Len(t, g.samples("n{}"), 18)

		g.send("errors", 1, -4*time.Minute, time.Hour)
		time.Sleep(time.Minute)
		require.Empty(t, g.samples("n{}"))
		require.Equal(t, onItsTimes.Floats, g.samples(`n{from="sender"}`))
		require.True(t, g.isLive(`count_over_time(n{from=""}[1h]) == 24`), "the twin's series")
	})
}

func TestARepairLeavesASendersSampleOfTheRulesOwnSeries(t *testing.T) {
	scenario(t, `{record: n, expr: "sum(errors) or vector(0)"}`, func(t *testing.T, g *gateway) {
		rule, _ := g.rule("n")
		sent := promql.FPoint{T: rule.Group.Grid.After(time.Now().Add(time.Minute).UnixMilli()), F: 9}
		_, err := g.store(promql.Series{Metric: labels.FromStrings("__name__", "n"), Floats: []promql.FPoint{sent}})
		require.NoError(t, err)
		time.Sleep(2 * time.Minute)
		g.send("errors", 1, -3*time.Minute, time.Hour)
		time.Sleep(time.Minute)
		others := slices.DeleteFunc(g.samples("n{}"), func(p promql.FPoint) bool { return p.F == 1 })
		require.Equal(t, []promql.FPoint{sent}, others)
	})
}

func TestARepairShowsARuleWhatItSawOfLaterRules(t *testing.T) {
	const rules = `{record: change, expr: sum(errors) - last}, {record: last, expr: sum(errors)}, {record: total, expr: (total or vector(0)) + sum(errors)}`
	scenario(t, rules, func(t *testing.T, g *gateway) {
		g.send("errors", 1, -time.Minute, time.Minute)
		time.Sleep(2 * time.Minute)
		g.send("errors", 5, -time.Minute, time.Hour)
		time.Sleep(time.Minute)
		require.True(t, g.isLive("sum_over_time(change[1h]) == 4 and max_over_time(change[100s]) == 0"))
		sum := 0.0
		for i, p := range g.samples("last{}") {
			sum += p.F
			require.Equal(t, promql.FPoint{T: p.T, F: sum}, g.samples("total{}")[i], "a rule that reads itself is repaired in order")
		}
	})
}

func TestALongBacklogMakesFewRevisions(t *testing.T) {
	scenario(t, `{record: n, expr: "sum(count_over_time(load[1h])) or vector(0)"}`, func(t *testing.T, g *gateway) {
		time.Sleep(time.Minute)
		for i := range 240 {
			age := time.Minute + time.Duration(i)*5*time.Second
			g.sendLoad(fmt.Sprint(i%4), 1, -age-time.Duration(i+1)*time.Second, -age-time.Duration(i)*time.Second)
			time.Sleep(5 * time.Second)
		}
		time.Sleep(time.Minute)
		require.True(t, g.isLive("min_over_time(n[1h]) == 240"))
		g.locked(func() {
			for _, revision := range g.revisions {
				require.LessOrEqual(t, revision, 12)
			}
		})
	})
}

func TestNoRepairBeforeTheUpgradeIsFinalized(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.level = level.Mended
		g := w.start("a", 0, nil)
		g.load(groupOf("g", countedErrors))
		_, fill := g.leaveHole()
		fill()
		time.Sleep(time.Minute)
		require.Zero(t, g.state("n").Repair)
		require.Zero(t, g.repairQueries())
	})
}

func TestEachTimeIsRepairedByTheTextThatRecordedIt(t *testing.T) {
	scenario(t, `{record: n, expr: "sum(errors) or vector(0)"}, {record: same, expr: "sum(errors) or vector(0)"}`, func(t *testing.T, g *gateway) {
		time.Sleep(2 * time.Minute)
		editedAt := time.Now().UnixMilli()
		g.loadAsWritten(`groups: [{name: g, interval: 7s, rules: [{record: same, expr: "sum(errors) or vector(0)"}, {record: n, expr: "10 * sum(errors) or vector(0)"}]}]`)
		time.Sleep(2 * time.Minute)
		g.kill()
		times := len(g.samples("n{}"))
		g.send("errors", 1, -5*time.Minute, time.Hour)
		g.start("b", 0, nil)
		time.Sleep(time.Minute)
		require.Equal(t, slices.Repeat([]float64{1}, 12), valuesIn(g.samples("n{}"), repair.Stretch{To: editedAt}))
		require.Equal(t, slices.Repeat([]float64{10}, times-12), valuesIn(g.samples("n{}")[:times], repair.Stretch{From: editedAt, To: math.MaxInt64}))
		require.True(t, g.isLive("min_over_time(same[1h]) == 1 and count_over_time(same[1h]) == count_over_time(n[1h])"))
	})
}

func TestASeriesThatARepairAddsEndsInTheSameWrite(t *testing.T) {
	scenario(t, `{record: n, expr: "topk(1, last_over_time(load[10s]))"}`, func(t *testing.T, g *gateway) {
		g.sendLoad("steady", 1, -time.Minute, time.Hour)
		rule, _ := g.rule("n")
		time.Sleep(time.Until(time.UnixMilli(rule.Group.Grid.After(rule.Group.Since))) + 61*time.Second)
		g.sendLoad("late", 2, -3*time.Second, -2*time.Second)
		for range 2000 {
			time.Sleep(10 * time.Millisecond)
			require.True(t, g.isLive("count(n) == 1"))
		}
		require.Len(t, g.samples(`n{pod="late"}`), 1)
	})
}

func TestAnOwnerThatIsPausedInAPassUndoesNoLaterRepair(t *testing.T) {
	scenario(t, `{record: n, expr: count(load)}`, func(t *testing.T, g *gateway) {
		g.start("b", 0, nil)
		g.sendLoad("a", 1, -time.Minute, time.Hour)
		time.Sleep(time.Minute)
		owner := g.owner()
		g.locked(func() {
			g.afterRepairQuery = func() {
				g.sendLoad("c", 1, -2*time.Minute, time.Hour)
				owner.pause(40 * time.Second)
			}
		})
		g.sendLoad("b", 1, -2*time.Minute, time.Hour)
		time.Sleep(2 * time.Minute)
		require.Same(t, owner, g.owner())
		require.True(t, g.isLive("min_over_time(n[1h]) == 3"))
	})
}

func TestARepairThatReachesThePresentEnds(t *testing.T) {
	scenario(t, `{record: n, expr: count(load)}, {record: twice, expr: 2 * n}`, func(t *testing.T, g *gateway) {
		g.sendLoad("prompt", 1, -time.Minute, time.Hour)
		time.Sleep(time.Minute)
		g.sendLoad("late", 1, -2*time.Minute, time.Hour)
		time.Sleep(time.Minute)
		require.True(t, g.isLive("min_over_time(twice[1h]) == 4"))
		before := g.repairQueries()
		time.Sleep(5 * time.Minute)
		require.Equal(t, before, g.repairQueries())
	})
}
