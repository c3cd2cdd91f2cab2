package ruler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
