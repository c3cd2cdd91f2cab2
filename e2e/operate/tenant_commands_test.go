package operate

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/tenant/limit"
	"harborline.example/tidemark/internal/tenant/usage"
)

func TestCommandsSeeWhatATenantsRetentionHides(t *testing.T) {
	rig.Parallel(t)
	tokens := rig.File(t, "tokens", "admin root\nread reader shop\nadmin reader billing\n")
	c := rig.Up(t, t.TempDir(), "--shards", "4", "--nodes", "1", "--token-file", tokens).Client
	c.Token = "root"
	must := func(c rig.Client, args ...string) {
		out := c.Run(args...)
		require.Zero(t, out.Code, out.Err)
	}
	shop, then, folder := c.Of("shop"), rig.Now(minute)-5*hour, filepath.Join(t.TempDir(), "b")
	for name, lag := range map[string]int64{"shop": 0, "standby": 4 * second} {
		c.Of(name).Write(rig.Series(`up{instance="a",job="j"}`, then+lag, then+lag+99*15*second, 15*second, func(int) float64 { return 1 }))
	}
	must(c.Of("standby"), "backup", folder)
	must(c, "tenants", "set", "shop", "--retention", "1h")

	require.Contains(t, shop.Run("delete", "up").Out, "of 1 series")
	reader := shop
	reader.Token = "reader"
	require.Contains(t, reader.Get("/api/v1/series?match[]=up&with_expired=true").Body, `"data":[]`)
	require.Contains(t, c.Of("anonymous").Run("retention", "1h", "--now", "--yes").Err, "tenants set")

	must(shop, "restore", folder)
	must(c, "tenants", "set", "shop", "--retention", "0")
	require.Equal(t, []float64{100}, shop.Ask(rig.Query{Expr: "count_over_time(up[1d])"}).Values())
}

func TestATokenOfTwoTenantsBacksUpAndRestoresBoth(t *testing.T) {
	rig.Parallel(t)
	tokens := rig.File(t, "tokens", "admin root\nadmin team shop|anonymous\n")
	rules := rig.File(t, "a.yml", "groups: [{name: g, rules: [{record: r, expr: nothing}]}]")
	start := func() (root, team rig.Client) {
		root = rig.Up(t, t.TempDir(), "--shards", "4", "--nodes", "1", "--token-file", tokens).Client
		root.Token = "root"
		team = root
		team.Token = "team"
		return root, team
	}
	names, now, folder := []string{"shop", "anonymous", "billing"}, rig.Now(second), filepath.Join(t.TempDir(), "b")
	root, team := start()
	for i, name := range names {
		root.Of(name).Write(sampleOf("g", now, float64(i)))
		require.Zero(t, root.Of(name).Run("rules", "load", rules).Code)
	}
	out := team.Run("backup", folder)
	require.Zero(t, out.Code, out.Err)

	root, team = start()
	for _, restorer := range []rig.Client{team, root} {
		out = restorer.Run("restore", folder)
		require.Zero(t, out.Code, out.Err)
		require.Contains(t, out.Out, "Stored 2 samples")
		for i, want := range [][]float64{{0}, {1}, nil} {
			own := root.Of(names[i])
			require.Equal(t, want, own.Ask(rig.Query{Expr: "g", End: now}).Values())
			require.Equal(t, want != nil, own.Get("/config/v1/rules/a").Code == http.StatusOK)
		}
	}
}

func TestANewGatewayKnowsTheQuotasWithoutTheirShard(t *testing.T) {
	rig.Parallel(t)
	c, then := rig.Start(t, rig.Options{Nodes: 6, Spread: 1}), rig.Now(second)-3*hour
	const metrics = 32
	for i := range metrics {
		c.Of("shop").Write(sampleOf(fmt.Sprint("m", i), then, 1))
	}
	require.Zero(t, c.Run("tenants", "set", "shop", "--retention", "1h").Code)
	for _, id := range c.Status().Shards[0].Replicas {
		c.Member(string(id)).Kill()
	}
	added, err := c.Add("gateway")
	require.NoError(t, err)
	require.NoError(t, added.Start())
	shop := c.Of("shop").At(added.HTTP)
	rig.Until(t, "the new gateway answers for some metric", func() bool {
		replies := make(chan rig.Reply, metrics)
		for i := range metrics {
			go func() { replies <- shop.Get(fmt.Sprintf("/api/v1/query?query=m%d&time=%d&timeout=1s", i, then/second)) }()
		}
		var codes []int
		for range metrics {
			reply := <-replies
			require.NotContains(t, reply.Body, `"value"`)
			codes = append(codes, reply.Code)
		}
		return slices.Contains(codes, http.StatusOK)
	})
}

func TestATenantsStatusPageGoesWithoutTheFleet(t *testing.T) {
	rig.Parallel(t)
	b := newBrowser(t)
	tokens := rig.File(t, "tokens", "admin root\nread shop-token shop\n")
	c := rig.Up(t, t.TempDir(), "--shards", "4", "--nodes", "1", "--token-file", tokens)
	act(b, chromedp.Navigate(strings.Replace(c.URL, "://", "://shop:shop-token@", 1)))
	rig.Until(t, "the page has loaded all else", func() bool {
		isHidden := script[bool](b, `!document.querySelector("#fleet").checkVisibility()`)
		return isHidden && b.text("#figures") != "" && b.text("#stale") == ""
	})
}

func TestARestoreSetsTheQuotasOfTenantsThatAreNew(t *testing.T) {
	rig.Parallel(t)
	from := rig.Start(t, rig.Options{Nodes: 1})
	to := rig.Start(t, rig.Options{Nodes: 1, Flags: map[string][]string{"controller": {"--retention", "1d"}}})
	now, folder := rig.Now(second), filepath.Join(t.TempDir(), "all")
	for name, retention := range map[string]string{"new": "1h", "long": "7d", "limited": "1h", "writing": "1h"} {
		from.Of(name).Write(sampleOf("g", now, 1), sampleOf("h", now, 1))
		require.Zero(t, from.Run("tenants", "set", name, "--series", "1", "--retention", retention).Code)
	}
	to.Of("writing").Write(sampleOf("other", now-3*hour, 1))
	require.Zero(t, to.Run("tenants", "set", "limited", "--series", "7").Code)
	require.Zero(t, from.Run("backup", folder).Code)
	out := to.Run("restore", folder)
	require.Contains(t, out.Out, "Set the quotas of 2 tenants, and left 2 alone", out.Err)
	for name, want := range map[string]limit.Quota{"new": {Series: 1, Retention: hour}, "long": {Series: 1}, "limited": {Series: 7}, "writing": {}} {
		require.Equal(t, want, rig.Decode[usage.List](t, to.Of(name).Get("/api/v1/tenants")).Tenants[0].Quota, name)
		require.Equal(t, []float64{2}, to.Of(name).Ask(rig.Query{Expr: "g + h", End: now}).Values())
	}
}
