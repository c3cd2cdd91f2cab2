package ruler

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/suite"
)

func TestAStormKeepsToItsMemoryAndEveryRuleStillFires(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		const pods, budget = 2000, 1 << 20
		g.kill()
		g.memory = 16 * budget
		g.start("b", 0, nil)
		g = g.start("a", 0, nil)
		file := "groups:\n- {name: calm, interval: 30s, rules: [{alert: Calm, expr: errors}]}"
		for i := range 8 {
			file += fmt.Sprintf("\n- {name: g%[1]d, interval: 30s, rules: [{alert: Storm%[1]d, expr: load > 1, annotations: {text: '{{ $labels.pod }}'}}]}", i)
		}
		g.load(file)
		for pod := range pods {
			g.sendLoad(fmt.Sprint(pod), 2, 0, time.Second)
			g.sendLoad(fmt.Sprint(pod), 0, 3*time.Minute, 3*time.Minute+time.Second)
		}
		g.send("errors", 1, time.Minute, time.Hour)
		time.Sleep(time.Minute)
		g.gateways["b"].kill()
		time.Sleep(time.Minute)

		var held int64
		for i := range 8 {
			name := fmt.Sprint("Storm", i)
			state := g.state(name)
			for _, a := range state.Alerts {
				held += a.Bytes()
			}
			if len(state.Alerts) < pods {
				require.Contains(t, state.Error, fmt.Sprint(pods-len(state.Alerts), " new alerts are left out"))
			}
			require.NotEmpty(t, g.notices(name))
			require.False(t, g.hasResolved(name))
		}
		require.InDelta(t, 1.2*budget, held, 0.3*budget)
		require.NotEmpty(t, g.notices("Calm"))
		require.Empty(t, g.state("Calm").Error)

		time.Sleep(2 * time.Minute)
		for i := range 8 {
			state := g.state(fmt.Sprint("Storm", i))
			require.Empty(t, state.Alerts)
			require.Empty(t, state.Error)
		}
	})
}

func TestLongAnnotationsKeepToTheBudget(t *testing.T) {
	for name, text := range map[string]string{"constant": strings.Repeat("step ", 10_000), "expanded": "{{ range 10000 }}step {{ end }}"} {
		t.Run(name, func(t *testing.T) {
			scenario(t, `{alert: High, expr: load}`, func(t *testing.T, g *gateway) {
				const pods, budget = 100, 1 << 20
				g.kill()
				g.memory = 16 * budget
				g = g.start("a", 0, nil)
				for pod := range pods {
					g.sendLoad(fmt.Sprint(pod), 1, 0, time.Second)
				}
				time.Sleep(20 * time.Second)
				g.load(groupOf("g", fmt.Sprintf(`{alert: High, expr: load, annotations: {text: %q}}`, text)))
				time.Sleep(30 * time.Second)
				alerts := g.state("High").Alerts
				require.Len(t, alerts, pods)
				var held int64
				for _, a := range alerts {
					held += a.Bytes()
					require.Contains(t, a.Annotations.Get("text"), "step step")
				}
				require.InDelta(t, budget, held, 0.25*budget)
			})
		})
	}
}

func TestAnAlertBudgetGetsBackWhatIsNoLongerHeld(t *testing.T) {
	b, account := newAlertBudget(16<<20), alertAccount{}
	require.True(t, b.reserve(account, 1, 1<<20))
	require.False(t, b.reserve(account, 1, 1))
	require.True(t, b.reserve(account, 2, smallRuleBytes))
	b.settle(account, &State{})
	b.heard(0, "b", 1<<20)
	require.Zero(t, b.own())
	require.False(t, b.reserve(account, 1, 1<<20))
	b.forgetSilent(time.Minute)
	require.True(t, b.reserve(account, 1, 1<<20))
}

func TestMakingUpForAnOutageInWhichManySeriesBeganTakesSmallSteps(t *testing.T) {
	suite.Large(t)
	scenario(t, "", func(t *testing.T, g *gateway) {
		const pods = 3000
		g.load(`groups: [{name: g, interval: 1s, rules: [{record: n, expr: load}]}]`)
		time.Sleep(5 * time.Second)
		g.kill()
		for pod := range pods {
			g.sendLoad(fmt.Sprint(pod), 1, time.Second, 2*time.Second)
		}
		time.Sleep(5 * time.Minute)
		g = g.start("a", 0, nil)
		written := 0
		g.atNextWrite(func(all []promql.Series) {
			for _, s := range all {
				written += len(s.Floats)
			}
		})
		require.InDelta(t, taskPoints, written, pods)
		time.Sleep(time.Minute)
		require.Len(t, g.samples(`n{pod="0"}`), 300)
	})
}

func TestAPanicInARoundFailsOnlyThatRound(t *testing.T) {
	scenario(t, `{record: one, expr: vector(1)}`, func(t *testing.T, g *gateway) {
		panicked := make(chan struct{})
		g.locked(func() {
			g.nextWrite = func([]promql.Series) {
				close(panicked)
				panic("a bug")
			}
		})
		<-panicked
		time.Sleep(time.Second)
		require.Contains(t, g.state("one").Error, "internal error: a bug")
		time.Sleep(time.Minute)
		require.Empty(t, g.state("one").Error)
		require.Len(t, g.samples("one{}"), 7)
	})
}

func TestAPanicInCompilingStopsOnlyItsNamespaceUntilThatIsLoadedAgain(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.ruler.compiling <- struct{}{}
		g.ruler.compileGroup = func(ns ruleset.Namespace, spec ruleset.GroupSpec, since int64) *ruleset.Group {
			if spec.Name == "poison" {
				panic("a bug")
			}
			return ruleset.Compile(ns, spec, since)
		}
		<-g.ruler.compiling
		g.load(groupOf("poison", `{record: one, expr: vector(1)}`))
		time.Sleep(time.Minute)
		g.load(groupOf("g", `{record: one, expr: vector(1)}`))
		time.Sleep(time.Minute)
		require.Len(t, g.samples("one{}"), 6)
	})
}

func TestOtherRulesGoOnWhileANamespaceIsCompiled(t *testing.T) {
	scenario(t, `{record: one, expr: vector(1)}`, func(t *testing.T, g *gateway) {
		slow := g.start("b", 0, nil)
		time.Sleep(time.Minute)
		for i, each := range []*gateway{g, slow} {
			each.ruler.compiling <- struct{}{}
			each.ruler.compileGroup = func(ns ruleset.Namespace, spec ruleset.GroupSpec, since int64) *ruleset.Group {
				time.Sleep(time.Duration(1+i) * time.Minute)
				return ruleset.Compile(ns, spec, since)
			}
			<-each.ruler.compiling
		}
		huge, err := ruleset.ParseFile([]byte(groupOf("h", `{alert: New, expr: vector(1)}`)))
		require.NoError(t, err)
		require.NoError(t, g.ruler.Edit(g.alive, ruleset.Namespace{Name: "huge"}, func([]ruleset.GroupSpec) ([]ruleset.GroupSpec, error) { return huge, nil }))
		for samples := 7; samples <= 24; samples++ {
			time.Sleep(10 * time.Second)
			require.Len(t, g.samples("one{}"), samples)
		}
		require.NotEmpty(t, g.notices("New"))
		require.False(t, g.hasResolved("New"))
	})
}
