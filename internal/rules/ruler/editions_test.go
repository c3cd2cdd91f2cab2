package ruler

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/rules/ruleset"
)

// editedFile returns the nth form of some rules. Only the first fires for errors of 2, and only the others' Lowered would.
func editedFile(n int) string {
	return fmt.Sprintf(`groups:
- {name: g, interval: 10s, rules: [
   {record: edited, expr: "count(errors) * %[1]d"},
   {record: relabelled, expr: count(errors), labels: {form: "%[1]d"}},
   {alert: Raised, expr: errors > %[1]d},
   {alert: Lowered, expr: errors * %[1]d > 3},
   {alert: Relabelled, expr: errors > 1, labels: {form: "%[1]d"}}]}
- {name: renamed%[1]d, interval: 10s, rules: [{record: moved, expr: max(errors)}]}
- {name: reader, interval: 10s, rules: [{record: read, expr: "max_over_time(moved[20s])"}]}`, n)
}

// requireForms checks that each time of editedFile has the result of the form that was loaded then.
func (g *gateway) requireForms(edits ...time.Time) {
	rule, state := g.rule("edited")
	edited := g.samples("edited{}")
	require.WithinDuration(g.t, time.Now(), time.UnixMilli(state.Done), 11*time.Second)
	require.Len(g.t, edited, rule.Group.Grid.Span(edited[0].T-1, state.Done, 1e6).N)
	counts := map[int]int{}
	for _, p := range edited {
		form := 1
		for _, at := range edits {
			if p.T > at.UnixMilli() {
				form++
			}
		}
		counts[form]++
		require.EqualValues(g.t, form, p.F, "at %s", time.UnixMilli(p.T))
	}
	for form, count := range counts {
		require.Len(g.t, g.samples(fmt.Sprintf(`relabelled{form="%d"}`, form)), count)
	}
	require.True(g.t, g.isLive("count(relabelled) == 1"))
	require.InDelta(g.t, len(edited), len(g.samples("moved{}")), float64(len(edits)))
	require.InDelta(g.t, len(edited), len(g.samples("read{}")), 1)
}

func TestAnEditLeavesTheTimesThatRulesOweToTheirEarlierForm(t *testing.T) {
	for name, between := range map[string]func(*gateway) *gateway{
		"with one owner": func(g *gateway) *gateway { return g },
		"with a new owner before an upgrade is finalized": func(g *gateway) *gateway {
			g.kill()
			return g.start("b", 0, nil)
		},
		"with an owner of 0.5.0 in between": (*gateway).passThroughPreviousRelease,
		"with a new owner": func(g *gateway) *gateway {
			g.kill()
			return g.start("b", 0, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, "", func(t *testing.T, g *gateway) {
				if strings.Contains(name, "upgrade") || strings.Contains(name, "0.5.0") {
					g.locked(func() { g.level = level.Mended })
				}
				g.load(editedFile(1))
				g.send("errors", 1, -time.Minute, time.Minute)
				time.Sleep(time.Minute)
				g.inflict(faults{nodesDown: true}, 3*time.Minute)
				g.sendMinutes(-3*time.Minute, 1, 2, 1)
				g.heal(5 * time.Second)
				g.load(editedFile(2))
				editedAt := time.Now()
				time.Sleep(5 * time.Second)
				g = between(g)
				time.Sleep(5 * time.Minute)

				g.requireForms(editedAt)
				require.Equal(t, 1, g.firings("Raised"))
				require.Equal(t, 1, g.firings("Relabelled"))
				require.Empty(t, g.notices("Lowered"))
				require.Len(t, g.ruler.mirror.List(statePrefix), 3)
			})
		})
	}
}

func TestEachOfTwoEditsInAnOutageHasItsOwnTimes(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.load(editedFile(1))
		g.holdUpErrors(8 * time.Minute) // The alerting rules have gone on, and owe a replay.
		var edits []time.Time
		for form := 2; form <= 3; form++ {
			g.load(editedFile(form))
			edits = append(edits, time.Now())
			time.Sleep(time.Minute)
		}
		g.sendMinutes(-10*time.Minute, 1, 2, 1)
		g.heal(8 * time.Minute)
		g.requireForms(edits...)
		require.Equal(t, 1, g.firings("Raised"))
		require.Equal(t, 1, g.firings("Relabelled"))
		require.Empty(t, g.notices("Lowered"))
	})
}

func TestAnEditThatIsUndoneWhileBehindHasItsOwnTimes(t *testing.T) {
	const rule = `{record: n, expr: vector(%d)}`
	scenario(t, fmt.Sprintf(rule, 1), func(t *testing.T, g *gateway) {
		time.Sleep(time.Minute)
		g.inflict(faults{nodesDown: true}, 2*time.Minute)
		g.heal(5 * time.Second)
		g.load(groupOf("g", fmt.Sprintf(rule, 2)))
		time.Sleep(20 * time.Second)
		g.load(groupOf("g", fmt.Sprintf(rule, 1)))
		time.Sleep(2 * time.Minute)
		require.True(t, g.isLive("sum_over_time(n[20s] offset 2m) == 4"))
		require.True(t, g.isLive("count_over_time(n[1h]) == 33 and sum_over_time(n[1h]) == 35"))
	})
}

func TestAnEditCuresARuleThatIsStuckAtOnce(t *testing.T) {
	scenario(t, `{record: n, expr: errors}`, func(t *testing.T, g *gateway) {
		g.inflict(faults{refused: "errors"}, time.Minute)
		g.load(groupOf("g", `{record: n, expr: vector(1)}`))
		time.Sleep(10 * time.Second)
		require.True(t, g.isLive("last_over_time(n[11s])"))
	})
}

func TestAnAlertDoesNotWaitForWhatARuleRecordedBeforeItWasRelabelled(t *testing.T) {
	const rules = `{record: n, expr: errors, labels: {form: "%[1]d"}}, {alert: Form%[1]d, expr: n > 0}`
	scenario(t, fmt.Sprintf(rules, 1), func(t *testing.T, g *gateway) {
		g.send("errors", 1, -time.Minute, time.Minute)
		time.Sleep(time.Minute)
		g.inflict(faults{nodesDown: true}, 32*time.Second)
		g.send("errors", 1, -32*time.Second, time.Hour)
		g.heal(4 * time.Second)
		g.load(groupOf("g", fmt.Sprintf(rules, 2)))
		time.Sleep(40 * time.Second)
		require.Equal(t, 1, g.firings("Form2"))
		require.WithinDuration(t, time.Now(), time.UnixMilli(g.state("Form2").Done), 16*time.Second)
	})
}

func TestAnEditBetweenTwoOwnersLeavesWhatIsOwedToTheEarlierText(t *testing.T) {
	scenario(t, `{record: n, expr: vector(1)}`, func(t *testing.T, g *gateway) {
		time.Sleep(time.Minute)
		g.kill()
		time.Sleep(time.Minute)
		g.start("b", 0, nil).load(groupOf("g", `{record: n, expr: vector(2)}`))
		time.Sleep(time.Minute)
		require.True(t, g.isLive("sum_over_time(n[2m] offset 1m) == 12"))
		require.True(t, g.isLive("n == 2"))
	})
}

func TestAnEditOfTheIntervalLeavesWhatIsOwedOnTheEarlierTimes(t *testing.T) {
	for _, l := range []level.Level{level.Mended, level.Grown} {
		t.Run(fmt.Sprint("level ", l), func(t *testing.T) {
			scenario(t, `{record: n, expr: vector(1)}`, func(t *testing.T, g *gateway) {
				g.locked(func() { g.level = l })
				time.Sleep(time.Minute)
				g.inflict(faults{nodesDown: true}, time.Minute)
				g.heal(5 * time.Second)
				g.load(`groups: [{name: g, interval: 1m, query_offset: 0s, rules: [{record: n, expr: vector(1)}]}]`)
				time.Sleep(175 * time.Second)
				require.True(t, g.isLive("count_over_time(n[1m] offset 3m) == 6"))
				require.True(t, g.isLive("count_over_time(n[2m] offset 10s) == 2"))
				require.Equal(t, l >= level.Grown, len(g.ruler.mirror.List(replacedPrefix)) > 0)
			})
		})
	}
}

func TestNamesakesThatSwapPlacesWhileBehindKeepTheirOwnTimes(t *testing.T) {
	const first, second = `{record: n, expr: 'label_replace(vector(%d), "of", "first", "", "")'}`, `{record: n, expr: 'label_replace(vector(1), "of", "second", "", "")'}`
	scenario(t, fmt.Sprintf(first, 1)+", "+second, func(t *testing.T, g *gateway) {
		time.Sleep(time.Minute)
		g.kill()
		time.Sleep(time.Minute)
		g.editor().load(groupOf("g", second+", "+fmt.Sprintf(first, 2)))
		time.Sleep(time.Minute)
		g.start("b", 0, nil)
		time.Sleep(2 * time.Minute)
		require.True(t, g.isLive(`sum_over_time(n{of="first"}[1h]) == 12 + 2 * 18`))
		require.True(t, g.isLive(`count_over_time(n{of="second"}[5m:10s]) == 30`), "no stale marker has ended it")
	})
}

func TestAnEditThatBringsTheDefaultOffsetLeavesNoGapWhileBehind(t *testing.T) {
	const always = `{alert: Always, expr: vector(1)}`
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.loadAsWritten(groupOf("g", always))
		time.Sleep(time.Minute)
		g.kill()
		editor := g.editor()
		time.Sleep(30 * time.Second)
		editor.loadAsWritten(groupOf("g", always+`, {record: n, expr: vector(1)}`))
		time.Sleep(30 * time.Second)
		g = g.start("b", 0, nil)
		time.Sleep(2 * time.Minute)
		firing := g.samples(`ALERTS{alertname="Always", alertstate="firing"}`)
		require.Greater(t, len(firing), 20)
		for i := 1; i < len(firing); i++ {
			require.EqualValues(t, 10_000, firing[i].T-firing[i-1].T)
		}
		require.Equal(t, 1, g.firings("Always"))
	})
}

func TestLateSamplesAreEvaluatedByTheTextOfTheirTime(t *testing.T) {
	const rule = `{record: n, expr: "count_over_time(errors[10s]) * %d"}`
	scenario(t, fmt.Sprintf(rule, 1), func(t *testing.T, g *gateway) {
		time.Sleep(time.Minute)
		g.load(groupOf("g", fmt.Sprintf(rule, 10)))
		time.Sleep(time.Minute)
		g.kill()
		g = g.start("b", 0, nil)
		time.Sleep(time.Minute)
		g.send("errors", 1, -4*time.Minute, time.Hour)
		time.Sleep(time.Minute)
		require.True(t, g.isLive("sum_over_time(n[1m] offset 3m) == 6 * 2"))
		require.True(t, g.isLive("sum_over_time(n[1m] offset 2m) == 6 * 20"))
	})
}

func TestAReaderDoesNotWaitForTheSamplesOfAnEarlierInterval(t *testing.T) {
	const file = `groups: [{name: g, interval: %s, rules: [{record: n, expr: "(last_over_time(n[1m]) or vector(0)) + 1"}]}]`
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.load(fmt.Sprintf(file, "10s"))
		time.Sleep(time.Minute)
		g.inflict(faults{nodesDown: true}, 3*time.Minute)
		g.heal(5 * time.Second)
		g.load(fmt.Sprintf(file, "7s"))
		time.Sleep(100 * time.Second)
		require.WithinDuration(t, time.Now(), time.UnixMilli(g.state("n").Done), 8*time.Second)
	})
}

func TestReplacedTextsAreBoundedAndExpire(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t)
		editor := w.editor()
		editor.ruler.cfg.Memory = replacedShare * 10_000
		for i := range 30 {
			editor.load(groupOf("g", fmt.Sprintf(`{alert: A, expr: vector(%d), annotations: {text: %s}}`, i, strings.Repeat("x", 1000))))
		}
		kept := editor.ruler.replacedEditions(ruleset.Key{Namespace: ruleset.Namespace{Name: "test"}, Name: "g"})
		require.Len(t, kept, 8)
		require.Equal(t, "vector(28)", kept[7].Spec.Rules[0].Expr)

		editor.load("groups: []")
		time.Sleep(23 * time.Hour)
		g := w.start("a", 0, nil)
		time.Sleep(expireEvery + time.Second)
		require.Len(t, g.ruler.mirror.List(replacedPrefix), 1)
		g.kill()
		time.Sleep(time.Hour)
		g = w.start("a", 0, nil)
		time.Sleep(expireEvery + time.Second)
		require.Empty(t, g.ruler.mirror.List(replacedPrefix))
	})
}
