package ruler

import (
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/suite"
)

// scrape stores a sample of a series every 20 s, between two distances from now.
func (w *world) scrape(from, to time.Duration, lset ...string) {
	s := promql.Series{Metric: labels.FromStrings(lset...)}
	for d := from; d < to; d += 20 * time.Second {
		s.Floats = append(s.Floats, promql.FPoint{T: time.Now().Add(d).UnixMilli(), F: 1})
	}
	_, err := w.store(s)
	require.NoError(w.t, err)
}

func TestRulesWaitForTheTakeoverOfAPair(t *testing.T) {
	const rules = `{record: n, expr: "rate(errors[1m])"}, {alert: Steady, expr: "rate(errors[1m])"}`
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.scrape(-10*time.Minute, 61*time.Second, "__name__", "up", "job", "a.b", "__replica__", "a")
		g.scrape(-596*time.Second, time.Hour, "__name__", "up", "job", "a.b", "__replica__", "b")
		g.scrape(-10*time.Minute, 61*time.Second, "__name__", "errors")
		g.load("groups: [{name: g, interval: 1s, rules: [" + rules + "]}]")
		time.Sleep(85 * time.Second)
		require.WithinDuration(t, time.Now(), time.UnixMilli(g.state("n").Done), 1500*time.Millisecond, "no scrape is overdue yet")

		time.Sleep(22 * time.Second)
		g.scrape(-23*time.Second, time.Hour, "__name__", "errors") // The store now shows the samples of b.
		time.Sleep(time.Minute)
		require.GreaterOrEqual(t, len(g.samples("n{}")), 166)
		require.False(t, g.hasResolved("Steady"))
	})
}

// scrapePair is scrape for both replicas of a pair.
func (w *world) scrapePair(from, to time.Duration, lset ...string) {
	w.scrape(from, to, append([]string{"__replica__", "a"}, lset...)...)
	w.scrape(from+4*time.Second, to, append([]string{"__replica__", "b"}, lset...)...)
}

func (g *gateway) requireOnTime(rule string, length time.Duration) {
	for range length / (5 * time.Second) {
		time.Sleep(5 * time.Second)
		require.WithinDuration(g.t, time.Now(), time.UnixMilli(g.state(rule).Done), 1500*time.Millisecond)
	}
}

const eachSecond = `groups: [{name: g, interval: 1s, rules: [{alert: High, expr: "max_over_time(errors[30s]) > 1"}]}]`

func TestRemovedTargetsAreNoTakeover(t *testing.T) {
	scenario(t, "", func(_ *testing.T, g *gateway) {
		for i := range 12 {
			g.scrapePair(-time.Duration(600+2*i)*time.Second, time.Hour, "__name__", "up", "job", "pods", "instance", strconv.Itoa(100+i))
			g.scrapePair(-time.Duration(600+i)*time.Second, time.Duration(5*i)*time.Second, "__name__", "up", "job", "pods", "instance", strconv.Itoa(i))
		}
		g.load(eachSecond)
		g.requireOnTime("High", time.Minute)
	})
}

func TestASlowJobIsNoTakeover(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.scrapePair(-10*time.Minute, -20*time.Second, "__name__", "up", "job", "snmp")
		duration := labels.FromStrings("__name__", "scrape_duration_seconds", "job", "snmp", "__replica__", "a")
		_, err := g.store(promql.Series{Metric: duration, Floats: []promql.FPoint{{T: time.Now().UnixMilli(), F: 19}}})
		require.NoError(t, err)
		g.load(eachSecond)
		for range 3 {
			g.scrapePair(-20*time.Second, 0, "__name__", "up", "job", "snmp")
			g.requireOnTime("High", 20*time.Second)
		}
	})
}

func TestATakeoverIsNoticed(t *testing.T) {
	for name, metric := range map[string]string{"beside a pair with the same names": "up", "with no up": "errors"} {
		t.Run(name, func(t *testing.T) {
			scenario(t, "", func(t *testing.T, g *gateway) {
				g.scrapePair(-10*time.Minute, time.Hour, "__name__", metric, "job", "api", "site", "north")
				g.scrapePair(-10*time.Minute, time.Second, "__name__", metric, "job", "api", "site", "south")
				g.scrape(4*time.Second, time.Hour, "__name__", metric, "job", "api", "site", "south", "__replica__", "b")
				g.load(eachSecond)
				overdue := time.Now().Add(27 * time.Second)
				time.Sleep(45 * time.Second)
				require.WithinDuration(t, overdue, time.UnixMilli(g.state("High").Done), 2*time.Second)
				time.Sleep(15 * time.Second)
				g.requireOnTime("High", 10*time.Second)
			})
		})
	}
}

func TestARuleThatAlwaysWaitsStillSendsItsResolutions(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		for i := range 40 {
			g.scrapePair(-time.Duration(600+5*i)*time.Second, time.Duration(5*i)*time.Second, "__name__", "up", "job", strconv.Itoa(i))
		}
		g.send("errors", 2, 0, 30*time.Second)
		g.load(eachSecond)
		time.Sleep(3 * time.Minute)
		require.Greater(t, time.Since(time.UnixMilli(g.state("High").Done)), 10*time.Second)
		require.True(t, g.hasResolved("High"))
	})
}

func TestAGroupThatIsRenamedWhileItWaitsLeavesNoHole(t *testing.T) {
	const rules = `{record: n, expr: "count(up) > bool 0"}`
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.scrapePair(-10*time.Minute, time.Second, "__name__", "up", "job", "api")
		g.load(groupOf("g", rules))
		time.Sleep(28 * time.Second)
		g.load(groupOf("renamed", rules))
		time.Sleep(time.Minute)
		recorded := g.samples("n{}")
		require.GreaterOrEqual(t, len(recorded), 7)
		g.locked(func() { require.Len(t, g.series["n{}"].Floats, len(recorded), "it has a stale marker") })
	})
}

func TestAPairWithNoUpIsWatchedBesideOneThatHasIt(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.scrapePair(-10*time.Minute, time.Hour, "__name__", "up", "job", "other")
		g.scrapePair(-10*time.Minute, time.Second, "__name__", "errors", "job", "api")
		g.scrape(4*time.Second, time.Hour, "__name__", "errors", "job", "api", "__replica__", "b")
		g.load(eachSecond)
		time.Sleep(45 * time.Second)
		require.Greater(t, time.Since(time.UnixMilli(g.state("High").Done)), 10*time.Second)
		time.Sleep(15 * time.Second)
		g.requireOnTime("High", 10*time.Second)
	})
}

// requireNoWait checks every fifth time of a rule that runs each second: it begins within half a second, and is done by the next.
// A round that looks for pairs and writes ALERTS can take longer than requireOnTime allows, with no wait.
func (g *gateway) requireNoWait(name string, length time.Duration) {
	rule, _ := g.rule(name)
	first := rule.Group.Grid.After(time.Now().UnixMilli())
	for at := first + 4000; at < first+length.Milliseconds(); at += 5000 {
		time.Sleep(time.Until(time.UnixMilli(at + 999)))
		groups, err := g.ruler.Status(g.alive, "")
		require.NoError(g.t, err)
		done := groups[0].State.Of(rule).Done
		require.GreaterOrEqual(g.t, done, at)
		require.InDelta(g.t, done, groups[0].State.LastEvaluation, 500)
	}
}

func TestOnlyItsReadersWaitForTheTakeoverOfAJobThatIsScrapedLessThanOnceAMinute(t *testing.T) {
	suite.Large(t)
	for _, interval := range []time.Duration{90 * time.Second, 2 * time.Minute, 4 * time.Minute} {
		t.Run(interval.String(), func(t *testing.T) {
			scenario(t, "", func(t *testing.T, g *gateway) {
				scrapes := func(from, to time.Duration, lset ...string) {
					for at := from; at <= to; at += interval {
						g.scrape(at, at+1, append(lset, "job", "api")...)
					}
				}
				scrapes(-8*interval, interval, "__name__", "up", "__replica__", "a")
				scrapes(time.Second-8*interval, time.Hour, "__name__", "up", "__replica__", "b")
				scrapes(-8*interval, interval, "__name__", "errors")
				g.send("load", 1, 0, time.Hour)
				g.load(`groups: [{name: g, interval: 1s, rules: [{alert: Steady, expr: "rate(errors[` + (5 * interval / 2).String() + `])"}, {alert: Other, expr: load}]}]`)
				g.requireNoWait("Steady", 2*interval)
				g.requireNoWait("Other", interval+5*time.Second)
				scrapes(-interval-4*time.Second, time.Hour, "__name__", "errors") // The store now shows the samples of b.
				time.Sleep(15 * time.Second)
				g.requireNoWait("Steady", 10*time.Second)
				require.NotEmpty(t, g.notices("Steady"))
				require.False(t, g.hasResolved("Steady"))
			})
		})
	}
}
