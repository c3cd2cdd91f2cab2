package rules

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/plan/planner"
)

func TestRulesShareSummariesAndMakeOnlyThoseTheyUse(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Start(t, rig.Options{}), rig.Now(15*second)
	c.Write(rig.Series("depth", now-10*minute, now, 15*second, func(i int) float64 { return float64(i) }))
	c.Pin(rig.Query{Expr: "sum(depth)", Start: now - 5*minute, End: now, Step: 15 * second})
	load(c.Client, "cheap", `
groups:
  - {name: shared, interval: 1s, rules: [{alert: Deep, expr: sum(depth) > 1}]}
  - {name: own, interval: 1s, rules: [{alert: Deepest, expr: max(depth) > 1}, {record: deepest, expr: max(depth)}]}
  - {name: delayed, interval: 1s, query_offset: 3m, rules: [{record: least, expr: min(depth)}]}`)
	var summaries []planner.SummaryReport
	rig.Until(t, "every summary is in use", func() bool {
		summaries = c.Plan().Summaries
		require.LessOrEqual(t, len(summaries), 3)
		return len(summaries) == 3 && !slices.ContainsFunc(summaries, func(s planner.SummaryReport) bool { return s.Hits < 12 })
	})
}
