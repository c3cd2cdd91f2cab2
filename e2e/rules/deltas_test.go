package rules

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/rules/ruleset"
)

func TestARateOfRecordedDeltasWarns(t *testing.T) {
	rig.Parallel(t)
	const rules = `groups: [{name: g, interval: 15s, rules: [
  {record: raw_total, expr: sum without (pod) (calls_total)}, {record: chained_total, expr: sum(raw_total)},
  {record: rated, expr: 'sum(rate(calls_total[5m]))'}]}]`
	c, now := rig.Start(t, rig.Options{Nodes: 1}), rig.Now(rig.Minute)
	deltas, totals := c.Of("shop"), c.Client
	deltas.Write(rig.Series(`calls_total{__temporality__="delta"}`, now-rig.Hour, now, rig.Minute, func(int) float64 { return 60 }))
	totals.Write(rig.Series(`calls_total`, now-rig.Hour, now, rig.Minute, func(i int) float64 { return float64(60 * i) }))
	for _, tenant := range []rig.Client{deltas, totals} {
		for _, args := range [][]string{{"rules", "load", rig.File(t, "n.yml", rules)}, {"rules", "backfill", "n", "--range", "30m"}} {
			out := tenant.Run(args...)
			require.Zero(t, out.Code, out.Err)
		}
		require.InDeltaSlice(t, []float64{1}, tenant.Ask(rig.Query{Expr: "rated", End: now - 5*rig.Minute}).Values(), 1e-9)
	}

	for expr, warns := range map[string]bool{
		"rate(raw_total[5m])": true, "increase(chained_total[5m])": true, "rate(sum(chained_total)[5m:])": true,
		"raw_total": false, "resets(rated[5m])": false, "rate(calls_total[5m])": false,
	} {
		q := rig.Query{Expr: expr, End: now - 5*rig.Minute}
		require.Empty(t, totals.Ask(q).Warnings, expr)
		a := deltas.Ask(q)
		require.Len(t, a.Values(), 1, expr)
		if warns {
			require.Contains(t, fmt.Sprint(a.Warnings), "a rule has recorded", expr)
		} else {
			require.Empty(t, a.Warnings, expr)
		}
	}
}

func TestAnInlinedRateIsRightForEitherTemporality(t *testing.T) {
	rig.Parallel(t)
	const phase = 17_000
	c, now := rig.Start(t, rig.Options{Nodes: 1}), rig.Now(rig.Minute)
	start, cut := now-rig.Hour, now-10*rig.Minute+phase
	deltas, totals := func(int) float64 { return 60 }, func(i int) float64 { return float64(60 * i) }
	c.Write(rig.Series(`calls{job="d", __temporality__="delta"}`, start, now, rig.Minute, deltas))
	c.Write(rig.Series(`calls{job="t"}`, start, now, rig.Minute, totals))
	c.Write(rig.Series(`recorded_total{job="d", __temporality__="delta"}`, start+phase, cut, rig.Minute, deltas))
	c.Write(rig.Series(`sent_total{job="s", __temporality__="delta"}`, start, now, rig.Minute, deltas))
	for expr, want := range map[string][]float64{
		`rate({__name__=~".*_total"}[5m])`:                {1, 1, 1},
		`irate(recorded_total[5m])`:                       {1, 1},
		`resets(recorded_total[5m])`:                      {0, 0},
		`increase(recorded_total{job="d"}[20m])`:          {1200},
		`increase(recorded_total{job="d"}[5m] offset 7m)`: {300},
	} {
		spec, err := ruleset.ParseGroup(fmt.Appendf(nil, `{name: g, interval: 1m, rules: [{record: recorded_total, expr: calls}, {alert: A, expr: %q}]}`, expr))
		require.NoError(t, err)
		g := ruleset.Compile(ruleset.Namespace{}, spec, 0)
		g.Grid.Phase = phase
		inlined := ruleset.NewIndex([]*ruleset.Group{g}).Inline(g.Rules[1], now, func(*ruleset.Rule) (int64, bool) { return cut, true })
		got := c.Ask(rig.Query{Expr: inlined.Query, End: now - rig.Minute}).Values()
		require.Len(t, got, len(want), expr)
		require.InDeltaSlice(t, want, got, 1e-9, expr)
	}
}
