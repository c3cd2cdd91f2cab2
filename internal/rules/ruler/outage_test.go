package ruler

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

func TestRulesWaitForSendersThatAnotherShardHoldsUp(t *testing.T) {
	const rules = `{record: n, expr: "count_over_time(errors[20s])"}, {alert: Steady, expr: "count_over_time(errors[20s])"},
		{alert: Brief, expr: errors > 1}, {alert: Silent, expr: "absent_over_time(errors[20s])"}, {alert: Unaffected, expr: load > 1}`
	scenario(t, rules, func(t *testing.T, g *gateway) {
		g.start("b", 0, nil)
		g.send("errors", 1, -time.Minute, time.Minute)
		g.send("load", 1, 0, 2*time.Minute)
		g.send("load", 2, 2*time.Minute, 10*time.Minute)
		time.Sleep(time.Minute)
		activeAt := g.state("Steady").Alerts[0].ActiveAt

		g.inflict(faults{otherShardDown: true}, 2*time.Minute)
		require.Contains(t, g.state("n").Error, "which an outage has held up")
		require.NotEmpty(t, g.notices("Unaffected"))

		g.heal(30 * time.Second)
		g.send("errors", 1, -150*time.Second, -90*time.Second)
		g.send("errors", 2, -90*time.Second, -time.Minute)
		g.send("errors", 1, -time.Minute, 2*time.Minute)
		time.Sleep(90 * time.Second)
		require.Len(t, g.samples(`n{owner="docks"}`), 30)
		require.Equal(t, activeAt, g.state("Steady").Alerts[0].ActiveAt)
		require.False(t, g.hasResolved("Steady"))
		require.NotEmpty(t, g.notices("Brief"))
		require.Empty(t, g.notices("Silent"))
	})
}

func TestAnAlertOnSilenceFiresInALongOutage(t *testing.T) {
	scenario(t, `{alert: Steady, expr: errors}, {alert: Silent, expr: "absent(errors)"}`, func(t *testing.T, g *gateway) {
		g.send("errors", 1, -time.Minute, time.Minute)
		time.Sleep(time.Minute)
		g.inflict(faults{otherShardDown: true}, 6*time.Minute)
		require.NotEmpty(t, g.notices("Silent"))
		require.False(t, g.hasResolved("Steady"))
	})
}

func TestRulesWaitForASenderThatCatchesUpSlowly(t *testing.T) {
	for name, f := range map[string]faults{"all nodes": {nodesDown: true}, "another shard": {otherShardDown: true}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, `{record: n, expr: "count_over_time(errors[20s])"}, {alert: Steady, expr: errors}`, func(t *testing.T, g *gateway) {
				g.send("errors", 1, -time.Minute, time.Minute)
				time.Sleep(time.Minute)
				g.inflict(f, 20*time.Minute)
				for lag := 20 * time.Minute; lag > 0; lag -= 2 * time.Minute { // It sends at three times its usual rate.
					g.heal(time.Minute)
					g.send("errors", 1, -lag-time.Minute, -lag+2*time.Minute)
				}
				g.send("errors", 1, 0, time.Minute)
				time.Sleep(time.Minute)
				require.False(t, g.hasResolved("Steady"))
				require.Len(t, g.samples(`n{owner="docks"}`), 32*6)
			})
		})
	}
}

func TestAnEditDuringAnOutageResolvesNothing(t *testing.T) {
	const steady = `{alert: Steady, expr: "count_over_time(errors[20s])"}`
	scenario(t, steady, func(t *testing.T, g *gateway) {
		g.send("errors", 1, -time.Minute, time.Minute)
		time.Sleep(time.Minute)
		g.inflict(faults{otherShardDown: true}, time.Minute)
		g.load(groupOf("g", steady+", {record: one, expr: vector(1)}"))
		time.Sleep(time.Minute)
		require.False(t, g.hasResolved("Steady"))
	})
}

func TestKnownAFewSendersThatAnOutageHoldsUpLeaveADip(t *testing.T) {
	scenario(t, `{record: n, expr: 'count(last_over_time({__name__=~"errors|load"}[20s]))'}`, func(t *testing.T, g *gateway) {
		g.send("errors", 1, -time.Minute, time.Minute)
		g.send("load", 1, -time.Minute, 10*time.Minute)
		time.Sleep(time.Minute)
		g.inflict(faults{otherShardDown: true}, time.Minute)
		g.send("errors", 1, -time.Minute, 5*time.Minute)
		g.heal(time.Minute)
		var broken error
		for _, p := range g.samples("n{}") {
			if p.F != 2 {
				broken = fmt.Errorf("it recorded %v of 2 series", p.F)
			}
		}
		knownbug.Open(t, "a dip from few senders", broken)
	})
}

func TestKnownABriefAlertInALongOutageOfSomeShardsIsMissed(t *testing.T) {
	scenario(t, `{alert: Brief, expr: errors > 1}`, func(t *testing.T, g *gateway) {
		g.send("errors", 1, -time.Minute, time.Minute)
		time.Sleep(time.Minute)
		g.inflict(faults{otherShardDown: true}, 8*time.Minute)
		g.send("errors", 2, -2*time.Minute, -time.Minute)
		g.send("errors", 1, -time.Minute, 5*time.Minute)
		g.heal(3 * time.Minute)
		var broken error
		if len(g.notices("Brief")) == 0 {
			broken = errors.New("it was never sent")
		}
		knownbug.Open(t, "an alert in a long backlog", broken)
	})
}
