package ruler

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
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

// restartSendersGateway kills a gateway that has the sender of errors, which tries again some time after the gateway is back.
func (g *gateway) restartSendersGateway(id string, down, backOff time.Duration) {
	g.start("b", 0, nil)
	killed := g.gateways[id]
	g.locked(func() { killed.holding = true })
	g.load(`groups: [{name: g, interval: 1s, query_offset: 2s, rules: [{record: n, expr: "sum(count_over_time(errors[10s]))"}]}]`)
	g.send("errors", 1, -time.Minute, time.Minute)
	time.Sleep(59 * time.Second)
	go killed.kill()
	time.Sleep(down)
	g.start(id, 0, nil)
	time.Sleep(backOff)
	g.send("errors", 1, time.Second-down-backOff, 5*time.Minute)
	time.Sleep(45 * time.Second)
}

func TestAGatewayThatComesBackWaitsForItsSenders(t *testing.T) {
	for _, id := range []string{"a", "b"} {
		for _, backOff := range []time.Duration{5 * time.Second, 26 * time.Second} { // as Prometheus, and as vmagent
			t.Run(fmt.Sprint(id, backOff), func(t *testing.T) {
				scenario(t, "", func(t *testing.T, g *gateway) {
					g.restartSendersGateway(id, 36*time.Second, backOff)
					require.NoError(t, g.dip())
					require.Greater(t, len(g.samples("n{}")), 140)
					g.gateways[id].requireOnTime("n", 10*time.Second)
				})
			})
		}
	}
}

func TestABacklogThatComesOutOfOrderAfterARestartLeavesNoDip(t *testing.T) {
	for _, id := range []string{"a", "b"} {
		t.Run(id, func(t *testing.T) {
			scenario(t, "", func(t *testing.T, g *gateway) {
				// One queue brings the newest samples 5 s after the gateway is back, and another the older ones 15 s later.
				time.AfterFunc(100*time.Second, func() { g.send("errors", 1, -5*time.Second, time.Second) })
				g.restartSendersGateway(id, 36*time.Second, 20*time.Second)
				for _, p := range g.samples("n{}") {
					require.GreaterOrEqual(t, p.F, 2.0)
				}
				require.Greater(t, len(g.samples("n{}")), 155)
			})
		})
	}
}

func TestOneScrapeThatComesAfterTheRestOfAnOutagesBacklogLeavesNoDip(t *testing.T) {
	scenario(t, "", func(_ *testing.T, g *gateway) {
		g.loadWithOffset(steadyRules)
		g.holdUpErrors(40 * time.Second)
		g.send("errors", 1, -35*time.Second, time.Hour)
		g.heal(40 * time.Second)
		g.send("errors", 1, -80*time.Second, -79*time.Second)
		time.Sleep(10 * time.Second)
		g.requireNoGap()
	})
}

func TestAHoleThatIsNeverFilledHoldsARuleOnlyWhileSendersBackOff(t *testing.T) {
	scenario(t, "", func(_ *testing.T, g *gateway) {
		g.load(countEachSecond)
		g.holdUpErrors(40 * time.Second)
		g.send("errors", 1, -35*time.Second, time.Hour)
		g.heal(50 * time.Second)
		g.requireOnTime("n", 10*time.Second)
	})
}

const countEachSecond = `groups: [{name: g, interval: 1s, rules: [{record: n, expr: "sum(count_over_time(errors[10s]))"}]}]`

// pause stops a gateway for a while.
func (g *gateway) pause(length time.Duration) {
	resume := make(chan struct{})
	g.locked(func() { g.resume = resume })
	time.Sleep(length)
	g.locked(func() { g.resume = nil })
	close(resume)
}

func TestASlowBacklogBehindASilentGatewayLeavesNoDip(t *testing.T) {
	for _, id := range []string{"a", "b"} {
		t.Run(id, func(t *testing.T) {
			scenario(t, "", func(t *testing.T, g *gateway) {
				g.load(countEachSecond)
				g.sendThrough(id).pause(51 * time.Second)
				g.catchUp(50 * time.Second)
				require.NoError(t, g.dip())
				g.requireOnTime("n", 10*time.Second)
			})
		})
	}
}

// sendThrough starts a second gateway, and gives one of the two a sender of errors. It returns that one, just before the samples end.
func (g *gateway) sendThrough(id string) *gateway {
	g.start("b", 0, nil)
	used := g.gateways[id]
	g.locked(func() { used.holding = true })
	g.send("errors", 1, -time.Minute, time.Minute)
	time.Sleep(59 * time.Second)
	return used
}

func TestAQuickRestartOfTheOnlyGatewayLeavesNoDip(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.load(countEachSecond)
		g.send("errors", 1, -time.Minute, time.Minute)
		time.Sleep(59 * time.Second)
		g.kill()
		time.Sleep(2 * time.Second)
		g = g.start("a", 0, nil)
		time.Sleep(4 * time.Second)
		g.send("errors", 1, time.Until(time.Now().Truncate(time.Minute)), time.Hour)
		time.Sleep(15 * time.Second)
		uptime, _ := g.ruler.savedUptime()
		require.Empty(t, uptime.Outages)
		require.NoError(t, g.dip())
		g.requireOnTime("n", 10*time.Second)
	})
}

func TestAFiringBehindASilentGatewayIsSent(t *testing.T) {
	for _, id := range []string{"a", "b"} {
		t.Run(id, func(t *testing.T) {
			scenario(t, "", func(t *testing.T, g *gateway) {
				g.start("b", 0, nil)
				paused := g.gateways[id]
				g.locked(func() { paused.holding = true })
				g.load(`groups: [{name: g, interval: 1s, rules: [{alert: High, expr: errors > 1}, {alert: Higher, expr: errors > 2}]}]`)
				g.send("errors", 1, -time.Minute, time.Minute)
				time.Sleep(59 * time.Second)
				resume := make(chan struct{})
				g.locked(func() { paused.resume = resume })
				time.Sleep(28 * time.Second)
				g.locked(func() { paused.resume = nil })
				close(resume)
				time.Sleep(3 * time.Second)
				g.send("errors", 1, -30*time.Second, -25*time.Second)
				g.send("errors", 2, -25*time.Second, -15*time.Second)
				g.send("errors", 1, -15*time.Second, 5*time.Minute)
				time.Sleep(20 * time.Second)
				require.NotEmpty(t, g.notices("High"))
				require.Empty(t, g.notices("Higher"))
				require.Nil(t, g.state("High").Replay)
			})
		})
	}
}

func TestASilentGatewayEndsNoAlertOfItsSenders(t *testing.T) {
	const rules = `{alert: Firing, expr: "last_over_time(errors[20s])"}, {alert: Pending, expr: "last_over_time(errors[20s])", for: 1h}, {alert: Cured, expr: load > 1}`
	for _, id := range []string{"a", "b"} {
		for _, down := range []time.Duration{45 * time.Second, 2 * time.Minute} {
			t.Run(fmt.Sprint(id, down), func(t *testing.T) {
				scenario(t, rules, func(t *testing.T, g *gateway) {
					g.send("load", 2, 0, 80*time.Second)
					g.send("load", 1, 80*time.Second, time.Hour)
					killed := g.sendThrough(id)
					pending := g.state("Pending").Alerts
					go killed.kill()
					time.Sleep(down)
					require.True(t, g.hasResolved("Cured"))
					g = g.start(id, 0, nil)
					time.Sleep(11 * time.Second)
					g.send("errors", 1, -down-10*time.Second, time.Hour)
					time.Sleep(5 * time.Minute)
					require.False(t, g.hasResolved("Firing"))
					require.Equal(t, pending, g.state("Pending").Alerts)
				})
			})
		}
	}
}

func TestARuleWhoseSelectorWasEmptyWaitsForTheBacklogOfUp(t *testing.T) {
	const rules = `{record: n, expr: "sum(last_over_time(crashes[5s])) or vector(0)"}, {alert: Crashing, expr: "last_over_time(crashes[5s])"},
		{record: other, expr: 'sum(crashes{job="other"}) or vector(0)'}`
	for name, hold := range map[string]func(*gateway){
		"an outage":        func(g *gateway) { g.holdUpErrors(50 * time.Second) },
		"a silent gateway": func(g *gateway) { g.sendThrough("b").pause(51 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			atEachLevel(t, rules, func(t *testing.T, g *gateway) {
				g.send("up", 1, -time.Minute, time.Minute)
				hold(g)
				require.WithinDuration(t, time.Now(), time.UnixMilli(g.state("other").Done), 11*time.Second)
				for lag := 50 * time.Second; lag > 0; lag -= 5 * time.Second {
					g.heal(5 * time.Second)
					g.send("up", 1, -lag-5*time.Second, -lag+5*time.Second)
					if lag == 45*time.Second || lag == 20*time.Second {
						g.send("crashes", 1, -lag-5*time.Second, -lag+5*time.Second)
						g.send("crashes", math.Float64frombits(value.StaleNaN), time.Second-lag, 2*time.Second-lag)
					}
				}
				g.send("up", 1, 0, time.Hour)
				time.Sleep(3 * time.Minute)
				require.True(t, g.isLive("sum_over_time(n[1h]) == 2"))
				require.Equal(t, 2, g.firings("Crashing"))
			})
		})
	}
}

func TestRulesWaitForASendersFirstSeriesOfASelector(t *testing.T) {
	for name, hold := range map[string]func(*gateway){
		"an outage":        func(g *gateway) { g.holdUpErrors(50 * time.Second) },
		"a silent gateway": func(g *gateway) { g.sendThrough("b").pause(51 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			atEachLevel(t, `{record: n, expr: max(load)}, {alert: High, expr: load > 1}`, func(t *testing.T, g *gateway) {
				g.sendLoad("steady", 1, -time.Minute, time.Hour)
				g.send("up", 1, -time.Minute, time.Minute)
				hold(g)
				g.send("up", 1, -50*time.Second, time.Hour)
				g.sendLoad("held", 2, -40*time.Second, -20*time.Second)
				g.sendLoad("held", 1, -20*time.Second, time.Hour)
				g.heal(2 * time.Minute)
				require.True(t, g.isLive("sum_over_time(n[1h]) - count_over_time(n[1h]) == 2"))
				require.Equal(t, 1, g.firings("High"))
			})
		})
	}
}

func TestRulesWaitForASenderThatBacksOffForAMinuteAfterAnOutage(t *testing.T) {
	scenario(t, "", func(_ *testing.T, g *gateway) {
		g.loadWithOffset(steadyRules)
		g.holdUpErrors(70 * time.Second)
		g.heal(time.Minute)
		g.send("errors", 1, -130*time.Second, time.Hour)
		time.Sleep(30 * time.Second)
		g.requireNoGap()
	})
}

const queueRules = `{alert: ForLong, expr: sum(load) > 50, for: 50s}, {alert: AtOnce, expr: sum(load) > 50}`

// sendBesideAnEndedSeries ends a series of load unmarked, 25 s before restartBriefly stops a gateway. Another, which is never held up,
// is high for 25 s, low from then for some time, and high for 25 s.
func (g *gateway) sendBesideAnEndedSeries(low time.Duration) {
	g.sendLoad("batch", 0, 20*time.Second, 36*time.Second)
	g.sendLoad("steady", 100, 40*time.Second, 65*time.Second)
	g.sendLoad("steady", 0, 65*time.Second, 65*time.Second+low)
	g.sendLoad("steady", 100, 65*time.Second+low, 90*time.Second+low)
	g.sendLoad("steady", 0, 90*time.Second+low, time.Hour)
}

// restartBriefly stops a gateway that has senders for 8 s.
func (g *gateway) restartBriefly() {
	go g.sendThrough("b").kill()
	time.Sleep(8 * time.Second)
	g.start("b", 0, nil)
}

func TestASeriesThatDoesNotComeBackWithAGatewayKeepsNoAlert(t *testing.T) {
	scenario(t, queueRules, func(t *testing.T, g *gateway) {
		g.sendBesideAnEndedSeries(40 * time.Second)
		g.restartBriefly()
		time.Sleep(3 * time.Minute)
		require.Zero(t, g.firings("ForLong"))
		require.Equal(t, 2, g.firings("AtOnce"))
	})
}
