package e2e

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// Every step has 400 new pods, so the panel sees far more pods than a step may hold exactly.
func TestADistinctCountIsExactUnderChurn(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Start(t, rig.Options{Spread: 1}), rig.Now(minute)
	var all []promql.Series
	for at := end - 63*minute; at <= end; at += minute {
		for i := range 400 {
			all = append(all, rig.Series(fmt.Sprintf(`up{pod="p%d-%d"}`, at, i), at, at, minute, func(int) float64 { return 1 }))
		}
	}
	c.Write(all...)
	a := c.Await(summary, rig.Query{Expr: `count(count by (pod) (last_over_time(up[1m])))`, Start: end - 63*minute, End: end, Step: minute})
	require.Zero(t, a.ErrorBound)
	require.Len(t, a.Matrix[0].Floats, 64)
	for _, p := range a.Matrix[0].Floats {
		require.Equal(t, 400.0, p.F)
	}
}
