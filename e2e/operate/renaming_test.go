package operate

import (
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

func sampleOf(series string, at int64, v float64) promql.Series {
	return rig.Series(series, at, at, 1, func(int) float64 { return v })
}

func TestTheDefaultTenantTakesNoOtherTenantsName(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Start(t, rig.Options{}), rig.Now(second)
	c.Write(sampleOf("g", now, 1))
	c.Of("shop").Write(sampleOf("g", now, 2))
	out := c.Of("watch").Run("rules", "load", rig.File(t, "a.yml", "groups: [{name: g, rules: [{record: r, expr: nothing}]}]"))
	require.Zero(t, out.Code, out.Err)

	controller := c.Controllers[0]
	args := controller.Args
	ask := func(name string) {
		controller.Args = slices.Concat(args, []string{"--default-tenant", name})
		c.Restart(controller)
	}
	for _, name := range []string{"watch", "shop"} {
		ask(name)
		rig.Until(t, "the name is refused", func() bool {
			st := c.Status()
			require.NotEqual(t, name, st.DefaultTenant)
			return strings.Contains(strings.Join(st.IgnoredFlags, ""), name+", has no effect: another tenant")
		})
	}
	c.Of("shop").Write(sampleOf("h", now, 3))
	ask("main")
	rig.Until(t, "a free name is taken", func() bool { return c.Status().DefaultTenant == "main" })
	c.Of("main").Write(sampleOf("h", now, 4))
	for name, want := range map[string][]float64{"": {1, 4}, "main": {1, 4}, "shop": {2, 3}, "anonymous": nil} {
		require.ElementsMatch(t, want, c.Of(name).Ask(rig.Query{Expr: `{__name__=~"g|h"}`, End: now}).Values(), name)
	}
}
