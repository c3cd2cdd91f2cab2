package ruler

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

// sendMany gives so many series one sample each.
func (w *world) sendMany(series int) {
	for i := range series {
		w.scrape(0, time.Second, "__name__", "many", "i", fmt.Sprint(i))
	}
}

func TestATimeHasOneResultHoweverManyAlertsWaitForTheRegisters(t *testing.T) {
	scenario(t, `{alert: Busiest, expr: "topk(1, load) or last_over_time(many[70s])"}`, func(t *testing.T, g *gateway) {
		g.sendLeaders()
		time.Sleep(time.Minute)
		g.sendMany(maxUnwritten / 10)
		g.inflict(faults{registersDown: true}, 70*time.Second)
		g.kill()
		g.heal(0)
		g = g.start("b", 0, nil)
		time.Sleep(time.Minute)
		require.False(t, g.isLive(`sum(count_over_time(ALERTS{pod!=""}[3m])) > 18`))
		require.True(t, g.isLive(`sum(count_over_time(ALERTS{pod!=""}[2m] offset 30s)) == 12`))
	})
}

func TestNoSampleOfManyAlertsIsDroppedWhileItWaits(t *testing.T) {
	for name, f := range map[string]faults{"for the registers": {registersDown: true}, "for full disks": {disksFull: true}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, "", func(t *testing.T, g *gateway) {
				g.load(`groups: [{name: g, interval: 1s, rules: [{alert: Busiest, expr: "last_over_time(many[70s])"}]}]`)
				time.Sleep(5 * time.Second)
				g.sendMany(100)
				g.inflict(f, 90*time.Second)
				g.heal(time.Minute)
				require.True(t, g.isLive(`sum(count_over_time(ALERTS{i!=""}[1h])) == 7000`))
				require.False(t, g.isLive(`ALERTS{i!=""}`))
				require.Empty(t, g.state("Busiest").Unwritten)
			})
		})
	}
}

func TestRunsAreTakenInPortions(t *testing.T) {
	a, b := labels.FromStrings("i", "a"), labels.FromStrings("i", "b")
	runs := joinRuns([]sampleRun{{Labels: a, Time: 10}, {Labels: a, Time: 20, More: 2, Step: 10}, {Labels: b, Time: 20}, {Labels: b, Time: 40}}, 10)
	require.Len(t, runs, 3)
	out, rest := takeSamples(runs, 3)
	require.Equal(t, 3, out.Len())
	require.Equal(t, []sampleRun{{Labels: b, Time: 20}, {Labels: a, Time: 40, Step: 10}, {Labels: b, Time: 40}}, rest)
}

func TestNoSampleOfFlappingAlertsIsLostWhileItWaits(t *testing.T) {
	const file = `groups: [{name: g, interval: 1s, rules: [{alert: Flaps, expr: "last_over_time(many[70s]) and on () vector(time()) % 2 < 1"}]}]`
	for name, c := range map[string]struct {
		faults
		edited string
	}{
		"no fault":             {},
		"for the registers":    {faults: faults{registersDown: true}},
		"for full disks":       {faults: faults{disksFull: true}},
		"and is then edited":   {faults{disksFull: true}, `groups: [{name: g, interval: 2s, rules: [{alert: Flaps, expr: none}]}]`},
		"and is then replaced": {faults{disksFull: true}, groupOf("g", `{alert: Other, expr: none}`)},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, "", func(t *testing.T, g *gateway) {
				g.load(file)
				time.Sleep(5 * time.Second)
				g.sendMany(100)
				g.inflict(c.faults, 90*time.Second)
				require.Less(t, len(g.state("Flaps").Unwritten), maxUnwritten+1000)
				g.heal(0)
				if c.edited != "" {
					g.load(c.edited)
				}
				time.Sleep(2 * time.Minute)
				require.True(t, g.isLive(`sum(count_over_time(ALERTS{i!=""}[1h])) == 3500`))
				require.True(t, g.isLive(`sum(count_over_time(ALERTS{i!=""}[5m:1s])) == 3500`), "each sample has its stale marker")
			})
		})
	}
}
