package ruler

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/mirror"
)

// passThroughEarlierRelease replaces a gateway. In between, each State is saved with only the fields that 0.4.0 knows.
func (g *gateway) passThroughEarlierRelease() *gateway {
	return g.passThrough(func(state *State) {
		for id, rule := range state.Rules {
			rule.Lingering = nil
			rule.Text = ruleText{}
			rule.Decided = nil
			rule.Closing = eval.Closing{}
			state.Rules[id] = rule
		}
	})
}

// passThroughPreviousRelease is the same for 0.5.0.
func (g *gateway) passThroughPreviousRelease() *gateway { return g.passThrough(func(*State) {}) }

// passThrough drops the fields that are new since 0.5.0, and lets forget drop more.
func (g *gateway) passThrough(forget func(*State)) *gateway {
	g.kill()
	earlier := &gateway{world: g.world, alive: g.t.Context()}
	registers := mirror.New(earlier, func(string) {})
	go registers.Run(earlier.alive)
	require.NoError(g.t, registers.Sync(earlier.alive))
	for _, reg := range registers.List(statePrefix) {
		var state State
		require.NoError(g.t, decode(reg.Value, &state))
		state.timetable = timetable{Interval: state.Interval, Offset: state.Offset}
		state.Behind = nil
		for i, e := range state.Editions {
			state.Editions[i] = Edition{Spec: e.Spec, Until: e.Until}
		}
		forget(&state)
		_, err := registers.Put(earlier.alive, reg.Key, reg.Version, encode(state), time.Now())
		require.NoError(g.t, err)
	}
	return g.start("b", 0, nil)
}

func TestAStateHoldsWithoutItsSavedResult(t *testing.T) {
	const rules = `{record: total, expr: (total or vector(0)) + 1}, {alert: High, expr: load > 5}, {alert: High, expr: load < 5}`
	scenario(t, rules, func(t *testing.T, g *gateway) {
		g.sendLoad("a", 9, 0, time.Hour)
		g.sendLoad("b", 1, 0, time.Hour)
		time.Sleep(time.Minute)
		before := g.state("High").Alerts
		g.atNextWrite(func([]promql.Series) { g.locked(func() { g.cut = true }) })
		g = g.passThroughEarlierRelease()
		time.Sleep(time.Minute)
		require.Equal(t, before, g.state("High").Alerts)
		require.False(t, g.hasResolved("High"))
		rule, state := g.rule("total")
		totals := g.samples("total{}")
		require.Len(t, totals, rule.Group.Grid.Span(rule.Group.Since, state.Done, 1000).N)
		require.EqualValues(t, len(totals), totals[len(totals)-1].F)
	})
}
