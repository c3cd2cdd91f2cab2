package ruler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/level"
)

func TestOnlyAGroupThatRecordsAndSetsNoOffsetRunsBehind(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := newWorld(t, "a").gateways["a"]
		g.loadAsWritten(`groups:
- {name: plain, interval: 1s, rules: [{record: plain, expr: vector(1)}, {alert: Beside, expr: vector(1)}]}
- {name: zero, interval: 1s, query_offset: 0s, rules: [{record: zero, expr: vector(1)}]}
- {name: five, interval: 1s, query_offset: 5s, rules: [{record: five, expr: vector(1)}]}
- {name: alerts, interval: 1s, rules: [{alert: Alone, expr: vector(1)}]}`)
		time.Sleep(time.Minute)
		for name, behind := range map[string]int64{"plain": 15_000, "Beside": 15_000, "zero": 0, "five": 5000, "Alone": 0} {
			state := g.state(name)
			require.Equal(t, behind, state.Done-state.SampledAt, name)
			require.InDelta(t, time.Now().UnixMilli(), state.Done, 2000, name)
		}
	})
}

func TestFinalizingKeepsTheTimesOfSamplesAndTheAlerts(t *testing.T) {
	for _, interval := range []string{"1s", "10s", "1m"} {
		t.Run(interval, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t)
				w.level = level.Mended
				g := w.start("a", 0, nil)
				g.loadAsWritten("groups: [{name: g, interval: " + interval + ", rules: [{record: one, expr: vector(1)}, {alert: On, expr: one}]}]")
				time.Sleep(3 * time.Minute)
				rule, _ := g.rule("one")
				require.Zero(t, rule.Group.Offset)

				// The second owner has not heard of the new level at first.
				w.locked(func() { w.level = level.Grown })
				time.Sleep(70 * time.Second)
				g.kill()
				w.locked(func() { w.level = level.Mended })
				g = w.start("b", 0, nil)
				time.Sleep(20 * time.Second)
				w.locked(func() { w.level = level.Grown })
				time.Sleep(3 * time.Minute)

				state := g.state("one")
				require.EqualValues(t, 15_000, state.Done-state.SampledAt)
				samples := g.samples("one{}")
				require.GreaterOrEqual(t, samples[len(samples)-1].T, state.SampledAt)
				require.Less(t, time.Since(time.UnixMilli(state.Done)), time.Duration(rule.Group.Grid.Interval+1000)*time.Millisecond)
				for i, p := range samples {
					require.Equal(t, rule.Group.Grid.After(rule.Group.Since)+int64(i)*rule.Group.Grid.Interval, p.T)
				}
				require.False(t, g.hasResolved("On"))
			})
		})
	}
}

// Whether a window misses a sample depends on the two groups' times, which their names decide. So the alerts are in many groups.
func TestTheDefaultOffsetCutsNoWindowOfAnotherGroupsAlertShort(t *testing.T) {
	const readers = 8
	const reader = `, {name: h%[1]d, rules: [
  {alert: Rate%[1]d, expr: "rate(n[2m]) > 0", for: 2m},
  {alert: Offset%[1]d, expr: "n > n offset 1m", for: 2m},
  {alert: Subquery%[1]d, expr: "min_over_time(count_over_time(n[1m])[2m:1s]) == 1 and count_over_time(count_over_time(n[1m])[2m:1s]) == 120", for: 2m},
  {alert: Gone%[1]d, expr: "absent_over_time(n[1m])", for: 2m}]}`
	scenario(t, "", func(t *testing.T, g *gateway) {
		file := `groups: [{name: g, rules: [{record: n, expr: "sum(errors) * time()"}]}`
		for i := range readers {
			file += fmt.Sprintf(reader, i)
		}
		g.send("errors", 1, -time.Minute, time.Hour)
		g.loadAsWritten(file + "]")
		time.Sleep(7 * time.Minute)
		g.kill()
		time.Sleep(2 * time.Minute)
		g = g.start("b", 0, nil)
		time.Sleep(5 * time.Minute)
		for i := range readers {
			for _, name := range []string{"Rate", "Offset", "Subquery"} {
				name += fmt.Sprint(i)
				require.Equal(t, 1, g.firings(name), name)
				require.False(t, g.hasResolved(name), name)
			}
			require.Empty(t, g.notices(fmt.Sprint("Gone", i)))
		}
	})
}
