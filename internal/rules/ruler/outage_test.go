package ruler

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/suite"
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

const countOfBoth = `{record: n, expr: 'count(last_over_time({__name__=~"errors|load"}[20s]))'}`

// dip returns an error if n has ever been anything but 2.
func (w *world) dip() error {
	for _, p := range w.samples("n{}") {
		if p.F != 2 {
			return fmt.Errorf("it recorded %v for 2", p.F)
		}
	}
	return nil
}

// holdUpErrors has an outage stop the sender of errors, and not that of load.
func (w *world) holdUpErrors(length time.Duration) {
	w.send("errors", 1, -time.Minute, time.Minute)
	w.send("load", 1, -time.Minute, time.Hour)
	time.Sleep(time.Minute)
	w.inflict(faults{otherShardDown: true}, length)
}

func TestAFewSendersThatAnOutageHoldsUpLeaveNoDip(t *testing.T) {
	scenario(t, countOfBoth+`, {alert: Few, expr: n < 2}`, func(t *testing.T, g *gateway) {
		g.holdUpErrors(time.Minute)
		g.send("errors", 1, -time.Minute, 5*time.Minute)
		g.heal(time.Minute)
		require.NoError(t, g.dip())
		require.Len(t, g.samples("n{}"), 3*6)
		require.Empty(t, g.notices("Few"))
	})
}

func TestOneSenderThatCatchesUpSlowlyLeavesNoDip(t *testing.T) {
	scenario(t, countOfBoth, func(t *testing.T, g *gateway) {
		g.holdUpErrors(20 * time.Minute)
		for lag := 20 * time.Minute; lag > 0; lag -= 2 * time.Minute {
			g.heal(time.Minute)
			g.send("errors", 1, -lag-time.Minute, -lag+2*time.Minute)
		}
		g.send("errors", 1, 0, time.Minute)
		time.Sleep(time.Minute)
		require.NoError(t, g.dip())
		require.Len(t, g.samples("n{}"), 32*6)
	})
}

func TestTheLastSecondsOfABacklogLeaveNoDip(t *testing.T) {
	scenario(t, `{record: n, expr: "count_over_time(errors[2m])"}`, func(t *testing.T, g *gateway) {
		g.send("errors", 1, -2*time.Minute, time.Minute)
		time.Sleep(time.Minute)
		g.inflict(faults{nodesDown: true}, 5*time.Minute)
		for lag := 5 * time.Minute; lag > -5*time.Second; lag -= 5 * time.Second { // It sends at twice its usual rate.
			g.send("errors", 1, -lag, -lag+10*time.Second)
			g.heal(5 * time.Second)
		}
		g.send("errors", 1, 0, 3*time.Minute)
		time.Sleep(115 * time.Second)
		recorded := g.samples(`n{owner="docks"}`)
		require.Len(t, recorded, 13*6)
		for _, p := range recorded {
			require.EqualValues(t, 24, p.F)
		}
	})
}

func TestRulesStopRecordingOnceWritesAreStuck(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.load(`groups: [{name: g, interval: 1s, rules: [{record: n, expr: "sum(errors)"}]}]`)
		g.holdUpErrors(2 * time.Second)
		recorded := len(g.samples("n{}"))
		time.Sleep(2 * time.Second)
		require.Len(t, g.samples("n{}"), recorded)
		g.heal(2 * time.Second) // It was too short for an outage.
		require.WithinDuration(t, time.Now(), time.UnixMilli(g.state("n").Done), 1500*time.Millisecond)
	})
}

func TestASenderThatIsOnlyALittleBehindLeavesNoDip(t *testing.T) {
	scenario(t, `{record: n, expr: "sum(count_over_time(errors[1m])) / 6"}`, func(t *testing.T, g *gateway) {
		g.holdUpErrors(time.Minute)
		g.send("errors", 1, -time.Minute, 20*time.Second)
		g.heal(45 * time.Second)
		g.send("errors", 1, -25*time.Second, 5*time.Minute)
		time.Sleep(2 * time.Minute)
		require.NoError(t, g.dip())
		require.Len(t, g.samples("n{}"), 29)
	})
}

func TestARuleTrailsTheLastSecondsOfABacklog(t *testing.T) {
	scenario(t, `{record: n, expr: errors}, {record: m, expr: n}, {alert: High, expr: m > 1}`, func(t *testing.T, g *gateway) {
		g.holdUpErrors(time.Minute)
		g.send("errors", 2, -time.Minute, 20*time.Second)
		g.heal(45 * time.Second)
		require.Len(t, g.samples(`n{owner="docks"}`), 14) // up to the last sample, at 135 s
		require.NotEmpty(t, g.notices("High"))
	})
}

func TestASenderThatNeedsOverTwiceTheOutageLeavesNoDip(t *testing.T) {
	scenario(t, countOfBoth, func(t *testing.T, g *gateway) {
		g.holdUpErrors(4 * time.Minute)
		for lag := 4 * time.Minute; lag > 0; lag -= 20 * time.Second { // It sends at 4/3 of its usual rate.
			g.heal(time.Minute)
			g.send("errors", 1, -lag-time.Minute, -lag+20*time.Second)
			if lag == time.Minute {
				go g.kill()
				g = g.start("b", 0, nil)
			}
		}
		g.send("errors", 1, 0, time.Hour)
		time.Sleep(time.Minute)
		require.NoError(t, g.dip())
		require.Len(t, g.samples("n{}"), 18*6)
	})
}

func TestASenderThatNeverCatchesUpStopsNoRuleForGood(t *testing.T) {
	scenario(t, countOfBoth, func(t *testing.T, g *gateway) {
		g.holdUpErrors(time.Minute)
		for range 8 * 12 {
			g.heal(5 * time.Second)
			g.send("errors", 1, -65*time.Second, -time.Minute)
		}
		require.WithinDuration(t, time.Now(), time.UnixMilli(g.state("n").Done), 11*time.Second)
	})
}

func TestARuleWaitsIfItsSendersAreTooManyToCheck(t *testing.T) {
	scenario(t, countOfBoth, func(t *testing.T, g *gateway) {
		g.holdUpErrors(0)
		g.inflict(faults{otherShardDown: true, tooLarge: "__metric__"}, time.Minute)
		g.send("errors", 1, -time.Minute, 5*time.Minute)
		g.heal(time.Minute)
		require.NoError(t, g.dip())
		require.Len(t, g.samples("n{}"), 3*6)
	})
}

func TestADeadSenderHoldsAlertsBackOnlyBriefly(t *testing.T) {
	const alerts = `, {alert: Chained, expr: n < 2}, {alert: Direct, expr: 'count(last_over_time({__name__=~"errors|load"}[20s])) < 2'}`
	scenario(t, countOfBoth+alerts, func(t *testing.T, g *gateway) {
		g.holdUpErrors(40 * time.Second)
		time.Sleep(4 * time.Minute)
		require.Empty(t, slices.Concat(g.notices("Direct"), g.notices("Chained")), "the sender may only be held up")
		time.Sleep(40 * time.Second)
		require.NotEmpty(t, g.notices("Direct"))
		require.NotEmpty(t, g.notices("Chained"))
		time.Sleep(20 * time.Minute)

		g.heal(270 * time.Second)
		require.WithinDuration(t, time.Now(), time.UnixMilli(g.state("Chained").Done), 11*time.Second)
		require.Nil(t, g.state("Direct").Replay)
	})
}

func TestASeriesThatIsMarkedStaleHoldsNothingUp(t *testing.T) {
	scenario(t, countOfBoth, func(t *testing.T, g *gateway) {
		g.send("errors", math.Float64frombits(value.StaleNaN), time.Minute, 61*time.Second)
		g.holdUpErrors(2 * time.Minute)
		require.Len(t, g.samples("n{}"), 3*6)
	})
}

func TestARuleThatAnAlertReadsLeavesNoDipInALongOutage(t *testing.T) {
	scenario(t, countOfBoth+`, {alert: Many, expr: n > 2}`, func(t *testing.T, g *gateway) {
		g.holdUpErrors(6 * time.Minute)
		g.send("errors", 1, -6*time.Minute, 5*time.Minute)
		g.heal(3 * time.Minute)
		require.NoError(t, g.dip())
		require.Len(t, g.samples("n{}"), 10*6)
	})
}

func TestARuleWaitsOutAnOutageOfHours(t *testing.T) {
	suite.Large(t)
	scenario(t, countOfBoth, func(t *testing.T, g *gateway) {
		g.send("load", 1, 0, 3*time.Hour)
		g.holdUpErrors(125 * time.Minute)
		g.send("errors", 1, -125*time.Minute, 5*time.Minute)
		g.heal(3 * time.Minute)
		require.NoError(t, g.dip())
		require.Len(t, g.samples("n{}"), 129*6)
	})
}

func TestAlertsGoAheadOfTheRulesThatWaitForSenders(t *testing.T) {
	const alerts = `{alert: Steady, expr: m > 0}, {alert: High, expr: "min_over_time(m[30s]) > 40", for: 20s},
		{alert: Hidden, expr: m == 21, for: 20s}, {alert: Gone, expr: absent(m)}`
	const sum = `{record: n, expr: 'sum(last_over_time({__name__=~"errors|load"}[20s]))'}`
	for name, file := range map[string]string{
		"one group":    groupOf("g", sum+", {record: m, expr: n}, "+alerts),
		"alerts first": groupOf("g", alerts+", "+sum+", {record: m, expr: n}"),
		"three groups": fmt.Sprintf(`groups: [{name: g, interval: 10s, rules: [%s]}, {name: h, interval: 10s, rules: [{record: m, expr: n}]},
			{name: i, interval: 5s, rules: [%s]}]`, sum, alerts),
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, "", func(t *testing.T, g *gateway) {
				g.send("errors", 1, -time.Minute, time.Minute)
				g.send("load", 1, -time.Minute, 8*time.Minute)
				g.send("load", 50, 8*time.Minute, 10*time.Minute)
				g.send("load", 1, 10*time.Minute, time.Hour)
				g.load(file)
				time.Sleep(time.Minute)
				gone := len(g.notices("Gone")) // It fires until m has its first result.
				g.inflict(faults{otherShardDown: true}, 8*time.Minute+10*time.Second)
				require.NotEmpty(t, g.notices("High"))
				require.False(t, g.hasResolved("High"))
				require.LessOrEqual(t, len(g.samples("n{}")), 7)
				time.Sleep(110 * time.Second)
				require.True(t, g.hasResolved("High"))
				high := len(g.notices("High"))

				g.send("errors", 20, -10*time.Minute, -9*time.Minute)
				g.send("errors", 1, -9*time.Minute, 10*time.Minute)
				g.heal(5 * time.Minute)
				require.Len(t, g.samples("n{}"), 16*6)
				for _, p := range g.samples("m{}") {
					require.Contains(t, []float64{2, 21, 51}, p.F)
				}
				require.False(t, g.notices("Hidden")[0].resolved())
				require.True(t, g.hasResolved("Hidden"))
				require.False(t, g.hasResolved("Steady"))
				for _, n := range slices.Concat(g.notices("High")[high:], g.notices("Gone")[gone:]) {
					require.True(t, n.resolved(), n.Labels)
				}
				require.Nil(t, g.state("High").Replay)
			})
		})
	}
}

func TestAnAlertGoesAheadOfARuleWhoseSendersCannotBeChecked(t *testing.T) {
	scenario(t, countOfBoth+`, {alert: Few, expr: n < 2}`, func(t *testing.T, g *gateway) {
		g.holdUpErrors(time.Minute)
		g.inflict(faults{otherShardDown: true, refused: "__metric__"}, 5*time.Minute)
		require.NoError(t, g.dip())
		require.NotEmpty(t, g.notices("Few"))
	})
}

func TestAnAlertWaitsForTheRuleThatItReadsOnlyWhileABacklogGainsGround(t *testing.T) {
	for _, outage := range []time.Duration{170 * time.Second, 280 * time.Second} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			const alerts = `, {record: m, expr: n}, {alert: Few, expr: m < 2}, {alert: Spike, expr: "spike > on() m"}, {alert: Alone, expr: spike}`
			scenario(t, countOfBoth+alerts, func(t *testing.T, g *gateway) {
				g.holdUpErrors(outage)
				g.send("spike", 5, 3*time.Minute, time.Hour)
				for lag := outage; lag > time.Minute; lag -= 5 * time.Second {
					g.heal(15 * time.Second)
					g.send("errors", 1, -lag-15*time.Second, -lag+5*time.Second)
				}
				require.Contains(t, g.state("n").Error, "which an outage has held up")
				require.NotEmpty(t, g.notices("Alone"))
				require.Empty(t, g.notices("Few"))

				stoppedAt := time.Now()
				time.Sleep(8 * time.Minute)
				require.NotEmpty(t, g.notices("Spike"))
				require.NotEmpty(t, g.notices("Few"))
				require.WithinDuration(t, stoppedAt, g.notices("Few")[0].at, 5*time.Minute)
			})
		})
	}
}

func TestABriefAlertInALongOutageOfSomeShardsIsSent(t *testing.T) {
	scenario(t, `{alert: Brief, expr: errors > 1}`, func(t *testing.T, g *gateway) {
		g.holdUpErrors(8 * time.Minute)
		g.send("errors", 2, -2*time.Minute, -time.Minute)
		g.send("errors", 1, -time.Minute, 5*time.Minute)
		g.heal(3 * time.Minute)
		require.NotEmpty(t, g.notices("Brief"))
		require.False(t, g.notices("Brief")[0].resolved())
		time.Sleep(time.Minute)
		require.True(t, g.hasResolved("Brief"))
	})
}

func TestTheNextOwnerSendsOnlyTheFiringsThatWereMissed(t *testing.T) {
	scenario(t, `{alert: Sent, expr: spike > 1}, {alert: Missed, expr: errors > 1, for: 5m}`, func(t *testing.T, g *gateway) {
		g.send("spike", 2, 2*time.Minute, 3*time.Minute)
		g.send("spike", 1, 3*time.Minute, 4*time.Minute)
		g.holdUpErrors(resolvedFor + 10*time.Minute)
		require.True(t, g.hasResolved("Sent"))
		sent := len(g.notices("Sent"))
		g.kill()
		g = g.start("b", 0, nil)

		g.send("errors", 2, -2*time.Minute, 4*time.Minute) // The first evaluation sees only four minutes of it.
		g.send("errors", 1, 4*time.Minute, 10*time.Minute)
		g.heal(6 * time.Minute)
		require.True(t, g.hasResolved("Missed"))
		require.False(t, g.notices("Missed")[0].resolved())
		require.Nil(t, g.state("Missed").Replay)
		for _, n := range g.notices("Sent")[sent:] {
			require.True(t, n.resolved())
		}
	})
}
