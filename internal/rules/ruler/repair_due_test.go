package ruler

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/rules/repair"
)

func TestARefusalOnlyPutsATimeOff(t *testing.T) {
	for name, refuse := range map[string]func(w *world){
		"blocked": func(w *world) { w.blocked = "count(load)" },
		"quota":   func(w *world) { w.isAtQuota = true },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, `{record: n, expr: count(load)}, {record: twice, expr: 2 * n}`, func(t *testing.T, g *gateway) {
				g.sendLoad("a", 1, -time.Minute, time.Hour)
				time.Sleep(2 * time.Minute)
				g.locked(func() { refuse(g.world) })
				g.sendLoad("b", 1, -3*time.Minute, time.Hour)
				time.Sleep(5 * time.Minute)
				require.NotEmpty(t, g.state("n").Repair.Refusal)
				before := g.repairQueries()
				time.Sleep(2 * time.Minute)
				require.Less(t, g.repairQueries()-before, 150, "retries are few")

				g.kill()
				g.locked(func() { g.blocked, g.isAtQuota = "", false })
				g = g.start("b", 0, nil)
				time.Sleep(time.Minute)
				require.True(t, g.isLive("min_over_time(twice[1h]) == 4 and count_over_time(n[1h]) == 60"))
				require.Empty(t, g.state("n").Repair.Refusal)
			})
		})
	}
}

func TestTheTimesAtWhichAStalledRuleHadFailedAreRepaired(t *testing.T) {
	scenario(t, `{record: n, expr: "errors * on () load"}`, func(t *testing.T, g *gateway) {
		g.send("errors", 3, -time.Minute, time.Hour)
		g.sendLoad("new", 1, -time.Minute, time.Hour)
		time.Sleep(time.Minute)
		g.sendLoad("old", 1, 0, time.Second)
		ended := promql.FPoint{T: time.Now().UnixMilli() + 1, F: math.Float64frombits(value.StaleNaN)}
		time.Sleep(time.Minute)
		g.inflict(faults{refused: "errors"}, 35*time.Second)
		g.heal(time.Minute)
		_, err := g.store(promql.Series{Metric: labels.FromStrings("__name__", "load", "pod", "old"), Floats: []promql.FPoint{ended}})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		rule, state := g.rule("n")
		require.Len(t, g.samples("n{}"), rule.Group.Grid.Span(rule.Group.Since, state.Done, math.MaxInt).N)
	})
}

func TestOnlyTheTimesThatKeepChangingBackOff(t *testing.T) {
	scenario(t, `{record: n, expr: "sum(count_over_time(load[30s]))"}`, func(t *testing.T, g *gateway) {
		began := time.Now()
		for i := range 200 {
			g.sendLoad("far", 1, -45*time.Second, -44*time.Second)
			if i > 20 && i < 180 {
				g.sendLoad(fmt.Sprint(i), 1, time.Until(began), time.Until(began)+time.Second)
			}
			time.Sleep(5 * time.Second)
		}
		rule, _ := g.rule("n")
		g.requireTheAnswersUntil(rule.Group, rule.Group.Rules, time.Now().Add(-90*time.Second).UnixMilli())
	})
}

func TestRulesThatOnlyLookLikeLoopsAreRepaired(t *testing.T) {
	for selector, rules := range map[string]string{
		`n{pod="all"}`: `{record: n, expr: "sum by (pod) (load)"}, {record: n, expr: "sum(n{pod!='all'})", labels: {pod: all}}`,
		`load{pod=""}`: `{record: load, expr: "sum without (pod) (load{pod!=''})"}`,
	} {
		t.Run(selector, func(t *testing.T) {
			scenario(t, rules, func(t *testing.T, g *gateway) {
				g.sendLoad("a", 1, -time.Minute, time.Hour)
				time.Sleep(2 * time.Minute)
				g.sendLoad("b", 2, -3*time.Minute, time.Hour)
				time.Sleep(30 * time.Second)
				require.True(t, g.isLive(fmt.Sprintf("min_over_time(%s[1h]) == 3", selector)))
				groups, err := g.ruler.Status(t.Context(), "")
				require.NoError(t, err)
				for _, u := range repair.Units(groups[0].Group) {
					require.Equal(t, repair.NoLoop, u.LoopIn(g.ruler.freshCatalog().tenants[""].index))
				}
			})
		})
	}
}

func TestALoopIsRepairedInOrderWithFewRevisions(t *testing.T) {
	scenario(t, `{record: ping, expr: "(pong or vector(0)) + count(load)"}, {record: pong, expr: ping + 10}`, func(t *testing.T, g *gateway) {
		g.sendLoad("a", 1, -time.Minute, time.Hour)
		time.Sleep(10 * time.Minute)
		g.sendLoad("b", 1, -11*time.Minute, time.Hour)
		time.Sleep(2 * time.Minute)
		totals := g.samples("pong{}")
		require.Len(t, totals, 72)
		for i, p := range totals {
			require.EqualValues(t, 12*(i+1), p.F)
		}
		g.locked(func() {
			for _, revision := range g.revisions {
				require.LessOrEqual(t, revision, 2)
			}
		})
	})
}

func TestALoopIsRepairedSoonAfterALongBacklog(t *testing.T) {
	const rules = `{record: ping, expr: "(pong or vector(0)) + count(load)"}, {record: pong, expr: ping + 10}`
	scenario(t, rules, func(t *testing.T, g *gateway) {
		const pods = 20
		began := time.Now()
		g.sendLoad("prompt", 1, -time.Minute, time.Hour)
		time.Sleep(3 * time.Minute)
		for pod := range pods {
			g.sendLoad(fmt.Sprint(pod), 1, time.Until(began)-time.Minute, 15*time.Minute)
			time.Sleep(17 * time.Second)
		}
		time.Sleep(90 * time.Second)
		for i, p := range g.samples("pong{}") {
			require.EqualValues(t, (pods+11)*(i+1), p.F)
		}
		g.locked(func() {
			for _, revision := range g.revisions {
				require.LessOrEqual(t, revision, 12)
			}
		})
	})
}

func TestAWindowThatIsLongerThanRetentionIsRepairedUntilASampleExpires(t *testing.T) {
	scenario(t, `{record: n, expr: "count(count_over_time(load[40d]))"}`, func(t *testing.T, g *gateway) {
		g.locked(func() { g.floor = time.Now().Add(-time.Hour).UnixMilli() })
		g.sendLoad("old", 1, -30*time.Minute, -29*time.Minute)
		time.Sleep(2 * time.Minute)
		g.sendLoad("b", 1, -3*time.Minute, time.Hour)
		time.Sleep(time.Minute)
		require.True(t, g.isLive("min_over_time(n[1h]) == 2"))
		require.Zero(t, g.state("n").Repair.GivenUp)

		g.locked(func() { g.floor = time.Now().Add(-10 * time.Minute).UnixMilli() })
		before := g.samples("n{}")
		g.sendLoad("c", 1, -4*time.Minute, time.Hour)
		time.Sleep(time.Minute)
		require.Equal(t, before, g.samples("n{}")[:len(before)])
		require.NotZero(t, g.state("n").Repair.GivenUp)
	})
}

func TestManyDeletionsBarOnlyTheirOwnTimes(t *testing.T) {
	scenario(t, `{record: n, expr: "sum(count_over_time(load[10s]))"}`, func(t *testing.T, g *gateway) {
		g.sendLoad("a", 1, -time.Minute, time.Hour)
		time.Sleep(10 * time.Minute)
		before := g.samples("n{}")
		want := slices.Repeat([]float64{4}, len(before))
		for i := 0; i < len(before); i += 3 {
			g.remove("load", repair.Stretch{From: before[i].T - 9000, To: before[i].T})
			want[i] = 2
		}
		g.sendLoad("b", 1, -11*time.Minute, time.Hour)
		time.Sleep(time.Minute)
		require.Equal(t, want, valuesIn(g.samples("n{}")[:len(before)], repair.Stretch{To: math.MaxInt64}))
	})
}

func TestEveryTimeShowsOneResultWhileItsSenderLags(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.load(`groups: [{name: g, interval: 1s, rules: [{record: n, expr: "topk(1, load)"}]}]`)
		r := rand.New(rand.NewPCG(1, 0))
		for i := range 900 {
			g.sendLoad(fmt.Sprint(r.IntN(5)), r.Float64(), -3*time.Second, -2*time.Second)
			time.Sleep(67 * time.Millisecond)
			if i > 200 {
				require.True(t, g.isLive("max_over_time(count(n)[8s:1s]) == 1 and count_over_time(count(n)[8s:1s]) == 8"), "at %d", i)
			}
		}
	})
}
