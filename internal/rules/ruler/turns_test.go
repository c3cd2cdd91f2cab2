package ruler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/suite"
)

// sendMinutes lets errors have each value for a minute, from some distance on, and the last for an hour.
func (w *world) sendMinutes(from time.Duration, values ...float64) {
	for _, v := range values {
		w.send("errors", v, from, from+time.Minute)
		from += time.Minute
	}
	w.send("errors", values[len(values)-1], from, from+time.Hour)
}

// requireEachFiring compares an alert's notices with Prometheus' firings. It returns whether each change that Alertmanager saw was a resolution.
func (g *gateway) requireEachFiring(name string) (resolved []bool) {
	rule, state := g.rule(name)
	_, firings := g.undisturbed(rule, state.Done)
	checkNotices(g.t, g.notices(name), firings)
	for _, n := range g.notices(name) {
		resolved = append(resolved, n.resolved())
	}
	return slices.Compact(resolved)
}

func TestEachFiringOfAnOutageIsSent(t *testing.T) {
	for name, c := range map[string]struct {
		values   []float64
		resolved []bool
	}{
		"two that have ended": {[]float64{0, 2, 0, 2, 0}, []bool{false, true, false, true}},
		"one from before":     {[]float64{2, 0, 2, 0}, []bool{false, true, false, true}},
		"one that goes on":    {[]float64{0, 2, 0, 2}, []bool{false}},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, `{alert: High, expr: errors > 1}`, func(t *testing.T, g *gateway) {
				g.sendMinutes(0, c.values...)
				time.Sleep(30 * time.Second)
				g.inflict(faults{nodesDown: true}, 5*time.Minute)
				g.heal(150 * time.Second)
				g.kill()
				g = g.start("b", 0, nil)
				time.Sleep(3 * time.Minute)
				require.Equal(t, c.resolved, g.requireEachFiring("High"))
			})
		})
	}
}

func TestTheManyFiringsOfALongOutageAreSentWithinMinutes(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.load(groupOf("g", fmt.Sprintf(`{alert: Flaps, expr: "(vector(time()) < %d) %% 20 < 10"}`, time.Now().Add(30*time.Minute).Unix())))
		time.Sleep(time.Minute)
		g.inflict(faults{nodesDown: true}, 30*time.Minute)
		g.heal(7 * time.Minute)
		resolved := g.requireEachFiring("Flaps")
		require.True(t, resolved[len(resolved)-1])
	})
}

func TestAFiringThatWasMissedIsSentAfterALaterOne(t *testing.T) {
	scenario(t, `{alert: High, expr: errors > 1 or spike > 1}`, func(t *testing.T, g *gateway) {
		g.send("spike", 2, 9*time.Minute, 10*time.Minute)
		g.send("spike", 0, 10*time.Minute, 11*time.Minute)
		g.send("spike", 2, 11*time.Minute, 12*time.Minute)
		g.send("spike", 0, 12*time.Minute, time.Hour)
		g.holdUpErrors(12 * time.Minute)
		sent := len(g.notices("High"))
		missed := time.Now().Add(-6 * time.Minute)
		g.sendMinutes(-12*time.Minute, 1, 1, 1, 1, 1, 1, 2, 1)
		g.heal(5 * time.Minute)
		later := g.notices("High")[sent:]
		require.True(t, later[len(later)-1].resolved())
		firing := slices.DeleteFunc(later, sentAlert.resolved)
		require.NotEmpty(t, firing)
		for _, n := range firing {
			require.WithinDuration(t, missed, n.StartsAt, 10*time.Second)
		}
	})
}

// sendInOrder is a sender of errors that stops while some shard is down, and then catches up at several times its usual rate.
// The value is 2 for 20 s of each minute, until some time.
func (w *world) sendInOrder(speed time.Duration, calmFrom time.Time) {
	w.send("errors", 0, -time.Minute, 0)
	next := time.Now()
	for pulse.Sleep(w.t.Context(), max(time.Until(next), 5*time.Second/speed)) {
		var f faults
		w.locked(func() { f = w.faults })
		if f.nodesDown || f.otherShardDown {
			continue
		}
		value := 0.0
		if next.Second() < 20 && next.Before(calmFrom) {
			value = 2
		}
		w.send("errors", value, time.Until(next), time.Until(next)+1)
		next = next.Add(5 * time.Second)
	}
}

// underRandomOutages runs a check after some outages of up to 4 minutes. calm gives the least time after one of some length.
func underRandomOutages(t *testing.T, calm func(outage time.Duration) time.Duration, check func(g *gateway)) {
	forSeeds(t, []uint64{1, 2}, func(t *testing.T, r *rand.Rand) {
		g := newWorld(t, "b").start("a", 0, nil)
		calmFrom := time.Now().Add(20 * time.Minute)
		go g.sendInOrder(time.Duration(2+r.IntN(4)), calmFrom)
		g.loadWithOffset(steadyRules + `, {alert: High, expr: errors > 1}`)
		var outage time.Duration
		for time.Until(calmFrom) > 0 {
			g.heal(calm(outage) + time.Duration(r.Int64N(int64(4*time.Minute))))
			all := r.IntN(2) == 0
			outage = time.Duration(r.Int64N(int64(4 * time.Minute)))
			g.inflict(faults{nodesDown: all, otherShardDown: !all}, outage)
		}
		g.heal(25 * time.Minute)
		rule, state := g.rule("n")
		require.WithinDuration(t, time.Now(), time.UnixMilli(state.Done), 11*time.Second)
		require.GreaterOrEqual(t, len(g.samples("n{}")), rule.Group.Grid.Span(rule.Group.Since, state.Done, 1e6).N)
		require.NoError(t, g.dip())
		check(g)
	})
}

func TestRandomOutagesCostNoFiringAndLeaveNoDip(t *testing.T) {
	toCatchUp := func(outage time.Duration) time.Duration { return outage + 10*time.Second }
	underRandomOutages(t, toCatchUp, func(g *gateway) { g.requireEachFiring("High") })
}

// Alerts stop waiting after 5 minutes, so only the recorded samples are exact.
func TestRandomOutagesWithinABacklogLeaveNoDip(t *testing.T) {
	underRandomOutages(t, func(time.Duration) time.Duration { return 10 * time.Second }, func(g *gateway) {
		notices := g.notices("High")
		require.True(g.t, notices[len(notices)-1].resolved())
	})
}

func TestAFiringThatIsFoundAfterwardsGivesItsTimesNoSecondResult(t *testing.T) {
	scenario(t, `{alert: High, expr: errors > 1}`, func(t *testing.T, g *gateway) {
		g.holdUpErrors(12 * time.Minute)
		require.Empty(t, g.notices("High"))
		g.sendMinutes(-12*time.Minute, 1, 1, 1, 1, 1, 1, 2, 1)
		g.heal(5 * time.Minute)
		require.NotEmpty(t, g.notices("High"))
		require.False(t, g.isLive(`count_over_time(ALERTS{alertname="High"}[1h])`))
	})
}

// The only gateway dies at some time while the firings of an outage take their turns, and comes back at once or much later.
func TestARestartNeitherSkipsNorRepeatsATurn(t *testing.T) {
	suite.Large(t)
	for _, interval := range []string{"10s", "1m"} {
		for _, down := range []time.Duration{0, 3 * time.Minute} {
			for after := time.Duration(0); after < 4*time.Minute; after += 31 * time.Second {
				t.Run(fmt.Sprintf("every %s, down for %s after %s", interval, down, after), func(t *testing.T) {
					scenario(t, "", func(t *testing.T, g *gateway) {
						g.load(`groups: [{name: g, interval: ` + interval + `, rules: [{alert: High, expr: errors > 1}]}]`)
						g.sendMinutes(0, 0, 0, 0, 0, 0, 2, 0, 2, 0)
						time.Sleep(30 * time.Second)
						g.inflict(faults{nodesDown: true}, 9*time.Minute)
						for len(g.notices("High")) == 0 {
							g.heal(100 * time.Millisecond)
						}
						time.Sleep(after)
						g.kill()
						time.Sleep(down)
						g = g.start("a", 0, nil)
						time.Sleep(8 * time.Minute)
						want := [][]bool{{false, true, false, true}}
						if down > 0 && after < time.Minute { // Rules pause after an outage, and no all-clear is sent until they go on.
							want = append(want, []bool{false, true})
						}
						require.Contains(t, want, g.requireEachFiring("High"))
					})
				})
			}
		}
	}
}

func TestANewOwnerRepeatsNoShortFiringThatWasSentAsItFired(t *testing.T) {
	noticedAfterResuming := func(noticedAt int64) int64 {
		n := Notice{Since: 3000}
		n.FiredAt, n.NoticedAt, n.ResolvedAt = 1500, noticedAt, 2500
		return (&State{Told: 1000, Resolved: []Notice{n}}).resumedAt(9000).Resolved[0].NoticedAt
	}
	require.EqualValues(t, 1500, noticedAfterResuming(1500))
	require.EqualValues(t, 9000, noticedAfterResuming(3000), "this one was found only by the round that ended it")
}

// After an outage a rule makes up 4 times, and then the rest. The firing that the first round finds is not sent before the second ends.
func TestAMissedFiringKeepsItsTurnIfTheNextRoundFindsALaterOne(t *testing.T) {
	for name, values := range map[string][]float64{"it has ended": {0, 2, 0, 0, 0, 0, 2}, "it still fires": {0, 2, 2, 0, 0, 0, 2}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, `{alert: High, expr: errors > 1}`, func(t *testing.T, g *gateway) {
				const each = 30 * time.Second
				for i, v := range values {
					g.send("errors", v, time.Duration(i)*each, time.Duration(i+1)*each)
				}
				g.send("errors", 2, time.Duration(len(values))*each, time.Hour)
				time.Sleep(each)
				g.inflict(faults{nodesDown: true}, 3*time.Minute)
				for !g.isLive("count_over_time(ALERTS[10s])") {
					g.inflict(faults{alertmanagerDown: true}, 100*time.Millisecond)
				}
				g.heal(2 * time.Minute)
				require.Equal(t, []bool{false}, g.requireEachFiring("High"))
			})
		})
	}
}

// fireWhileSavesAreSlow lets the alert Brief fire for one second in each period.
func (g *gateway) fireWhileSavesAreSlow(period int, putTakes time.Duration) {
	const file = `groups: [{name: g, interval: 1s, rules: [{alert: Brief, expr: "(vector(time()) < %d) %% %d < 1"}]}]`
	g.load(fmt.Sprintf(file, time.Now().Add(time.Minute).Unix(), period))
	time.Sleep(10 * time.Second)
	g.inflict(faults{putTakes: putTakes}, 40*time.Second)
	g.heal(2 * time.Minute)
}

func TestATurnDoesNotPassWhileItsStateIsSaved(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.fireWhileSavesAreSlow(11, 1600*time.Millisecond)
		g.requireEachFiring("Brief")
	})
}

// Whether a save spans the start of a turn depends on the process's pulse, so this tries several lengths.
func TestKnownASlowSaveCanSendAQueuedFiringTwice(t *testing.T) {
	t.Parallel()
	var broken error
	for putTakes := 1400 * time.Millisecond; putTakes < 2*time.Second && broken == nil; putTakes += 50 * time.Millisecond {
		bubble.Test(t, func(t *testing.T) {
			g := newWorld(t).start("a", 0, nil)
			g.fireWhileSavesAreSlow(2, putTakes)
			announced := map[int64]bool{}
			var latest int64
			for _, n := range g.notices("Brief") {
				began := n.StartsAt.UnixMilli()
				latest = max(latest, began)
				if !n.resolved() {
					announced[began] = true
				} else if began < latest {
					broken = fmt.Errorf("with saves of %s, an earlier firing's resolution interrupted a later one", putTakes)
				}
			}
			require.Len(t, announced, 30)
		})
	}
	knownbug.Open(t, "turn-passes-unsent", broken)
}
