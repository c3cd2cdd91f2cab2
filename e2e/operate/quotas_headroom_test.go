package operate

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/inspect/cardinality"
	"harborline.example/tidemark/internal/tenant/limit"
	"harborline.example/tidemark/internal/tenant/usage"
)

// numbered returns one sample, of the present, for each of n series. A series with one sample stays active for five minutes.
func numbered(metric string, from, n int, v float64) (all []promql.Series) {
	now := rig.Now(1)
	for id := from; id < from+n; id++ {
		all = append(all, sampleOf(fmt.Sprintf(`%s{id="%d",job="api",zone="%d"}`, metric, id, id%2), now, v))
	}
	return all
}

func setQuota(c rig.Client, args ...string) {
	out := c.Run(append([]string{"tenants", "set"}, args...)...)
	require.Zero(c.T, out.Code, out.Err)
}

func lineOfTenant(c rig.Client) usage.Tenant {
	return rig.Decode[usage.List](c.T, c.Get("/api/v1/tenants")).Tenants[0]
}

func seriesOf(c rig.Client, selector string) int {
	return int(append(c.Ask(rig.Query{Expr: "count(" + selector + ")", End: rig.Now(1)}).Values(), 0)[0])
}

func requireRejected(c rig.Client, series []promql.Series, text string) {
	c.T.Helper()
	reply := finalReply(c, series)
	require.Equal(c.T, http.StatusBadRequest, reply.Code, reply.Body)
	require.Contains(c.T, reply.Body, text)
}

func requireStored(c rig.Client, series ...[]promql.Series) {
	c.T.Helper()
	reply := finalReply(c, slices.Concat(series...))
	require.Equal(c.T, http.StatusNoContent, reply.Code, reply.Body)
}

func TestARunawayStaysInsideItsMetric(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 1, Gateways: 2})
	first := c.Of("shop")
	second := first.At(c.Gateways[1].HTTP)
	setQuota(c.Client, "shop", "--series", "100")
	requireStored(first, numbered("steady", 0, 80, 1))
	for i, gateway := range []rig.Client{first, second} {
		requireRejected(gateway, numbered("runaway", 500*i, 500, 1),
			`twice its quota of 100 series, and the metric "runaway", whose new series differ most in the label "id", has grown`)
	}
	requireStored(second, numbered("service", 0, 10, 1))

	var since int64
	rig.Until(t, "the home has saved since when the tenant is above its quota", func() bool {
		since = lineOfTenant(first).AboveSince
		return since != 0
	})
	require.Contains(t, first.Run("tenants").Out, "shop is above its quota of 100 series, since ")
	c.Restart(c.Gateways...)

	requireRejected(second, numbered("runaway", 1000, 500, 1), `the metric "runaway"`)
	requireStored(first, numbered("steady", 80, 3, 1)) // It is large, but has not grown.
	rules := rig.File(t, "rules.yml", `groups: [{name: g, interval: 1s, query_offset: 0s, rules: [
  {record: "zone:runaway", expr: "count by (zone) (runaway)"}, {alert: Runaway, expr: "count(runaway) > 100"}]}]`)
	require.Zero(t, first.Run("rules", "load", rules).Code)
	rig.Until(t, "the rules' results are stored", func() bool { return seriesOf(first, "zone:runaway") == 2 && seriesOf(first, "ALERTS") == 1 })

	requireRejected(first, numbered("other", 0, 100, 1), "has used all the headroom above its quota of 100 series")
	require.Equal(t, 120, seriesOf(first, "runaway"))
	require.Equal(t, 225, seriesOf(first, `{__name__!=""}`))
	require.GreaterOrEqual(t, lineOfTenant(second).AboveSince, since)
}

func TestTenantsShowsTheTrueCountOfSeries(t *testing.T) {
	rig.Parallel(t)
	shop := shopWithQuota(t, "--series", "1000")
	requireStored(shop, numbered("m", 0, 500, 1))
	requireStored(shop, numbered("m", 12, 488, math.Float64frombits(value.StaleNaN)))
	require.EqualValues(t, 12, lineOfTenant(shop).Series)
	require.NotContains(t, shop.Run("tenants").Out, "above")

	setQuota(shop.Of(""), "shop", "--series", "10")
	require.True(t, lineOfTenant(shop).AboveQuota)
	b := newBrowser(t)
	act(b, chromedp.Navigate(shop.URL))
	rig.Until(t, "the page shows it", func() bool { return strings.Contains(b.text("#tenants"), "12 of 10, above its quota") })
}

func TestGrowthDoesNotTakeALateSendersSeriesForEnded(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Start(t, rig.Options{Nodes: 1}), rig.Now(second)
	one := func(int) float64 { return 1 }
	c.Write(rig.Series("late", now-hour, now-4*minute, minute, one), rig.Series("new", now, now, 1, one))
	report := rig.Decode[struct{ Data cardinality.Report }](t, c.Get("/api/v1/status/tsdb")).Data
	require.EqualValues(t, 1, report.Tidemark.Growth)
}

func TestADefaultQuotaAndALimitForEachMetric(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 1, Gateways: 2})
	for args, hint := range map[string]string{
		"* --series 10": "tenants set --default", "--series 10": "name or --default", "a --default --series 10": "name or --default",
	} {
		out := c.Run(append([]string{"tenants", "set"}, strings.Fields(args)...)...)
		require.Equal(t, 2, out.Code, args)
		require.Contains(t, out.Err, hint)
	}
	setQuota(c.Client, "--default", "--series", "10", "--retention", "1h")
	setQuota(c.Client, "large", "--series", "1000", "--series-per-metric", "30")
	require.Contains(t, succeed(c.Client, "tenants", "set", "small", "--series", "0"), "The quota of small: 10 series, kept for 1 hour.")
	small, large := c.Of("small").At(c.Gateways[1].HTTP), c.Of("large")

	for _, tenant := range []rig.Client{small, c.Client} {
		requireRejected(tenant, numbered("m", 0, 50, 1), "twice its quota of 10 series")
		require.Equal(t, 20, seriesOf(tenant, "m"))
	}
	requireRejected(large, slices.Concat(numbered("a", 0, 50, 1), numbered("b", 0, 30, 1)), `the metric "a", whose new series differ most in the label "id", is at the tenant's limit of 30`)
	require.Equal(t, []int{30, 30}, []int{seriesOf(large, "a"), seriesOf(large, "b")})
	want := limit.Quota{Series: 1000, SeriesPerMetric: 30, Retention: hour}
	require.Equal(t, want, lineOfTenant(large).Quota)
	require.Contains(t, c.Run("tenants", "--tenant", "large").Out, "The default quota: 10 series, kept for 1 hour")
	require.NotContains(t, c.Run("tenants").Out, string(limit.Defaults))
	require.Equal(t, want, lineOfTenant(restoredElsewhere(t, large)).Quota)

	setQuota(c.Client, "--default", "--series", "0", "--samples-per-second", "1")
	requireStored(small, numbered("m", 0, 500, 1))
	rig.Until(t, "the other gateway goes by the default rate too", func() bool {
		return strings.Contains(c.Of("small").TryWrite().Body, "quota of 1 samples a second")
	})
}
