package ruler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const highForLong = `{alert: High, expr: errors > 0, for: 80s}`

// restartWhilePending kills the gateway of the sender of errors at 59 s, and starts it at 105 s. Their samples from 60 s on have yet to come.
func (g *gateway) restartWhilePending(id string) *gateway {
	go g.sendThrough(id).kill()
	time.Sleep(46 * time.Second)
	return g.start(id, 0, nil)
}

func TestAPendingAlertGoesByTheSamplesThatASilentGatewayHeldUp(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		lowFrom, lowUntil, end time.Duration // from the restart
		firings                int
	}{
		"it ended in time":              {lowFrom: -45 * s},
		"it had a lull":                 {lowFrom: -45 * s, lowUntil: -30 * s, end: 40 * s},
		"it lasted after a lull":        {lowFrom: -45 * s, lowUntil: -30 * s, end: 70 * s, firings: 1},
		"it fired and ended in silence": {lowFrom: -5 * s, firings: 1},
		"it lasted":                     {end: 40 * s, firings: 1},
	} {
		for _, id := range []string{"a", "b"} {
			t.Run(name+" behind "+id, func(t *testing.T) {
				scenario(t, highForLong, func(t *testing.T, g *gateway) {
					g = g.restartWhilePending(id)
					for at := -45 * s; at < 4*time.Minute; at += 5 * s {
						v := 1.0
						if at >= c.end || (c.lowFrom <= at && at < c.lowUntil) {
							v = 0
						}
						g.send("errors", v, at, at+1)
					}
					time.Sleep(4 * time.Minute)
					require.Equal(t, c.firings, g.firings("High"))
					require.Nil(t, g.state("High").Replay)
				})
			})
		}
	}
}

func TestAPendingAlertFiresOnceItsSenderIsGivenUp(t *testing.T) {
	scenario(t, highForLong, func(t *testing.T, g *gateway) {
		go g.sendThrough("b").kill()
		time.Sleep(maxSilence)
		require.Empty(t, g.notices("High"))
		time.Sleep(25 * time.Second)
		require.NotEmpty(t, g.notices("High"))
	})
}

func TestASilentGatewayDelaysNoAlertOfAnotherSender(t *testing.T) {
	scenario(t, `{alert: High, expr: load > 0, for: 80s}`, func(t *testing.T, g *gateway) {
		g.sendLoad("held", 1, -time.Minute, time.Minute)
		g.sendLoad("steady", 1, -time.Minute, time.Hour)
		g.restartWhilePending("b")
		time.Sleep(time.Second)
		alerts := g.state("High").Alerts
		require.Zero(t, alerts[0].FiredAt)
		require.Equal(t, alerts[1].ActiveAt+80_000, alerts[1].FiredAt)
	})
}

func TestAnEndedSeriesBridgesNoLull(t *testing.T) {
	for name, fault := range map[string]func(*gateway){
		"a restart":                    (*gateway).restartBriefly,
		"a gateway that never returns": func(g *gateway) { go g.sendThrough("b").kill() },
		"an outage": func(g *gateway) {
			time.Sleep(50 * time.Second)
			g.inflict(faults{otherShardDown: true}, 15*time.Second)
			g.heal(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, queueRules+`, {alert: Briefly, expr: sum(load) > 50, for: 10s}`, func(t *testing.T, g *gateway) {
				g.sendBesideAnEndedSeries(10 * time.Second)
				fault(g)
				time.Sleep(5 * time.Minute)
				require.Zero(t, g.firings("ForLong"))
				require.NotZero(t, g.firings("Briefly"))
			})
		})
	}
}

func TestAFiringThatAnEndedSeriesHeldBackIsSent(t *testing.T) {
	for name, fault := range map[string]func(*gateway){
		"a restart":                    (*gateway).restartBriefly,
		"a gateway that never returns": func(g *gateway) { go g.sendThrough("b").kill() },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, `{alert: High, expr: sum(load) > 50, for: 30s}`, func(t *testing.T, g *gateway) {
				g.sendBesideAnEndedSeries(0)
				fault(g)
				time.Sleep(5 * time.Minute)
				require.Equal(t, 1, g.firings("High"))
			})
		})
	}
}

func TestAYoungSeriesIsDueAsSoonAsAnOldOne(t *testing.T) {
	scenario(t, `{alert: Waiting, expr: waiting > 0, for: 30s}, {alert: Rising, expr: "count_over_time(waiting[20s]) > 0"}`, func(t *testing.T, g *gateway) {
		g.send("waiting", 1, 46*time.Second, 57*time.Second)
		g = g.restartWhilePending("b")
		g.send("waiting", 0, -44*time.Second, time.Hour)
		time.Sleep(3 * time.Minute)
		require.Zero(t, g.firings("Waiting"))
		require.Equal(t, 1, g.firings("Rising"))
	})
}

func TestAPendingAlertWaitsForAHoleBehindItsNewestSamples(t *testing.T) {
	for name, c := range map[string]struct {
		inHole  float64
		firings int
	}{"it has a lull": {0, 0}, "it has none": {1, 1}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, `{alert: High, expr: errors > 0, for: 110s}`, func(t *testing.T, g *gateway) {
				g = g.restartWhilePending("b")
				g.send("errors", 1, -15*time.Second, 45*time.Second)
				g.send("errors", 0, 45*time.Second, time.Hour)
				time.Sleep(35 * time.Second)
				g.send("errors", c.inHole, -80*time.Second, -50*time.Second)
				time.Sleep(3 * time.Minute)
				require.Equal(t, c.firings, g.firings("High"))
			})
		})
	}
}

func TestABriefFiringDoesNotStandForALongOneThatWasMissed(t *testing.T) {
	scenario(t, `{alert: High, expr: errors > 1}`, func(t *testing.T, g *gateway) {
		const s = time.Second
		g = g.restartWhilePending("b")
		g.send("errors", 2, -45*s, -5*s)
		g.send("errors", 0, -5*s, 0)
		g.send("errors", 2, 0, 10*s)
		g.send("errors", 0, 10*s, time.Hour)
		time.Sleep(4 * time.Minute)
		var longest time.Duration
		var since time.Time
		for _, n := range g.notices("High") {
			if !n.resolved() && since.IsZero() {
				since = n.at
			} else if n.resolved() && !since.IsZero() {
				longest, since = max(longest, n.at.Sub(since)), time.Time{}
			}
		}
		require.GreaterOrEqual(t, longest, 30*s, "it fired for 40 s")
	})
}

// The sender is still backing off when its gateway is killed again, so the second process has never heard of it.
func TestAPendingAlertWaitsForASenderWhoseGatewayIsKilledTwice(t *testing.T) {
	for _, id := range []string{"a", "b"} {
		t.Run(id, func(t *testing.T) {
			scenario(t, `{alert: High, expr: errors > 0, for: 150s}`, func(t *testing.T, g *gateway) {
				g = g.restartWhilePending(id)
				time.Sleep(25 * time.Second)
				g.kill()
				time.Sleep(44 * time.Second)
				g = g.start(id, 0, nil)
				time.Sleep(5 * time.Second)
				g.send("errors", 0, -119*time.Second, time.Hour)
				time.Sleep(4 * time.Minute)
				require.Zero(t, g.firings("High"))
			})
		})
	}
}
