package operate

import (
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/suite"
)

// A grownRequest has one dimension of some size.
type grownRequest struct {
	form   url.Values
	body   string
	header []string
}

type dimensions map[string]func(n int) grownRequest

// numberedList joins n copies of a format that takes their numbers.
func numberedList(n int, format, separator string) string {
	items := make([]string, n)
	for i := range items {
		items[i] = fmt.Sprintf(format, i)
	}
	return strings.Join(items, separator)
}

func repeated(parameter, format string) func(int) grownRequest {
	return func(n int) grownRequest {
		return grownRequest{form: url.Values{parameter: strings.Split(numberedList(n, format, "\n"), "\n")}}
	}
}

// eitherOf joins some metrics with little nesting. That dimension has TestKnownNestingCostsMoreThanItsShare.
func eitherOf(first, n int) string {
	if n == 1 {
		return fmt.Sprint("m", first)
	}
	return "(" + eitherOf(first, n/2) + " or " + eitherOf(first+n/2, n-n/2) + ")"
}

func queryDimensions() dimensions {
	asking := func(expr string, steps int) grownRequest {
		expr += fmt.Sprint(" # no cache has this text: ", time.Now().UnixNano())
		end := time.Now().Unix()
		return grownRequest{form: url.Values{"query": {expr}, "start": {fmt.Sprint(end - int64(steps))}, "end": {fmt.Sprint(end)}, "step": {"1"}}}
	}
	return dimensions{
		"selectors": func(n int) grownRequest { return asking(eitherOf(0, n), 1) },
		"matchers":  func(n int) grownRequest { return asking("m{"+numberedList(4*n, `l%d!="x"`, ",")+"}", 1) },
		"values":    func(n int) grownRequest { return asking(`m{pod=~"`+numberedList(10*n, "%d", "|")+`"}`, 1) },
		"grouping":  func(n int) grownRequest { return asking("sum by ("+numberedList(10*n, "l%d", ",")+") (m)", 1) },
		"steps":     func(n int) grownRequest { return asking("sum(m0)", 20*n) },
	}
}

func writeDimensions() dimensions {
	by := func(label string) func(int) grownRequest {
		return func(n int) grownRequest {
			var req prompb.WriteRequest
			for i := range 5 * n {
				lset := prompb.FromLabels(rig.Labels(fmt.Sprintf(`m{%s="%d"}`, label, i)), nil)
				req.Timeseries = append(req.Timeseries, prompb.TimeSeries{Labels: lset, Samples: []prompb.Sample{{Timestamp: time.Now().UnixMilli()}}})
			}
			body, _ := req.Marshal()
			return grownRequest{body: string(snappy.Encode(nil, body)), header: []string{"Content-Type", "application/x-protobuf"}}
		}
	}
	return dimensions{"pods": by("pod"), "buckets": by("le"), "replicas": by("__replica__")}
}

func remoteReads(n int) grownRequest {
	return grownRequest{body: readRequest(prompb.ReadRequest_SAMPLES, 0, time.Now().UnixMilli(), strings.Split(numberedList(n, "m%d", " "), " ")...)}
}

func otlpDimensions() dimensions {
	point := fmt.Sprintf(`{"timeUnixNano":"%d","asInt":"1"}`, time.Now().UnixNano())
	sending := func(resources string) grownRequest {
		return grownRequest{body: `{"resourceMetrics":[` + resources + `]}`, header: []string{"Content-Type", "application/json"}}
	}
	metric := `{"name":"o%[1]d","gauge":{"dataPoints":[` + point + `]}}`
	resource := `{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"s%[1]d"}}]},"scopeMetrics":[{"metrics":[` + metric + `]}]}`
	return dimensions{
		"metrics": func(n int) grownRequest {
			return sending(`{"scopeMetrics":[{"metrics":[` + numberedList(5*n, metric, ",") + `]}]}`)
		},
		"resources": func(n int) grownRequest { return sending(numberedList(5*n, resource, ",")) },
	}
}

// routeDimensions is by a regular expression for a route's pattern. The first that matches counts.
type routeDimensions struct {
	routes string
	dimensions
}

func dimensionsByRoute() []routeDimensions {
	const rule = `{alert: a%d, expr: "vector(0) > 1"}`
	group := func(n int) string { return "{name: g, interval: 1h, rules: [" + numberedList(n, rule, ",") + "]}" }
	file := func(text string) grownRequest {
		return grownRequest{body: text, form: url.Values{"namespace": {"x"}, "range": {"1h"}}, header: []string{"Content-Type", "application/yaml"}}
	}
	return []routeDimensions{
		{`/(query|query_range|explain|format_query|parse_query|query_exemplars)$`, queryDimensions()},
		{`/(series|labels|values)$|^POST .*/delete_series$`, dimensions{"selectors": repeated("match[]", `m0{l!="%d"}`)}},
		{`/drops/(preview|add)$`, dimensions{"matchers": func(n int) grownRequest {
			return grownRequest{form: url.Values{"selector": {"unwritten{" + numberedList(n, `l%d!="x"`, ",") + "}"}}}
		}}},
		{`/queries/block$`, dimensions{"selectors": func(n int) grownRequest {
			return grownRequest{form: url.Values{"query": {"unasked or " + eitherOf(0, n/4)}}}
		}}},
		{`/federate$`, dimensions{"selectors": repeated("match[]", `m0{l!="%d"}`)}},
		{`/v1/read$`, dimensions{"queries": remoteReads}},
		{`/(write|push)$`, writeDimensions()},
		{`^POST .*/v1/metrics$`, otlpDimensions()},
		{`^PUT .*/{namespace}$|/rules/(backtest|restore)`, dimensions{
			"rules": func(n int) grownRequest { return file("groups: [" + group(n) + "]") },
			"groups": func(n int) grownRequest {
				return file("groups: [" + numberedList(n, "{name: g%d, interval: 1h, rules: []}", ",") + "]")
			},
		}},
		{`^POST .*/rules/{namespace}$`, dimensions{"rules": func(n int) grownRequest { return file(group(n)) }}},
		{`/api/v1/rules$`, dimensions{"names": repeated("rule_name[]", "a%d"), "groups": repeated("rule_group[]", "g%d"), "selectors": repeated("match[]", `{l="%d"}`)}},

		// These take at most a few names and numbers, or share a handler with a route above.
		{`^(GET|DELETE) .*/config/v1/rules|^PUT .*/delete_series$|/clean_tombstones$|/rules/backfill$`, nil},
		{`/v1/(drops|queries/blocked)$|/admin/(drops/remove|queries/unblock)$`, nil},
		{` /(-/|metrics$|debug/pprof/|assets/|{\$})`, nil},
		{`/v1/(features|scrape_pools|targets/metadata|status/(config|flags|runtimeinfo))$`, nil},
		{`/v1/(metadata|targets|alerts|alertmanagers|status/(buildinfo|tsdb|rules)|plan|plan/changes|cluster|discovery|bucket|queries|tenants|tenants/costs)$`, nil},
		{`/admin/(init|decommission|upgrade/finalize|retention|widen|accept_loss|bucket/(sync|restore)|queries/cancel|tenants|backup|backup/{part}|backup/lease/\w+|backup/ledger/{key}|backup/mark)$`, nil},
		// Its queries are parsed as those above are. What the controller does with them is not measured.
		{`/admin/plan/{op}$`, nil},
	}
}

func TestTenTimesTheRequestAllocatesAboutTenTimesAsMuchOnEveryRoute(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 1, Gateways: 1, Flags: map[string][]string{"gateway": {"--log-level", "debug"}}})
	allocated := func() float64 {
		const metric = "go_memstats_alloc_bytes_total"
		return c.Metric(metric) + c.At(c.Nodes[0].HTTP).Metric(metric)
	}
	send := func(route string, r grownRequest) (bytes float64) {
		method, path, _ := strings.Cut(regexp.MustCompile(`{\w+}`).ReplaceAllString(route, fmt.Sprint("x", len(r.body))), " ")
		var reply rig.Reply
		rig.Until(t, route+" is not refused for now", func() bool {
			before := allocated()
			reply = c.Send(method, path+"?"+r.form.Encode(), r.body, r.header...)
			bytes = allocated() - before
			return reply.Code != 503
		})
		assert.Less(t, reply.Code, 300, "%s: %.300s", route, reply.Body)
		return bytes
	}
	var mounted [][]string
	rig.Until(t, "the gateway has logged its last route", func() bool {
		log := c.Gateways[0].Log()
		mounted = regexp.MustCompile(`"serving a route".* pattern="([^"]+)"`).FindAllStringSubmatch(log, -1)
		return strings.Contains(log, "GET /assets/")
	})
	require.Greater(t, len(mounted), 50)
	table := dimensionsByRoute()
	for _, found := range mounted {
		route := found[1]
		i := slices.IndexFunc(table, func(row routeDimensions) bool { return regexp.MustCompile(row.routes).MatchString(route) })
		if !assert.GreaterOrEqual(t, i, 0, "add %s to dimensionsByRoute", route) {
			continue
		}
		for name, grow := range table[i].dimensions {
			// The members' background work counts too, and only ever adds. So the least of a few tries is the nearest.
			const background = 8 << 20
			allowed := 25*send(route, grow(40)) + background
			large := send(route, grow(400))
			for try := 1; try < 3 && large >= allowed; try++ {
				large = send(route, grow(400+try))
			}
			assert.Less(t, large, allowed, "%s, %s", route, name)
		}
	}
}
