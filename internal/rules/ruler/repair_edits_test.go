package ruler

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/rules/repair"
)

// withOtherTimes runs a scenario once for each edit of a group. All but the first move the times of its samples.
func withOtherTimes(t *testing.T, rules string, test func(t *testing.T, g *gateway, edit func(rules string))) {
	t.Parallel()
	for _, timing := range []string{"interval: 10s", "interval: 10s, query_offset: 3s", "interval: 10s, query_offset: 47s", "interval: 7s", "interval: 23s"} {
		t.Run(timing, func(t *testing.T) {
			scenario(t, rules, func(t *testing.T, g *gateway) {
				test(t, g, func(rules string) { g.load(fmt.Sprintf(`groups: [{name: g, %s, rules: [%s]}]`, timing, rules)) })
			})
		})
	}
}

func TestARepairTakesBackASeriesThatEndedAfterAnEdit(t *testing.T) {
	const rule = `{record: n, expr: absent(errors)}`
	withOtherTimes(t, rule, func(t *testing.T, g *gateway, edit func(string)) {
		time.Sleep(time.Minute)
		edit(rule)
		time.Sleep(2 * time.Minute)
		require.Greater(t, len(g.samples("n{}")), 6)
		g.send("errors", 1, -5*time.Minute, time.Hour)
		time.Sleep(time.Minute)
		require.Empty(t, g.samples("n{}"))
	})
}

func TestASeriesThatARepairAddsEndsAtAnEdit(t *testing.T) {
	withOtherTimes(t, `{record: n, expr: sum by (pod) (load)}`, func(t *testing.T, g *gateway, edit func(string)) {
		g.sendLoad("prompt", 1, -time.Minute, time.Hour)
		time.Sleep(time.Minute)
		edit(`{record: n, expr: sum(load)}`)
		time.Sleep(2 * time.Minute)
		g.sendLoad("late", 1, -5*time.Minute, time.Hour)
		time.Sleep(time.Minute)
		require.Len(t, g.samples(`n{pod="late"}`), 6)
		require.True(t, g.isLive("min_over_time(sum(n)[1h:1s]) == 2"))
		require.True(t, g.isLive("max_over_time(sum(n)[1h:1s]) == 2"))
	})
}

// editBeforeALateSeries lets a group run for a minute before an edit and after it, and then sends a second load for all that time.
func editBeforeALateSeries(g *gateway, rules string) {
	g.sendLoad("prompt", 1, -time.Minute, time.Hour)
	time.Sleep(time.Minute)
	g.load(groupOf("g", rules))
	time.Sleep(time.Minute)
	g.sendLoad("late", 1, -3*time.Minute, time.Hour)
	time.Sleep(time.Minute)
}

func TestARulesEarlierTimesAreRepairedAfterAnEditOfItsTwins(t *testing.T) {
	const (
		rule, twin = `{record: n, expr: count(load)}`, `{record: n, expr: errors}`
		ofA, ofB   = `{record: n, expr: count(load), labels: {of: a}}`, `{record: n, expr: count(load), labels: {of: b}}`
	)
	for name, texts := range map[string][2]string{
		"added":                     {rule, twin + ", " + rule},
		"removed":                   {twin + ", " + rule, rule},
		"reordered":                 {twin + ", " + rule, rule + ", " + twin},
		"added, with other labels":  {ofA, twin + ", " + ofA},
		"removed, which parts them": {twin + ", " + ofA + ", " + ofB, ofA + ", " + ofB},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, texts[0], func(t *testing.T, g *gateway) {
				editBeforeALateSeries(g, texts[1])
				require.True(t, g.isLive("min(min_over_time(n[1h])) == 2 and min(count_over_time(n[1h])) == 18"))
			})
		})
	}
}

func TestAnEditOfTheOrderLeavesEarlierTimesAsTheyWere(t *testing.T) {
	const sum, triple = `{record: n, expr: "sum(count_over_time(load[1h]))"}`, `{record: triple, expr: 3 * n}`
	scenario(t, sum+", "+triple, func(t *testing.T, g *gateway) {
		editBeforeALateSeries(g, triple+", "+sum)
		sums := g.samples("n{}")
		for i, p := range g.samples("triple{}") {
			if i >= 6 {
				i--
			}
			require.Equal(t, 3*sums[i].F, p.F, "at %d", p.T)
		}
	})
}

func TestAConstantKeepsTheTimesThatItRecorded(t *testing.T) {
	const rule = `{record: n, expr: count(load)}`
	scenario(t, rule, func(t *testing.T, g *gateway) {
		g.sendLoad("a", 1, -time.Minute, time.Hour)
		time.Sleep(time.Minute)
		g.load(groupOf("g", `{record: n, expr: vector(9)}`))
		time.Sleep(time.Minute)
		g.load(groupOf("g", rule))
		time.Sleep(time.Minute)
		g.sendLoad("b", 1, -4*time.Minute, time.Hour)
		time.Sleep(time.Minute)
		want := slices.Concat(slices.Repeat([]float64{2}, 6), slices.Repeat([]float64{9}, 6), slices.Repeat([]float64{2}, 12))
		require.Equal(t, want, valuesIn(g.samples("n{}"), repair.Stretch{To: math.MaxInt64}))
	})
}

func TestAnEditOfLabelsRecordsEachTimeOnce(t *testing.T) {
	for _, offset := range []string{"0s", "30s"} {
		t.Run(offset, func(t *testing.T) {
			scenario(t, `{record: n, expr: vector(1), labels: {edit: "0"}}`, func(t *testing.T, g *gateway) {
				other := g.start("b", 0, nil)
				time.Sleep(time.Minute)
				if g.owner() == other {
					other = g
				}
				rule, _ := g.rule("n")
				for edit := 1; edit <= 10; edit++ {
					next := time.UnixMilli(rule.Group.Grid.After(time.Now().Add(time.Minute).UnixMilli()))
					time.Sleep(time.Until(next) - time.Duration(edit)*100*time.Millisecond)
					other.load(fmt.Sprintf(`groups: [{name: g, interval: 10s, query_offset: %s, rules: [{record: n, expr: vector(1), labels: {edit: "%d"}}]}]`, offset, edit))
				}
				time.Sleep(2 * time.Minute)
				require.True(t, g.isLive("max_over_time(sum(n)[1h:1s]) == 1"))
				require.True(t, g.isLive("count(count_over_time(n[1h])) == 11"))
			})
		})
	}
}

func TestARepairAddsNoTimeThatAnEditOfTheIntervalSkipped(t *testing.T) {
	const rule = `{record: n, expr: count(load)}`
	scenario(t, rule, func(t *testing.T, g *gateway) {
		g.sendLoad("a", 1, -time.Minute, time.Hour)
		time.Sleep(time.Minute)
		g.kill()
		editor := g.start("b", 0, nil)
		editor.load(`groups: [{name: g, interval: 24h, rules: [` + rule + `]}]`)
		time.Sleep(40 * time.Second)
		editor.load(groupOf("g", rule))
		time.Sleep(time.Minute)
		editor.sendLoad("b", 1, -4*time.Minute, time.Hour)
		time.Sleep(time.Minute)
		require.True(t, editor.isLive("min_over_time(n[1h]) == 2 and count_over_time(n[1h]) == 18"))
	})
}
