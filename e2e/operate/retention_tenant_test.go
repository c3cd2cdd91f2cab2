package operate

import (
	"fmt"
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
