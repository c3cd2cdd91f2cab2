package operate

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// threeTenants starts a cluster in which each tenant has the series m{of="NAME0"}, and a token of its name.
// The token "both" reads bank and shop. The client has the operator's, "root".
func threeTenants(t *testing.T) rig.Client {
	tokens := rig.File(t, "tokens", "admin root\nread shop shop\nread bank bank\nread anonymous anonymous\nread both shop|bank\n")
	c := rig.Up(t, t.TempDir(), "--shards", "4", "--nodes", "1", "--token-file", tokens).Client
	c.Token = "root"
	now := rig.Now(second)
	for _, name := range []string{"anonymous", "bank", "shop"} {
		c.Of(name).Write(manySeries(1, `m{of="`+name+`%d"}`, now-minute, now, 15*second)...)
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
		b.click("#run")
		link := script[string](b, "location.hash")

		b.openAs(c, "root", link)
		b.await("#answer", maker+"0")
		b.openAs(c, "bank", link)
		b.await("#answer", `does not open the tenant "`+maker+`"`)
	}
}
