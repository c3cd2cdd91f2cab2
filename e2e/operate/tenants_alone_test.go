package operate

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// oddTenant has every character that means something in a regular expression. Unquoted, or in either case, it would match its neighbours.
const oddTenant = "(s.p)*"

var neighbours = []string{"(S.P)*", "sxp", "(s.p)*x", "shop"}

// oddSelectors spell stored names and boundaries, or name no metric.
var oddSelectors = []string{
	`g`, `{job="j"}`, `{job=~".+"}`, `{__name__=~".+"}`, `{__name__!="",job!="x"}`, `{__name__!="g",job="j"}`, `{__name__="",job="j"}`,
	`{__name__!~"g|up",job="j"}`, `{__name__!~"",job="j"}`, `{__name__=~"",job="j"}`, `{__name__=~"|g",job="j"}`, `{__name__=~".*",job="j"}`, `{__name__!~".*",job="j"}`,
	`{__name__=~"(?i)G"}`, `{__name__=~"(?i)G|UP"}`, `{__name__=~"(?i).*U.*"}`, `{__name__=~"(?i)u.*"}`, `{__name__=~"."}`, `{__name__=~".?g"}`, `{__name__=~".+g"}`,
	`{__name__=~"^g$|^up"}`, `{__name__=~"\\bg"}`, `{__name__=~"\\Bg"}`, `{__name__=~"\\Qg"}`, `{__name__=~"(?m)a\\n^b"}`, `{__name__=~"g)|(.*"}`, `{__name__=~".*s.*"}`,
	`{__name__=~".*/.*"}`, `{__name__=~".*t.*t.*"}`, `{__name__=~"g|up",__name__!="g"}`, `{__name__="g",__name__="up"}`,
	`{"__tenant__/shop/g"}`, `{"__tenant__/"}`, `{__name__=~"__tenant__/shop/.*"}`, `{__name__=~"__tenant__/shop/.*",job="j"}`, `{__name__=~"__tenant__/.*"}`,
	`{__name__!~"__tenant__/.*",job="j"}`, `{__name__=~"g|__tenant__/shop/g"}`, `{__name__=~"__tenant__/shop/(?:g)"}`, `{__name__=~"(?i)__TENANT__/shop/g"}`,
	`{__name__=~"(?i)__TENANT__/SHOP/G|G"}`, `{__name__=~"[_]_tenant__/shop/g"}`, `{__name__=~"__tenant__/shop/.*",__name__!~"__tenant__/.*"}`,
	`{__name__=~"__tenant__/shop/.*|g"}`, `{"../shop/g"}`, `{__tenant_id__="shop"}`, `g{__tenant_id__!="shop"}`,
}

func TestATenantGetsWhatItWouldAlone(t *testing.T) {
	rig.Parallel(t)
	alone := rig.Start(t, rig.Options{Nodes: 1}).Client
	shared := rig.Start(t, rig.Options{Gateways: 2})
	now := rig.Now(15 * second)
	for _, name := range neighbours {
		writeOddly(shared.Of(name), "secret", now)
	}
	tenants := []rig.Client{shared.Of(oddTenant).At(shared.Gateways[1].HTTP), shared.Client}
	requireSame := func(what string, send func(rig.Client) rig.Reply) {
		want := send(alone)
		for _, c := range tenants {
			got := send(c)
			assert.NotContains(t, got.Body, "secret", "%q: %s", c.Tenant, what)
			assert.Equal(t, withoutTrace(want), withoutTrace(got), "%q: %s", c.Tenant, what)
		}
	}
	requireSamePost := func(route string, form url.Values) {
		requireSame(fmt.Sprint(route, form), func(c rig.Client) rig.Reply { return c.Post("/api/v1/"+route, form) })
	}

	requireSame("writes", func(c rig.Client) rig.Reply { return writeOddly(c, "own", now) })
	for _, selector := range oddSelectors {
		for _, route := range []string{"series", "labels", "label/__name__/values", "label/word/values"} {
			requireSamePost(route, url.Values{"match[]": {selector}})
		}
		requireSamePost("query_exemplars", url.Values{"query": {selector}})
		for _, shape := range []string{"%s", "count(%s)", "sum by (__name__) (%s)", "absent(%s)", "sum by (word) (last_over_time(%s[1m]))"} {
			requireSamePost("query_range", rig.Query{Expr: fmt.Sprintf(shape, selector), Start: now - minute, End: now, Step: minute}.Form())
		}
		requireSamePost("query", rig.Query{Expr: selector + "[20s]", End: now, EveryReplica: true}.Form())
	}
	for _, metric := range []string{"", "second_version", "sent", "../shop/sent"} {
		requireSamePost("metadata", url.Values{"metric": {metric}})
	}
	summarized := []string{
		`sum by (__name__) ({job="j"})`, `count({__name__=~"__tenant__/shop/.*"})`, `count by (__name__) ({__name__=~"g|__tenant__/shop/g"})`,
		`count({__name__=~"(?i)__TENANT__/shop/g"})`, `topk(1, g)`, `sum(rate(g[1m]))`, `min(up)`, `count(count by (__name__) ({job="j"}))`,
		`histogram_quantile(0.5, sum by (le) (rate(took_bucket[1m])))`, `histogram_quantile(0.5, g)`, `sum(rate(queue[1m]))`, `sum(delta(latency[1m]))`,
		`label_replace(g, "x", "$1", "__name__", "(.*)")`, `label_replace(g, "__name__", "__tenant__/shop/g", "", "")`,
		`sent * on (job, instance) group_left (word) target_info`, `sum(rate({job="j"}[1m]))`, `up + on (job) {__name__=~"g|up"}`,
	}
	q := rig.Query{Start: now - minute, End: now, Step: 15 * second}
	pins := q.Form()
	pins["query"] = summarized
	pins.Set("start", fmt.Sprint((now-hour)/second))
	for _, c := range append(tenants, alone) {
		require.Equal(t, http.StatusOK, c.Post("/api/v1/admin/plan/pin", pins).Code)
	}
	for _, expr := range summarized {
		q.Expr = expr
		requireSamePost("query_range", q.Exactly().Form())
		requireSame(expr, func(c rig.Client) rig.Reply {
			var a rig.Answer
			rig.Until(t, expr+" has its summaries", func() bool {
				a = c.Ask(q)
				return a.Path == "summary" || a.Code == http.StatusUnprocessableEntity
			})
			return a.Reply
		})
	}

	requireSame("a deletion", func(c rig.Client) rig.Reply {
		valid := slices.DeleteFunc(slices.Clone(oddSelectors), func(s string) bool { return strings.Contains(s, ")|(") })
		return c.Post("/api/v1/admin/tsdb/delete_series", url.Values{"match[]": valid})
	})
	for _, c := range tenants {
		require.Empty(t, c.Ask(rig.Query{Expr: `{job="j"}`, End: now}).Matrix)
	}
	for _, name := range neighbours {
		require.Len(t, shared.Of(name).Ask(rig.Query{Expr: "g", End: now}).Matrix, 2, name)
	}
}

// withoutTrace leaves out where an answer came from, which depends on the cluster. It sorts the annotations.
func withoutTrace(r rig.Reply) string {
	var body map[string]json.RawMessage
	if json.Unmarshal([]byte(r.Body), &body) != nil {
		return fmt.Sprint(r.Code, r.Body)
	}
	delete(body, "tidemark")
	for _, kind := range []string{"warnings", "infos"} {
		var notes []string
		_ = json.Unmarshal(body[kind], &notes) // It may have none.
		slices.Sort(notes)
		body[kind] = fmt.Append(nil, notes)
	}
	return fmt.Sprintf("%d %s", r.Code, body)
}

// writeOddly writes a word by every protocol, and returns the reply to a last write that conflicts.
func writeOddly(c rig.Client, word string, now int64) rig.Reply {
	series := func(name string, value float64, more ...string) promql.Series {
		s := rig.Series("x", now-3*minute, now, 15*second, func(i int) float64 { return value * float64(i) })
		s.Metric = labels.FromStrings(append(more, "__name__", name, "job", "j", "word", word)...)
		return s
	}
	all := append(variety(now-3*minute, now),
		series("g", 2, "__tenant_id__", "shop"), series("took_bucket", 1, "le", "1"), series("took_bucket", 3, "le", "+Inf"),
		series("up", 0, "__replica__", "a"), series("up", 1, "__replica__", "b"))
	for _, name := range []string{"g", "G", "../shop/g", "/g", "a\nb", "_bucket", "__tenant__", strings.Repeat("n", 16<<10)} {
		all = append(all, series(name, 1))
	}
	c.Write(all...)

	v2, err := (&writev2.Request{Symbols: []string{"", "__name__", "second_version", "word", word}, Timeseries: []writev2.TimeSeries{{
		LabelsRefs: []uint32{1, 2}, Samples: []writev2.Sample{{Timestamp: now, Value: float64(len(word))}},
		Exemplars: []writev2.Exemplar{{LabelsRefs: []uint32{3, 4}, Timestamp: now}}, Metadata: writev2.Metadata{HelpRef: 4},
	}}}).Marshal()
	require.NoError(c.T, err)
	reply := c.Send(http.MethodPost, "/api/v1/write", string(snappy.Encode(nil, v2)),
		"Content-Type", "application/x-protobuf;proto=io.prometheus.write.v2.Request", "Content-Encoding", "snappy")
	require.Equal(c.T, http.StatusNoContent, reply.Code, reply.Body)

	otlp := fmt.Sprintf(`{"resourceMetrics":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"api"}},
		{"key":"service.instance.id","value":{"stringValue":"i"}},{"key":"word","value":{"stringValue":%q}}]},
		"scopeMetrics":[{"metrics":[{"name":"sent","description":%[1]q,"gauge":{"dataPoints":[{"timeUnixNano":"%d","asDouble":1}]}}]}]}]}`, word, now*1e6)
	reply = c.Send(http.MethodPost, "/api/v1/otlp/v1/metrics", otlp, "Content-Type", "application/json")
	require.Equal(c.T, http.StatusOK, reply.Code, reply.Body)
	return c.TryWrite(series("g", 7))
}
