package operate

import (
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// useEverything gives a tenant a little of all that it can have, with a word of its own in each, and a gauge g of some value.
func useEverything(c, operator rig.Client, word string, value float64, now int64) {
	t := c.T
	c.Write(
		rig.Series(`g{job="same"}`, now-20*rig.Minute, now, 15*rig.Second, func(int) float64 { return value }),
		rig.Series(fmt.Sprintf(`%s_metric{%[1]s_label="%[1]s"}`, word), now-rig.Minute, now, 15*rig.Second, func(int) float64 { return 1 }),
	)
	otlp := fmt.Sprintf(`{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"sent","description":"%s","gauge":{"dataPoints":[
		{"timeUnixNano":"%d","asDouble":1,"exemplars":[{"timeUnixNano":"%[2]d","asDouble":1,"filteredAttributes":[{"key":"k","value":{"stringValue":"%[1]s"}}]}]}]}}]}]}]}`,
		word, now*1e6)
	require.Equal(t, http.StatusOK, c.Send(http.MethodPost, "/api/v1/otlp/v1/metrics", otlp, "Content-Type", "application/json").Code)
	rules := fmt.Sprintf("groups: [{name: same, interval: 1s, rules: [{record: twice, expr: 2 * g}, {alert: %s, expr: g}]}]", word)
	require.Equal(t, http.StatusAccepted, c.Send(http.MethodPut, "/config/v1/rules/same", rules).Code)
	operator.Steer("pin", rig.Query{Expr: "sum(" + word + "_metric)"})
	operator.Steer("forbid", rig.Query{Expr: "max(" + word + "_metric)"})
	for range 2 {
		c.Ask(rig.Query{Expr: "min(" + word + "_metric)"})
	}
}

func TestTenantsSeeOnlyWhatIsTheirs(t *testing.T) {
	rig.Parallel(t)
	tokens := rig.File(t, "tokens", "admin root\nadmin apple-token anonymous\nadmin banana-token shop\nadmin cherry-token billing\n")
	root := rig.Up(t, t.TempDir(), "--shards", "16", "--token-file", tokens).Client
	root.Token = "root"
	now := rig.Now(15 * rig.Second)
	words, names := []string{"apple", "banana", "cherry"}, []string{"anonymous", "shop", "billing"}
	var clients []rig.Client
	for i, word := range words {
		c := root.Of("")
		c.Token = word + "-token"
		clients = append(clients, c)
		useEverything(c, root.Of(names[i]), word, float64(i+1), now)
	}
	awaitRecorded := func(c rig.Client, want float64) {
		rig.Until(t, "the rule records", func() bool { return slices.Equal(c.Ask(rig.Query{Expr: "twice"}).Values(), []float64{want}) })
	}
	requireOnly := func(c rig.Client, word string, paths ...string) {
		for _, path := range paths {
			var reply rig.Reply
			rig.Until(t, path+" has "+word, func() bool {
				reply = c.Get(path + "&all_tenants=true")
				return strings.Contains(reply.Body, word)
			})
			for _, other := range append(slices.Clone(words), "__tenant__") {
				require.Equal(t, other == word, strings.Contains(reply.Body, other), "%s: %s", path, reply.Body)
			}
		}
	}
	backedUp := []string{
		`/api/v1/query?query={__name__!=""}`, `/api/v1/series?match[]={__name__!=""}`, "/api/v1/labels?", "/api/v1/label/__name__/values?",
		"/api/v1/metadata?", "/api/v1/metadata?metric=sent", "/api/v1/status/tsdb?", "/api/v1/rules?", "/api/v1/alerts?", "/api/v1/status/rules?", "/config/v1/rules?",
	}
	for i, c := range clients {
		awaitRecorded(c, float64(2*i+2))
		requireOnly(c, words[i], backedUp...)
		requireOnly(c, words[i], "/api/v1/query_exemplars?query=sent", "/api/v1/plan?")
		for range 3 {
			c.Check(rig.Query{Expr: "sum(g)", Start: now - 10*rig.Minute, End: now, Step: 15 * rig.Second})
		}
		for version := range root.Plan().Version {
			require.NotContains(t, c.Get(fmt.Sprint("/api/v1/plan/changes?version=", version+1)).Body, words[(i+1)%3])
		}
		for _, path := range []string{"/metrics", "/api/v1/cluster", "/api/v1/discovery", "/debug/pprof/"} {
			require.Equal(t, http.StatusForbidden, c.Get(path).Code, path)
		}
		require.Equal(t, http.StatusForbidden, c.Post("/api/v1/admin/tenants", url.Values{"name": {names[i]}, "series": {"0"}}).Code)
		require.NotContains(t, c.Get("/api/v1/tenants?all_tenants=true").Body, names[(i+1)%3])
		require.Equal(t, http.StatusForbidden, c.Of(names[(i+1)%3]).Get("/api/v1/labels").Code)
	}
	require.Equal(t, []float64{5}, root.Of("shop|billing").Ask(rig.Query{Expr: "sum(g)"}).Values())
	forged := rig.Series("g", now, now, 1, func(int) float64 { return 9 })
	require.Equal(t, http.StatusBadRequest, root.Of("shop|billing").TryWrite(forged).Code)
	forged.Metric = labels.FromStrings("__name__", "__tenant__/shop/g")
	require.Equal(t, http.StatusBadRequest, clients[0].TryWrite(forged).Code)

	all, shops := filepath.Join(t.TempDir(), "all"), filepath.Join(t.TempDir(), "shop")
	second := rig.Up(t, t.TempDir(), "--shards", "8", "--nodes", "1").Client
	for _, out := range []rig.Output{root.Run("backup", all), clients[1].Run("backup", shops), second.Run("restore", all), second.Of("copy").Run("restore", shops)} {
		require.Zero(t, out.Code, out.Err)
	}
	for i, name := range names {
		requireOnly(second.Of(name), words[i], backedUp...)
	}
	requireOnly(second.Of("copy"), "banana", backedUp...)

	for _, c := range clients[:2] {
		require.Equal(t, http.StatusNoContent, c.Post("/api/v1/admin/tsdb/delete_series?all_tenants=true", url.Values{"match[]": {`{job="same"}`}}).Code)
		require.Empty(t, c.Ask(rig.Query{Expr: "g"}).Values())
	}
	require.Equal(t, []float64{3}, clients[2].Ask(rig.Query{Expr: "g"}).Values())
}
