package operate

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/tenant/usage"
)

func TestQuotasHoldOnEveryGateway(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Gateways: 2})
	now := rig.Now(rig.Second)
	one := func(int) float64 { return 1 }
	some := func(from, to int) (all []promql.Series) {
		for i := from; i < to; i++ {
			all = append(all, rig.Series(fmt.Sprintf(`m%d{instance="%d",job="j"}`, i%5, i), now, now, 1, one))
		}
		return all
	}
	set := func(args ...string) {
		out := c.Run(append([]string{"tenants", "set"}, args...)...)
		require.Zero(t, out.Code, out.Err)
	}
	first := c.Of("shop")
	second := first.At(c.Gateways[1].HTTP)
	count := func() []float64 { return first.Ask(rig.Query{Expr: `count({job="j"})`}).Values() }

	set("shop", "--series", "500")
	first.Write(some(0, 900)...)
	second.Write(some(0, 950)...)
	for i, gateway := range []rig.Client{second, first} {
		refusal := gateway.TryWrite(some(800+100*i, 1100+100*i)...)
		require.Equal(t, http.StatusBadRequest, refusal.Code)
		require.Contains(t, refusal.Body, "twice its quota of 500 series")
		require.Equal(t, []float64{1000}, count())
	}
	c.Of("billing").Write(some(0, 1500)...)
	c.Restart(c.Gateways...)
	first.Write(some(0, 1000)...)
	began := now
	now = rig.Now(rig.Second) // An old sample would be a backlog's, which waits.
	require.Equal(t, http.StatusBadRequest, second.TryWrite(some(2000, 2001)...).Code)
	set("shop", "--series", "501")
	second.Write(some(2000, 2001)...)
	now = began

	set("shop", "--samples-per-second", "1")
	first.Write(some(0, 500)...)
	rig.Until(t, "the other gateway refuses too", func() bool { return strings.Contains(second.TryWrite().Body, "quota of 1 samples a second") })
	refusal := first.TryWrite(some(0, 1)...)
	require.Equal(t, http.StatusServiceUnavailable, refusal.Code)
	require.NotEmpty(t, refusal.Header.Get("Retry-After"))
	c.Of("billing").Write(some(0, 1500)...)
	set("shop", "--samples-per-second", "0", "--series", "0")

	second.Write(rig.Series("old", now-90*rig.Minute, now, 20*rig.Minute, one))
	kept := func() []float64 { return second.Ask(rig.Query{Expr: "count_over_time(old[1d])"}).Values() }
	set("shop", "--retention", "1h")
	require.Equal(t, []float64{3}, kept())
	require.Contains(t, c.Run("tenants", "set", "shop", "--retention", "1y").Err, "tidemark retention")
	set("shop", "--retention", "0")
	require.Equal(t, []float64{5}, kept())

	list := rig.Decode[usage.List](t, c.Get("/api/v1/tenants?all_tenants=true"))
	require.Equal(t, "billing", list.Tenants[0].Name)
	require.EqualValues(t, 1500, list.Tenants[0].Series)
	require.Positive(t, list.Tenants[1].QuerySeconds)
	require.NotContains(t, first.Run("tenants").Out, "billing")

	second.Send(http.MethodGet, "/api/v1/query?query=sum(m1)", "", "X-Dashboard-Title", "Orders")
	c.Of("billing").Ask(rig.Query{Expr: "m0"})
	costs := rig.Decode[usage.Costs](t, first.Get("/api/v1/tenants/costs"))
	require.Len(t, costs.Metrics, 4)
	require.Equal(t, "m0", costs.Metrics[0].Name)
	require.Len(t, costs.Labels, 1)
	require.Equal(t, []any{"m1", "instance", int64(199)}, []any{costs.Labels[0].Metric, costs.Labels[0].Label, costs.Labels[0].Series})
	require.Equal(t, "Orders", costs.Dashboards[0].Name)
	require.Contains(t, first.Run("tenants", "costs").Out, "instance")
}
