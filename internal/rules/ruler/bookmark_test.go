package ruler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/suite"
)

const alertsOnErrors = `{record: n, expr: max(errors)}, {alert: Direct, expr: errors == 2, for: 10s}, {alert: Chained, expr: n == 2}, {alert: Never, expr: errors > 2}`

// scenarioAt is scenario at a feature level.
func scenarioAt(t *testing.T, l level.Level, rules string, test func(t *testing.T, g *gateway)) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.level = l
		g := w.start("a", 0, nil)
		g.load(groupOf("g", rules))
		test(t, g)
	})
}

// atEachLevel runs a scenario with the guesses about senders, and with the shards' word in their place.
func atEachLevel(t *testing.T, rules string, test func(t *testing.T, g *gateway)) {
	t.Parallel()
	for _, l := range []level.Level{level.Mended, level.Grown} {
		t.Run(fmt.Sprint("level ", l), func(t *testing.T) { scenarioAt(t, l, rules, test) })
	}
}

// requireNothingOwed requires that a rule waits for no series. From level.Grown it keeps a bookmark for two hours all the same.
func (g *gateway) requireNothingOwed(rule string) {
	for _, b := range g.state(rule).Bookmarks {
		require.Equal(g.t, level.Grown, g.Level(), rule)
		require.Zero(g.t, b.LateFrom, rule)
	}
}

// firings returns how many of an alert have been sent, by when they began.
func (w *world) firings(alert string) int {
	began := map[int64]bool{}
	for _, n := range w.notices(alert) {
		began[n.StartsAt.UnixMilli()] = true
	}
	return len(began)
}

// bringBacklog sends errors at twice the usual rate, until it has caught up. They are 2 for 30 s from each of some offsets.
func (w *world) bringBacklog(lag time.Duration, highFrom ...time.Duration) {
	began := time.Now().Add(-lag)
	for d := time.Duration(0); d < 2*lag+10*time.Minute; d += 5 * time.Second {
		value := 1.0
		for _, from := range highFrom {
			if from <= d && d < from+30*time.Second {
				value = 2
			}
		}
		time.Sleep(max(time.Until(began.Add(d)), 2500*time.Millisecond))
		w.send("errors", value, time.Until(began.Add(d)), time.Until(began.Add(d))+1)
	}
}

func TestAFiringBehindAGatewayThatIsSilentForOverAMinuteIsSent(t *testing.T) {
	atEachLevel(t, "", func(t *testing.T, g *gateway) {
		g.load(`groups: [{name: g, interval: 1s, rules: [{alert: During, expr: errors == 2}, {alert: After, expr: errors == 3}]}]`)
		g.sendThrough("b").pause(70 * time.Second)
		g.send("errors", 1, -69*time.Second, -62*time.Second)
		g.send("errors", 2, -62*time.Second, -49*time.Second)
		g.send("errors", 1, -49*time.Second, 10*time.Second)
		g.send("errors", 3, 10*time.Second, 5*time.Minute)
		time.Sleep(time.Minute)
		require.Equal(t, 1, g.firings("After"))
		require.Equal(t, 1, g.firings("During"))
	})
}

// The live evaluation may see a firing of the backlog too, but only as late as its sender is.
func TestEachFiringOfASlowBacklogIsSentWithItsOwnTimeAfterALongSilence(t *testing.T) {
	suite.Large(t)
	for _, id := range []string{"a", "b"} {
		for _, length := range []time.Duration{70 * time.Second, 8 * time.Minute} {
			for _, fault := range []string{"pause", "restart", "loss"} { // After a loss, the sender is given the other gateway.
				t.Run(fmt.Sprint(fault, " of ", id, " for ", length), func(t *testing.T) {
					atEachLevel(t, alertsOnErrors, func(t *testing.T, g *gateway) {
						silent := g.sendThrough(id)
						g = g.gateways[map[string]string{"a": "b", "b": "a"}[id]]
						if fault == "pause" {
							silent.pause(length + time.Second)
						} else {
							go silent.kill()
							time.Sleep(length + time.Second)
						}
						if fault == "restart" {
							g.start(id, 0, nil)
						}
						began := time.Now().Add(-length)
						highFrom := []time.Duration{5 * time.Second, length}
						g.bringBacklog(length, highFrom...)
						for _, name := range []string{"Direct", "Chained"} {
							for _, from := range highFrom {
								isThatOne := func(n sentAlert) bool { return n.StartsAt.Sub(began.Add(from)).Abs() <= 45*time.Second }
								require.True(t, slices.ContainsFunc(g.notices(name), isThatOne), "%s from %s", name, from)
							}
							require.Nil(t, g.state(name).Replay, name)
							g.requireNothingOwed(name)
						}
						require.Empty(t, g.notices("Never"))
					})
				})
			}
		}
	}
}

func TestASenderThatIsLostWithItsGatewayDelaysNoOthersFiring(t *testing.T) {
	atEachLevel(t, alertsOnErrors, func(t *testing.T, g *gateway) {
		g.scrape(-time.Minute, time.Minute, "__name__", "errors", "owner", "lost")
		go g.sendThrough("b").kill()
		time.Sleep(31 * time.Second)
		g.bringBacklog(30*time.Second, 0)
		require.Equal(t, 1, g.firings("Direct"))
		first := g.notices("Direct")[0]
		require.WithinDuration(t, first.StartsAt, first.at, 90*time.Second)

		g.scrape(-11*time.Minute, time.Hour, "__name__", "errors", "owner", "lost")
		g.send("errors", 1, 5*time.Second, time.Hour)
		cameAt := time.Now()
		time.Sleep(5 * time.Minute)
		g.requireNothingOwed("Direct")
		for _, n := range g.notices("Direct") {
			require.True(t, n.at.Before(cameAt) || n.resolved(), "the second replay has sent it again")
		}
	})
}

func TestARuleKeepsABookmarkOnlyForSeriesThatHaveStopped(t *testing.T) {
	scenarioAt(t, level.Mended, `{alert: Stopped, expr: errors > 1}, {alert: GoesOn, expr: load > 1}`, func(t *testing.T, g *gateway) {
		g.send("load", 1, -time.Minute, time.Hour)
		go g.sendThrough("b").kill()
		time.Sleep(2 * time.Minute)
		require.Len(t, g.state("Stopped").Bookmarks, 1)
		require.Empty(t, g.state("GoesOn").Bookmarks)

		g.load(groupOf("g", `{alert: Stopped, expr: errors == 0}`))
		g.send("errors", 0, -2*time.Minute, -time.Minute)
		g.send("errors", 1, -time.Minute, time.Hour)
		time.Sleep(2 * time.Minute)
		require.Empty(t, g.notices("Stopped"), "it had another expression then")
	})
}
