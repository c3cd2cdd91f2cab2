package ruler

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/level"
)

func TestTheQueriesOfUpDoNotGrowWithTheRules(t *testing.T) {
	for name, hold := range map[string]func(*gateway){
		"an outage":        func(g *gateway) { g.holdUpErrors(30 * time.Second) },
		"a silent gateway": func(g *gateway) { g.sendThrough("b").pause(31 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			queriesOfUp := func(rules int) (count int) {
				bubble.Test(t, func(t *testing.T) {
					w := newWorld(t)
					w.level = level.Mended
					g := w.start("a", 0, nil)
					var texts []string
					for i := range rules {
						texts = append(texts, fmt.Sprintf("{record: n%d, expr: max(load)}", i))
					}
					g.load(groupOf("g", strings.Join(texts, ", ")))
					g.sendLoad("steady", 1, -time.Minute, 10*time.Minute)
					g.send("up", 1, -time.Minute, 10*time.Minute)
					hold(g)
					g.heal(3 * time.Minute)
					require.WithinDuration(t, time.Now(), time.UnixMilli(g.state("n0").Done), 11*time.Second)
					g.kill()
					g.locked(func() {
						for _, q := range g.queries {
							if strings.Contains(q.Text, `"up"`) {
								count++
							}
						}
					})
				})
				return count
			}
			require.Less(t, queriesOfUp(20), 2*queriesOfUp(1))
		})
	}
}

func TestRulesGoOnAfterAnOutageThoughUpHasTooManySeriesForAGateway(t *testing.T) {
	scenarioAt(t, level.Mended, `{record: n, expr: max(load)}`, func(t *testing.T, g *gateway) {
		g.send("up", 1, -time.Minute, time.Hour)
		g.holdUpErrors(time.Minute)
		g.inflict(faults{tooLarge: `label_replace({__name__="up"}`}, 45*time.Second)
		require.NotContains(t, g.state("n").Error, "cannot tell")
		require.WithinDuration(t, time.Now(), time.UnixMilli(g.state("n").Done), 21*time.Second)
	})
}

func TestRulesWaitForOneOfManyTargets(t *testing.T) {
	for _, outage := range []time.Duration{80 * time.Second, 8 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			atEachLevel(t, `{record: n, expr: max(load)}`, func(t *testing.T, g *gateway) {
				for _, pod := range []string{"a", "b", "c"} {
					g.sendOfPod("up", pod, 1, -time.Minute, time.Hour)
				}
				g.send("up", 1, -time.Minute, time.Minute)
				g.holdUpErrors(outage)
				late := min(outage/2, 2*time.Minute) + 20*time.Second
				g.heal(late)
				if g.Level() == level.Mended { // Later levels go on, and repair.
					require.Contains(t, g.state("n").Error, `waiting for the samples of {__name__="up"}`)
				}
				g.sendLoad("held", 2, -late-40*time.Second, -late-20*time.Second)
				g.sendLoad("held", 1, -late-20*time.Second, time.Hour)
				g.send("up", 1, -late-outage, time.Hour)
				g.heal(3 * time.Minute)
				require.True(t, g.isLive("sum_over_time(n[1h]) - count_over_time(n[1h]) == 2"))
			})
		})
	}
}
