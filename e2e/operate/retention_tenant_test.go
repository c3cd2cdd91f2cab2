package operate

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

func TestSamplesPastATenantsRetentionAffectNoQuery(t *testing.T) {
	rig.Parallel(t)
	const day, pods = 24 * hour, 40
	shop, now := shopWithQuota(t, "--retention", "7d"), rig.Now(second)
	newest := now - hour/2
	one := func(int) float64 { return 1 }
	for pod := range pods {
		shop.Write(rig.Series(fmt.Sprintf(`orders{pod="%d"}`, pod), newest-14*day, newest, hour, one))
	}
	shop.Write(
		rig.Series(`orders{pod="gone"}`, newest-14*day, newest-13*day, hour, one),
		rig.Series(`pod_info{node="old",pod="0"}`, newest-14*day, newest-10*day, hour, one),
		rig.Series(`pod_info{node="new",pod="0"}`, newest-9*day, newest, hour, one),
	)
	for expr, want := range map[string]float64{
		`sum(sum_over_time(orders[14d]))`:                                                       pods * 7 * 24,
		`count(last_over_time(orders[14d]))`:                                                    pods,
		`count(rate(orders[14d]))`:                                                              pods,
		`count(max_over_time(count_over_time(orders[1d])[14d:1d]))`:                             pods,
		`sum_over_time(orders[14d]) * on (pod) group_left (node) last_over_time(pod_info[14d])`: 7 * 24,
	} {
		require.Equal(t, []float64{want}, shop.Ask(rig.Query{Expr: expr, End: now}).Values(), expr)
	}
}

func TestASummaryAnswersAPanelThatReachesItsTenantsRetention(t *testing.T) {
	rig.Parallel(t)
	shop, end := shopWithQuota(t, "--retention", "1d"), rig.Now(minute)
	// The floor lies between two samples for half an hour.
	shop.Write(rig.Series("orders", end-hour/2-30*hour, end-hour/2, hour, func(int) float64 { return 1 }))
	panel := rig.Query{Expr: "sum(count_over_time(orders[3h]))", Start: end - 26*hour, End: end, Step: hour}
	want := append([]float64{1, 2}, slices.Repeat([]float64{3}, 22)...)
	shop.Steer("pin", panel)
	rig.Until(t, "a summary answers", func() bool {
		a := shop.Ask(panel)
		if a.Code == http.StatusOK {
			require.Equal(t, want, a.Values())
			require.Len(t, a.Warnings, 1)
			require.Contains(t, a.Warnings[0], "are hidden")
		}
		return a.Path == "summary"
	})
}
