package operate

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/suite"
)

// threeTenants starts a cluster in which each tenant has the series m{of="NAME0"} and NAME_orders, and a token of its name.
// The token "both" reads bank and shop. The client has the operator's, "root".
func threeTenants(t *testing.T) rig.Client {
	tokens := rig.File(t, "tokens", "admin root\nread shop shop\nread bank bank\nread anonymous anonymous\nread both shop|bank\n")
	c := rig.Up(t, t.TempDir(), "--shards", "4", "--nodes", "1", "--token-file", tokens).Client
	c.Token = "root"
	now := rig.Now(second)
	for _, name := range []string{"anonymous", "bank", "shop"} {
		c.Of(name).Write(manySeries(1, `m{of="`+name+`%d"}`, now-minute, now, 15*second)...)
		c.Of(name).Write(manySeries(1, name+`_orders{i="%d"}`, now-minute, now, 15*second)...)
	}
	return c
}

// openAs opens the page with a token, at a fragment such as "#query=up".
func (b browser) openAs(c rig.Client, token, fragment string) {
	b.t.Helper()
	b.open(strings.Replace(c.URL, "//", "//user:"+token+"@", 1) + "/" + fragment)
}

func TestALinkShowsOnlyItsOwnTenantsAnswer(t *testing.T) {
	rig.Parallel(t)
	b, c := newBrowser(t), threeTenants(t)

	// Only the tenant changes in the address, and then back.
	b.openAs(c, "root", "#query=m&tenant=shop")
	b.await("#answer", "shop0")
	script[bool](b, `location.hash = "query=m&tenant=bank", true`)
	b.await("#answer", "bank0")
	require.NotContains(t, b.text("#answer"), "shop0")
	script[bool](b, "history.back(), true")
	b.await("#answer", "shop0")

	for _, maker := range []string{"shop", "anonymous"} {
		b.openAs(c, maker, "#query=m")
		b.await("#answer", maker+"0")
		b.press("#run")
		link := script[string](b, "location.hash")

		b.openAs(c, "root", link)
		b.await("#answer", maker+"0")
		b.openAs(c, "bank", link)
		b.await("#answer", `does not open the tenant "`+maker+`"`)
	}
}

func TestALinkShowsNoOtherTenantsAnswerBehindAProxyThatSetsTheTenant(t *testing.T) {
	rig.Parallel(t)
	b, c := newBrowser(t), threeTenants(t)
	gateway, err := url.Parse(c.URL)
	require.NoError(t, err)

	// An empty header is the same as none.
	for header, own := range map[string]string{"shop": "shop", "": "anonymous"} {
		proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(gateway)
			r.Out.Header.Set("Authorization", "Bearer root")
			r.Out.Header.Set("X-Scope-OrgID", header)
		}})
		t.Cleanup(proxy.Close)

		b.open(proxy.URL + "/#query=m&tenant=bank")
		b.awaitScript(`document.querySelector("#answer .about, #answer .error")`)
		require.NotContains(t, b.text("#answer"), own+"0")
		require.Contains(t, b.text("#answer"), `was sent for the tenant "bank"`)

		b.open(proxy.URL + "/#query=m")
		b.await("#answer", own+"0")
		b.await("#answer .about", "tenant "+own+",")
	}
}

// awaitAllPanels waits until each panel that a tenant sees has loaded, and fails if the page has an error bar.
func (b browser) awaitAllPanels() {
	b.t.Helper()
	b.await("#tenants", "Samples/s")
	b.await("#series", "Counted")
	b.await("#rules", "No rules are loaded.")
	b.await("#running", "No query is running.")
	b.await("#summaries", "None yet.")
	b.awaitScript(`document.querySelector("#fleet-section").hidden && !document.querySelector("#stale p, .old")`)
}

func TestATenantsPageShowsOnlyWhatIsItsOwn(t *testing.T) {
	rig.Parallel(t)
	b, c := newBrowser(t), threeTenants(t)

	b.openAs(c, "shop", "")
	b.awaitAllPanels()
	b.await("#series", "shop_orders")
	b.await("#figures", "active series\n2")
	b.click(editor)
	b.keys("ord")
	b.complete("shop_orders")
	b.keys(kb.Enter)
	b.await(".listing", "shop_orders")
	b.press("#browse")
	b.await("#metrics", "Metrics: 2")
	require.NotContains(t, b.text("body"), "bank")

	b.openAs(c, "both", "#query=m")
	b.awaitAllPanels()
	b.await(".listing", `{__tenant_id__="bank", of="bank0"}`)
	b.await(".listing", `{__tenant_id__="shop", of="shop0"}`)
	require.Equal(t, "bank|shop", b.linked("tenant"))
	b.await("#series", "Counted for bank")
	b.press("#tenants [data-key=shop]")
	b.await(".listing", `m{of="shop0"}`)
	b.await("#series", "shop_orders")
	require.NotContains(t, b.text("body"), "anonymous")
}

func TestAnOperatorChoosesTheTenant(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	b, c := newBrowser(t), threeTenants(t)
	choose := func(name string) {
		b.enter("#tenant", name)
		b.keys(kb.Enter)
	}
	b.openAs(c, "root", "#query=m")
	b.await("#answer", "anonymous0")
	b.await("#tenant-names option", "anonymous\nbank\nshop")
	b.press("#browse")
	b.await("#metrics", "anonymous_orders")

	choose("bank")
	b.await("#answer", "bank0")
	b.await("#answer .about", "tenant bank,")
	b.await("#metrics", "bank_orders")
	b.await("#series", "Counted for bank")
	require.Equal(t, "bank", b.linked("tenant"))
	b.enterQuery("sum")
	b.keys("(ord")
	b.complete("bank_orders")
	b.keys(kb.Enter)

	b.enterQuery("m")
	choose("shop|anonymous")
	b.await(".listing .count", "2 series")
	choose("butik 🚢")
	b.await("#answer .error", "X-Scope-OrgID")
}

func TestThePageShowsRefusalsAtAQuota(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	b := newBrowser(t)
	c := rig.Start(t, rig.Options{Nodes: 1, Shards: 4, Gateways: 2})
	// One gateway refuses the writes, and the other serves the page.
	shop, bank := c.Of("shop").At(c.Gateways[1].HTTP), c.Of("bank").At(c.Gateways[1].HTTP)
	setQuota(c.Client, "shop", "--series", "10")
	setQuota(c.Client, "bank", "--samples-per-second", "1")
	requireStored(c.Of("quiet"), numbered("m", 0, 1, 1))
	requireRejected(shop, manySeries(50, `{"<img src=x>",id="%d"}`, rig.Now(second), rig.Now(second), second), "twice its quota")
	rig.Until(t, "the bank is over its rate", func() bool { return bank.TryWrite(numbered("m", 0, 50, 1)...).Code == http.StatusServiceUnavailable })

	b.open(c.URL)
	b.await("#refusals", "shop last had series refused at ")
	b.await("#refusals", `twice its quota of 10 series, and the metric "<img src=x>"`)
	b.await("#refusals", "bank last had samples refused at ")
	b.await("#tenants", "20 of 10, above its quota")
	b.await("#tenants tr:last-child", "quiet")
	require.NotContains(t, b.text("#refusals"), "quiet")
	b.picture("refusals")
	require.Contains(t, c.Run("tenants").Out, "shop last had series refused at ")
	require.Empty(t, lineOfTenant(c.Of("quiet")).Refusals)
}
