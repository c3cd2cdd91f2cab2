package operate

import (
	"fmt"
	"net/url"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// open loads the page anew, since a new fragment alone would leave the last answer on show for a moment.
func (b browser) open(address string) {
	b.t.Helper()
	act(b, chromedp.Navigate("about:blank"))
	act(b, chromedp.Navigate(address))
}

func TestThePageShowsValuesAsTheyAre(t *testing.T) {
	rig.Parallel(t)
	b := newBrowser(t)
	c := rig.Start(t, rig.Options{Nodes: 1, Shards: 4})
	graph := func(query string, seconds int) {
		b.open(fmt.Sprintf("%s/#range=%d&query=%s", c.URL, seconds, url.QueryEscape(query)))
		b.await("#answer", "as of")
	}
	for _, want := range []struct{ value, shows string }{
		{"1234567384", "to 1.5G"}, {"0.00000123", "to 1.5e-6"}, {"18000000000000000000", "to 2.0e+19"},
	} {
		graph("vector("+want.value+")", 300)
		require.Contains(t, b.axis(), want.shows)
		b.pointAt(0.5)
		b.await(".tip", "\n"+want.value+" {}")
	}
	for _, value := range []string{"-Inf", "NaN"} {
		graph("vector("+value+")", 300)
		b.await("#answer", "only "+value+", which a graph cannot show")
		b.await(".listing .number", value)

		b.open(c.URL + "/#range=300&end=900&query=" + url.QueryEscape("vector(time()) == 900 or vector("+value+")"))
		b.await("#answer", "20 of the values are not finite numbers, and are not drawn")
		b.pointAt(0.1)
		b.await(".tip", "\n"+value+" {}")
	}

	now := rig.Now(second)
	c.Write(manySeries(1, `young{i="%d"}`, now-20*second, now, second)...)
	graph("young", 604800)
	b.await("#answer .listing", "young")

	b.click("#run")
	b.open(script[string](b, "location.href"))
	b.await("#answer", "as of")
	require.Empty(t, b.text("#end"), "after a reload, the next query still runs until now")

	graph("young[20s]", 0)
	b.await("#answer", "samples of young")

	// A range that the list lacks stays, also for the next run.
	graph("young", 60)
	b.click("#run")
	b.await("#answer", "step 1 s")
	require.Equal(t, "60", b.linked("range"))
	require.Equal(t, "1 min", b.text("#range :checked"))
}

func TestThePageSaysWhoseARuleIsAndAsksAsThatTenant(t *testing.T) {
	rig.Parallel(t)
	b := newBrowser(t)
	c, now := rig.Start(t, rig.Options{Nodes: 1, Shards: 4}), rig.Now(second)
	c.Write(manySeries(1, `m{of="default%d"}`, now-minute, now, second)...)
	shop := c.Of("shop")
	shop.Write(manySeries(1, `m{of="shop%d"}`, now-minute, now, second)...)
	const file = "groups: [{name: g, interval: 1s, rules: [{alert: Low, expr: m * 0 + 0.9996}]}]"
	require.Zero(t, shop.Run("rules", "load", rig.File(t, "rules.yml", file)).Code)

	b.open(c.URL)
	b.await("#alerts", "[shop] Low")
	b.await("#alerts", "0.9996")
	require.Contains(t, c.Run("rules", "list").Out, `[shop] {alertname="Low"`)
	script[bool](b, `document.querySelector("#rules button").click(), document.querySelector("#run").click(), true`)
	b.await("#answer .listing", "shop0")
	b.open(script[string](b, "location.href"))
	b.await("#answer .listing", "shop0")
	require.Equal(t, "shop", b.text("#tenant"))
	b.picture("tenant")
}
