package operate

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/tenant/drop"
	"harborline.example/tidemark/internal/tenant/usage"
)

// succeed gives a command again while the cluster refuses it for now, and returns what it has printed.
func succeed(c rig.Client, args ...string) string {
	c.T.Helper()
	var out rig.Output
	rig.Until(c.T, "the command is not refused", func() bool {
		out = c.Run(args...)
		return out.Code != 3
	})
	require.Zero(c.T, out.Code, out.Err)
	return out.Out
}

// awaitPrinted gives a command until it prints a text. On a busy machine, a gateway that is slow can be missing from a preview.
func awaitPrinted(c rig.Client, want string, args ...string) {
	c.T.Helper()
	rig.Until(c.T, "the command says "+want, func() bool { return strings.Contains(c.Run(args...).Out, want) })
}

func requireUsageError(c rig.Client, want string, args ...string) (printed string) {
	c.T.Helper()
	out := c.Run(args...)
	require.Equal(c.T, 2, out.Code, out.Err)
	require.Contains(c.T, out.Err, want)
	return out.Out
}

// samplesOf counts the stored samples of one metric.
func samplesOf(c rig.Client, selector string) int {
	c.T.Helper()
	return loneValue(c, "sum(count_over_time("+selector+"[1h]))")
}

// loneValue returns the one value of a query, or 0 if it has none.
func loneValue(c rig.Client, expr string) int {
	c.T.Helper()
	var a rig.Answer
	rig.Until(c.T, expr+" is answered", func() bool {
		a = c.Ask(rig.Query{Expr: expr, End: rig.Now(1)}.Exactly())
		return a.Code == http.StatusOK
	})
	return int(append(a.Values(), 0)[0])
}

func dropsOf(c rig.Client) []drop.Listed {
	return rig.Decode[drop.List](c.T, c.Get("/api/v1/drops")).Drops
}

func putRules(c rig.Client, namespace, rules string) {
	c.T.Helper()
	rig.Until(c.T, "the rules are loaded", func() bool {
		return c.Send(http.MethodPut, "/config/v1/rules/"+namespace, "groups: [{name: g, interval: 1s, query_offset: 0s, rules: ["+rules+"]}]").Code == http.StatusAccepted
	})
}

func TestADropRuleDiscardsOneTenantsNewSamplesOnEveryGateway(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Gateways: 2})
	shop, bank, start := c.Of("shop"), c.Of("bank"), rig.Now(second)-minute
	scrape := func(n int64) {
		for i, gateway := range c.Gateways {
			at := start + (2*n+int64(i))*second
			for _, sender := range []rig.Client{shop.At(gateway.HTTP), bank.At(gateway.HTTP)} {
				sender.Write(sampleOf(`m{user="1"}`, at, 1), sampleOf(`m{job="api"}`, at, 1))
				export := fmt.Sprintf(`{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"m","gauge":{"dataPoints":[
					{"timeUnixNano":"%d000000","asInt":"1","attributes":[{"key":"user","value":{"stringValue":"otlp"}}]}]}}]}]}]}`, at)
				rig.Until(t, "an export is taken whole", func() bool {
					reply := sender.Send(http.MethodPost, "/api/v1/otlp/v1/metrics", export, "Content-Type", "application/json")
					return reply.Code == http.StatusOK && !strings.Contains(reply.Body, "rejected")
				})
			}
		}
	}
	scrape(0)
	awaitPrinted(shop, `m{user!=""} matches 2 live series of the tenant shop.`, "drop", "add", `{user!="", __name__="m"}`, "--yes")
	scrape(1)
	require.Equal(t, 4, samplesOf(shop, `m{user!=""}`), "the stored samples stay, and no others come")
	rig.Until(t, "both gateways' counts are listed", func() bool { return dropsOf(shop)[0].Samples >= 4 }) // A write that is sent again counts again.
	require.GreaterOrEqual(t, c.Metric("tidemark_tenant_dropped_samples_total"), 2.0)
	require.Contains(t, succeed(c.Client, "drop", "list"), `m{user!=""}`)
	require.Empty(t, dropsOf(bank))

	c.Restart(c.Gateways...)
	scrape(2)
	require.Equal(t, 4, samplesOf(shop, `m{user!=""}`))

	requireUsageError(bank, "has no drop rule", "drop", "remove", `m{user!=""}`)
	succeed(shop, "drop", "remove", `m{user != ''}`)
	scrape(3)
	require.Equal(t, 8, samplesOf(shop, `m{user!=""}`))
	require.Equal(t, 8, samplesOf(shop, `m{user=""}`))
	require.Equal(t, 24, samplesOf(bank, "m"))
}

func TestAGatewayThatMissedTheRemovalOfADropRuleDiscardsNothing(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Gateways: 2})
	paused := c.At(c.Gateways[1].HTTP)
	succeed(c.Client, "drop", "add", "m", "--yes")
	paused.Write(sampleOf("m", rig.Now(1)-minute, 1))

	c.Gateways[1].Signal(syscall.SIGSTOP)
	succeed(c.Client, "drop", "remove", "m")
	c.Gateways[1].Signal(syscall.SIGCONT)
	paused.Write(sampleOf("m", rig.Now(1), 1))
	require.Equal(t, 1, samplesOf(c.Client, "m"))
}

func TestDropAddAsksIfAnybodyReadsTheSeries(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Gateways: 2, Nodes: 1})
	shop := c.Of("shop")
	for _, metric := range []string{"panel", "alerted", "adhoc", "unread", "up"} {
		shop.Write(numbered(metric, 0, len(metric), 1)...)
	}
	samplesOf(c.Of("bank"), "unread")
	samplesOf(shop, "adhoc")
	for _, dashboard := range []string{"Orders", "Returns"} {
		rig.Until(t, "the panel is answered", func() bool {
			return shop.At(c.Gateways[1].HTTP).Send(http.MethodGet, "/api/v1/query?query=sum(panel)", "", "X-Dashboard-Title", dashboard).Code == http.StatusOK
		})
	}
	putRules(shop, "team", `{alert: Zone0, expr: 'alerted{zone="0"} > 1'}, {alert: Zone1, expr: 'alerted{zone="1"} > 1'}, {record: recorded, expr: vector(1)}`)

	for selector, want := range map[string]string{
		"panel":             "Dashboards that have read those metrics: Orders, Returns.",
		`alerted{zone="1"}`: "Rules that read them: team/g/Zone1.",
		"adhoc":             "Some query has read those metrics",
		`{id="0"}`:          "matches 5 live series",
	} {
		rig.Until(t, "the command says "+want, func() bool {
			return strings.Contains(requireUsageError(shop, "add --yes", "drop", "add", selector), want)
		})
	}
	for selector, want := range map[string]string{
		"m{": "is not a selector", `{job=~".+"}`: "would drop all series", `m{__replica__="a"}`: "every replica", `{__tenant_id__="shop"}`: "one tenant",
	} {
		requireUsageError(shop, want, "drop", "add", selector, "--yes")
		require.Equal(t, http.StatusBadRequest, shop.Post("/api/v1/admin/drops/add", url.Values{"selector": {selector}}).Code)
	}
	requireUsageError(c.Of("shop|bank"), "tenant", "drop", "add", "unread", "--yes")
	require.Contains(t, succeed(shop, "drop", "add", "unread", "--dry-run"), "No query has read")
	require.Empty(t, dropsOf(shop))

	proposed := func() []usage.ProposedDrop {
		return rig.Decode[usage.Costs](t, shop.Get("/api/v1/tenants/costs")).Drops
	}
	var drops []usage.ProposedDrop
	rig.Until(t, "one drop is proposed", func() bool {
		drops = proposed()
		return len(drops) == 1
	})
	require.Equal(t, "unread", drops[0].Selector)
	require.EqualValues(t, 6, drops[0].Series)
	require.Positive(t, drops[0].Memory)
	require.Contains(t, succeed(shop, "tenants", "costs"), "tidemark drop add --tenant=shop 'unread'")
	awaitPrinted(shop, "The gateways now discard", "drop", "add", "unread")
	rig.Until(t, "no drop is proposed", func() bool { return len(proposed()) == 0 })
}

func TestABlockedQueryGets422InAnySpellingUntilItIsUnblocked(t *testing.T) {
	rig.Parallel(t)
	const query, respelled = `sum by (job, zone) (m{id!="1"})`, `(SUM({id != '1', __name__="m"}) by (zone, job)) # again`
	c := rig.Start(t, rig.Options{Gateways: 2, Nodes: 1})
	shop := c.Of("shop")
	shop.Write(numbered("m", 0, 3, 1)...)
	putRules(shop, "team", `{record: total, expr: '`+query+`'}`)
	status := func(c rig.Client, expr string, step int64) (a rig.Answer) {
		now := rig.Now(second)
		rig.Until(t, "the query is not refused for now", func() bool {
			a = c.Ask(rig.Query{Expr: expr, Start: now - step, End: now, Step: step})
			return a.Code != http.StatusServiceUnavailable
		})
		return a
	}
	require.Equal(t, http.StatusOK, status(shop, query, second).Code)

	requireUsageError(shop, "parse error", "queries", "block", "sum(")
	require.Contains(t, succeed(shop, "queries", "block", query), "team/g/total")
	c.Restart(c.Gateways[1])
	for _, gateway := range c.Gateways {
		for _, asker := range []rig.Client{shop.At(gateway.HTTP), c.At(gateway.HTTP).Of("bank|shop")} {
			require.Equal(t, http.StatusUnprocessableEntity, status(asker, query, second).Code)
			require.Equal(t, http.StatusUnprocessableEntity, status(asker, respelled, 0).Code)
			require.Equal(t, http.StatusOK, status(asker, "sum(m)", 0).Code)
		}
	}
	require.Contains(t, shop.Run("query", respelled).Err, "an operator has blocked this query")
	require.Equal(t, http.StatusOK, status(c.Of("bank"), query, 0).Code)
	require.Contains(t, succeed(c.Client, "queries", "blocked"), query)
	isRuleBlocked := func() bool { return strings.Contains(shop.Get("/api/v1/rules").Body, "has blocked this query") }
	rig.Until(t, "the rule says why it fails", isRuleBlocked)

	succeed(shop, "queries", "unblock", respelled)
	require.Equal(t, http.StatusOK, status(shop.At(c.Gateways[1].HTTP), query, 0).Code)
	rig.Until(t, "the rule runs again", func() bool { return !isRuleBlocked() })
	requireUsageError(shop, "is not blocked", "queries", "unblock", query)
}

func TestABackupHasTheDropRulesAndTheSamplesFromBeforeThem(t *testing.T) {
	rig.Parallel(t)
	shop := rig.Start(t, rig.Options{Nodes: 1}).Of("shop")
	shop.Write(sampleOf("m", rig.Now(1)-minute, 1))
	succeed(shop, "drop", "add", "m", "--yes")
	succeed(shop, "queries", "block", "max(m)")

	restored := restoredElsewhere(t, shop)
	restored.Write(sampleOf("m", rig.Now(1), 1))
	require.Equal(t, 1, samplesOf(restored, "m"))
	require.Equal(t, []string{"max(m)"}, lineOfTenant(restored).Blocked)
}

func TestTheRulesTokenEditsRulesAndEachCommandIsLoggedWithoutItsToken(t *testing.T) {
	rig.Parallel(t)
	tokens := rig.File(t, "tokens", "admin root-secret\nadmin shop-secret shop\nrules editor-secret shop\nread reader-secret shop\n")
	c := rig.Up(t, t.TempDir(), "--shards", "4", "--nodes", "1", "--token-file", tokens)
	gatewaysLog := (&fleet.Process{LogPath: filepath.Join(c.Up.Dir, "logs", "gateway-1.log")}).Log
	as := func(name string) rig.Client {
		client := c.Client
		client.Token = name + "-secret"
		return client
	}
	root, shop, editor := as("root"), as("shop"), as("editor")
	shop.Write(sampleOf("m", rig.Now(1), 1))
	file := rig.File(t, "team.yml", "groups: [{name: g, rules: [{alert: High, expr: m > 1}]}]")

	succeed(editor, "rules", "load", file)
	require.Contains(t, succeed(editor, "rules", "list"), "team")
	succeed(editor, "rules", "backtest", file, "--range", "5m")
	requireUsageError(as("reader"), "needs the rules token", "rules", "delete", "team")
	requireUsageError(editor.Of("bank"), "does not open", "rules", "load", file)
	require.Equal(t, http.StatusForbidden, editor.TryWrite(sampleOf("m", rig.Now(1), 1)).Code)
	commands := [][]string{{"delete", "m", "--yes"}, {"drop", "add", "m", "--yes"}, {"queries", "block", "m"}}
	for _, args := range append(commands, []string{"rules", "backfill", "team", "--range", "5m"}, []string{"backup", filepath.Join(t.TempDir(), "b")}) {
		out := editor.Run(args...)
		require.NotZero(t, out.Code, args)
		require.Contains(t, out.Err, "needs the admin token", args)
	}
	require.Equal(t, 1, samplesOf(shop, "m"))

	succeed(editor, "rules", "delete", "team")
	for _, args := range commands {
		succeed(shop, args...)
	}
	succeed(root, "tenants", "set", "shop", "--series", "5")
	for route, giver := range map[string]rig.Client{
		"PUT /config/v1/rules/team": editor, "DELETE /config/v1/rules/team": editor, "POST /api/v1/admin/tsdb/delete_series": shop,
		"POST /api/v1/admin/drops/add": shop, "POST /api/v1/admin/queries/block": shop, "POST /api/v1/admin/tenants": root,
	} {
		digest := sha256.Sum256([]byte(giver.Token))
		rig.Until(t, route+" is logged", func() bool {
			_, line, _ := strings.Cut(gatewaysLog(), route)
			line, _, _ = strings.Cut(line, "\n")
			return strings.Contains(line, fmt.Sprintf("tenant=shop token=%x", digest[:4]))
		})
	}
	require.NotContains(t, gatewaysLog(), "-secret")
}

func TestThePageShowsDropRulesAndBlockedQueriesAsText(t *testing.T) {
	rig.Parallel(t)
	b, c := newBrowser(t), threeTenants(t)
	succeed(c.Of("shop"), "drop", "add", `m{of="<b>x"}`, "--yes")
	succeed(c.Of("bank"), "queries", "block", "max(bank_orders)")
	c.Of("shop").Write(manySeries(7, `m{of="<b>x",i="%d"}`, rig.Now(second), rig.Now(second), hour)...)

	b.openAs(c, "root", "")
	b.await("#drops", `m{of="<b>x"}`)
	require.Regexp(t, `(?s)x"}\s*7\s.*max\(bank_orders\)`, b.text("#drops"))
	b.openAs(c, "bank", "")
	b.await("#drops", "max(bank_orders)")
	require.NotContains(t, b.text("#drops"), "shop")
}

// The gateway stays out of the map, since the only controller is paused before it returns.
func TestSettingsHoldAtOnceOnAGatewayThatTheMapDoesNotList(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Gateways: 2, Flags: map[string][]string{"controller": {"--rebuild-after", "6s"}}})
	far := c.At(c.Gateways[1].HTTP)
	c.Gateways[1].Signal(syscall.SIGSTOP)
	rig.Until(t, "the gateway is taken out", func() bool {
		return !slices.ContainsFunc(c.Status().Members, func(m controlapi.MemberStatus) bool { return string(m.ID) == c.Gateways[1].ID })
	})
	for _, controller := range c.Controllers {
		controller.Signal(syscall.SIGSTOP)
	}
	c.Gateways[1].Signal(syscall.SIGCONT)

	for turn := range 3 {
		metric := fmt.Sprint("orders", turn)
		form := url.Values{"selector": {metric}}
		rig.Until(t, "the rule is added", func() bool { return c.Post("/api/v1/admin/drops/add", form).Code == http.StatusOK })
		far.Write(sampleOf(metric+`{wanted="no"}`, rig.Now(1), 1))
		rig.Until(t, "the rule is removed", func() bool { return c.Post("/api/v1/admin/drops/remove", form).Code != http.StatusServiceUnavailable })
		far.Write(sampleOf(metric+`{wanted="yes"}`, rig.Now(1), 1))
		require.Zero(t, samplesOf(c.Client, metric+`{wanted="no"}`))
		require.Equal(t, 1, samplesOf(c.Client, metric+`{wanted="yes"}`))
	}
}
