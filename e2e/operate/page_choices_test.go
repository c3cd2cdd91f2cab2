package operate

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

func TestALinkKeepsItsViewAndItsTime(t *testing.T) {
	rig.Parallel(t)
	b := newBrowser(t)
	c, end := rig.Start(t, rig.Options{Nodes: 1, Shards: 4}), rig.Now(minute)-hour
	c.Write(manySeries(230, `m{i="%d"}`, end-5*minute, end, minute)...)

	// Someone looked at the last ten minutes an hour ago.
	b.open(fmt.Sprintf("%s/#query=m&range=600&now=true&end=%d", c.URL, end/second))
	b.await("#answer", "Only the first 200 series")
	b.press(`[data-key="show all"]`)
	b.await(".listing .count", "230 series")
	b.enter(".listing input", `i="22`)
	b.await(".listing .count", "11 of 230 series")
	b.press(".listing td button")
	picked := b.text(".listing td [aria-pressed=true]")
	require.NotEmpty(t, picked)

	b.open(script[string](b, "location.href"))
	b.await(".listing .count", "11 of 230 series")
	require.Equal(t, picked, b.text(".listing td [aria-pressed=true]"))
	b.press("#zoom-in")
	b.await("#answer .about", "as of "+local(end-150*second))
	b.await(".listing .count", "11 of 230 series")

	b.enterQuery("m + 1")
	b.press("#run")
	b.await("#answer", "Only the first 200 series")
	require.Empty(t, b.text(".listing input"))

	script[bool](b, `document.querySelector("#end").value = "1960-02-03T04:05:06", true`)
	b.press("#run")
	b.await("#answer .about", "as of 1960-02-03 04:05:06")
}

func TestThePageKeepsTenantsApart(t *testing.T) {
	rig.Parallel(t)
	b, c := newBrowser(t), threeTenants(t)
	const file = "groups: [{name: g, interval: 1s, rules: [{alert: Low, expr: m < 0}]}]"
	require.Zero(t, c.Of("shop").Run("rules", "load", rig.File(t, "rules.yml", file)).Code)
	choose := func(name string) {
		b.enter("#tenant", name)
		b.keys(kb.Enter)
	}

	b.openAs(c, "root", "")
	b.await("#series", "[shop] shop_orders")
	b.await("#series", "those that have ended")
	b.await("#tenants", "Active series")
	b.await("#tenants", "means of about five minutes")

	b.press("#browse")
	b.await("#metrics", "anonymous_orders")
	b.press(`#metrics [data-key="m"]`)
	b.await("#labels", "anonymous0")
	b.press("#labels button")
	b.await("#series", "Counted for anonymous")
	require.NotContains(t, b.text("#series"), "shop")
	choose("bank")
	b.await("#labels", "Choose a metric")

	b.enterQuery("m")
	b.press("#run")
	b.await("#answer", "bank0")
	b.await("#rules", "Low")
	b.press("#rules button")
	require.Equal(t, "shop", b.text("#tenant"))
	require.Equal(t, "m < 0", b.text(editor))
	require.Empty(t, b.text("#answer"))
	require.Empty(t, b.text("#unknown-tenants"))

	choose("shpo")
	b.await("#answer .about", "tenant shpo,")
	b.open(script[string](b, "location.href"))
	b.await("#unknown-tenants", `"shpo" is not in the list`)
	b.await("#tenants", "Names with no live series")
	require.NotContains(t, b.text("#tenants, #tenant-names option"), "shpo")
}
