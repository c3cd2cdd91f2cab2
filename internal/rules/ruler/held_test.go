package ruler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheFirstSecondsOfAnOutageLeaveNoDip(t *testing.T) {
	for _, unnoticed := range []time.Duration{0, 2 * time.Second} {
		t.Run(unnoticed.String(), func(t *testing.T) {
			scenario(t, "", func(t *testing.T, g *gateway) {
				g.start("b", 0, nil)
				g.load(`groups: [{name: g, interval: 1s, rules: [{record: n, expr: "sum(count_over_time(errors[10s]))"}]}]`)
				g.send("errors", 1, -time.Minute, time.Minute)
				time.Sleep(time.Minute)
				f := faults{writeWaitsSince: time.Now()}
				g.inflict(f, unnoticed)
				f.otherShardDown = true
				g.inflict(f, time.Minute-unnoticed)
				g.send("errors", 1, -time.Minute, 5*time.Minute)
				g.heal(time.Minute)
				require.NoError(t, g.dip())
				require.Greater(t, len(g.samples("n{}")), 175)
			})
		})
	}
}

func TestASenderThatWaitsForASilentGatewayLeavesNoDip(t *testing.T) {
	for _, id := range []string{"a", "b"} {
		for _, length := range []time.Duration{3 * time.Second, 33 * time.Second} {
			t.Run(fmt.Sprint(id, length), func(t *testing.T) {
				scenario(t, "", func(t *testing.T, g *gateway) {
					g.start("b", 0, nil)
					paused := g.gateways[id]
					g.locked(func() { paused.holding = true })
					g.load(`groups: [{name: g, interval: 1s, rules: [{record: n, expr: "sum(count_over_time(errors[10s]))"}]}]`)
					g.send("errors", 1, -time.Minute, time.Minute)
					time.Sleep(59 * time.Second)
					resume := make(chan struct{})
					g.locked(func() { paused.resume = resume })
					time.Sleep(length)
					g.locked(func() { paused.resume = nil })
					close(resume)
					time.Sleep(3 * time.Second) // The sender backs off.
					g.send("errors", 1, -length-2*time.Second, 5*time.Minute)
					time.Sleep(10 * time.Second)
					require.NoError(t, g.dip())
					g.requireOnTime("n", 10*time.Second)
				})
			})
		}
	}
}

func TestOneSenderThatBarelyGainsGroundLeavesNoDip(t *testing.T) {
	for _, outage := range []time.Duration{20 * time.Second, time.Minute, 4 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			scenario(t, countOfBoth, func(t *testing.T, g *gateway) {
				g.holdUpErrors(outage)
				for lag := outage; lag > 0; lag -= time.Second / 2 { // It sends at 1.11 times its usual rate.
					g.send("errors", 1, -lag, 1-lag)
					g.heal(4500 * time.Millisecond)
				}
				g.send("errors", 1, 0, time.Hour)
				time.Sleep(time.Minute)
				require.NoError(t, g.dip())
				require.Len(t, g.samples("n{}"), 12+int(outage/time.Second))
			})
		})
	}
}
