package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// says runs a command that must succeed, and requires its output to match every pattern.
func says(c *rig.Cluster, args []string, patterns ...string) string {
	c.T.Helper()
	out := c.Run(args...)
	require.Zero(c.T, out.Code, "%v: %s", args, out.Err)
	for _, pattern := range patterns {
		require.Regexp(c.T, pattern, out.Out)
	}
	return out.Out
}

func words(args ...string) []string { return args }

func hasKeys(t *testing.T, object any, keys ...string) {
	t.Helper()
	for _, key := range keys {
		require.Contains(t, object, key)
	}
}

func TestNamesThatUsersRelyOn(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	now := rig.Now(1)
	for _, p := range c.All() {
		for _, path := range []string{"/-/healthy", "/-/ready", "/metrics"} {
			require.Equal(t, http.StatusOK, c.At(p.HTTP).Get(path).Code, p.ID+path)
		}
	}

	v2, err := (&writev2.Request{Symbols: []string{"", "__name__", "second", "Its help."}, Timeseries: []writev2.TimeSeries{{
		LabelsRefs: []uint32{1, 2}, Samples: []writev2.Sample{{Timestamp: now, Value: 2}},
		Metadata: writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_GAUGE, HelpRef: 3},
	}}}).Marshal()
	require.NoError(t, err)
	r := c.Send(http.MethodPost, "/api/v1/write", string(snappy.Encode(nil, v2)),
		"Content-Type", "application/x-protobuf;proto=io.prometheus.write.v2.Request", "Content-Encoding", "snappy")
	require.Equal(t, "1", r.Header.Get("X-Prometheus-Remote-Write-Samples-Written"), r.Body)
	r = c.Send(http.MethodPost, "/api/v1/otlp/v1/metrics", fmt.Sprintf(`{"resourceMetrics":[{"scopeMetrics":[{"metrics":[
		{"name":"open.telemetry","gauge":{"dataPoints":[{"timeUnixNano":"%d000000","asDouble":3}]}}]}]}]}`, now), "Content-Type", "application/json")
	require.Equal(t, http.StatusOK, r.Code, r.Body)
	c.Write(rig.Series(`first{job="a"}`, now, now, 1, func(int) float64 { return 1 }))
	require.Equal(t, []float64{5}, c.Ask(rig.Query{Expr: `sum(second) + sum(open_telemetry)`}).Values())
	require.Equal(t, http.StatusBadRequest, c.TryWrite(rig.Series("early", now+hour, now+hour, 1, func(int) float64 { return 1 })).Code)

	for path, want := range map[string]string{
		"labels": `["__name__","job"]`, "label/__name__/values": `["first","open_telemetry","second"]`,
		"series?match[]=first": `[{"__name__":"first","job":"a"}]`, "metadata?metric=second": `{"second":[{"type":"gauge","help":"Its help.","unit":""}]}`,
	} {
		require.JSONEq(t, want, string(rig.Decode[struct{ Data json.RawMessage }](t, c.Get("/api/v1/"+path)).Data), path)
	}

	c.Pin(rig.Query{Expr: `sum(first)`})
	type object = map[string]any
	trace := rig.Decode[object](t, c.Get("/api/v1/query?query="+url.QueryEscape("sum(first)")))["tidemark"].(object)
	hasKeys(t, trace, "plan_version", "path")
	hasKeys(t, trace["leaves"].([]any)[0], "summary", "coverage", "samples")
	plan := rig.Decode[object](t, c.Get("/api/v1/plan"))
	hasKeys(t, plan, "version")
	hasKeys(t, plan["summaries"].([]any)[0], "id", "expr", "state", "since_version", "coverage", "bytes", "hits")
	fleet := rig.Decode[object](t, c.Get("/api/v1/cluster"))
	require.Len(t, fleet["shards"], 16)
	require.Len(t, fleet["members"], 5)
	for _, m := range fleet["members"].([]any) {
		hasKeys(t, m, "id", "role", "address", "pid", "state", "plan_version")
	}
}

func TestCommands(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	c.Write(counters("cli", 8, rig.Now(1)-20*minute, rig.Now(1))...)
	const expr = `count by (job) (cli)`

	says(c, words("status"), `16 shards in 3 copies: 0 short`, `node-3 +node +up`)
	says(c, words("query", expr), `\{job="j0"\} +2\n`, `path exact, plan version 0`, `took [0-9.]+ ms: .*; the slowest node was node-`)
	says(c, words("query", "1+1"), `^2\n`)
	says(c, words("explain", expr), `Path exact`, `why +no summary`, `misses +1`, `next +three misses`)
	says(c, words("plan", "pin", expr, "--range", "10m"), `Version 1`, `add 1`)
	rig.Until(t, "the pinned summary answers", func() bool { return strings.Contains(says(c, words("query", expr, "--range", "10m")), "path summary") })
	says(c, words("query", expr, "--exact"), `path exact`)
	says(c, words("explain", expr, "--range", "10m"), `Path summary`, `summary +1: count by \(job\) \(cli\)`, `covers`)
	rig.Until(t, "the plan shows its use", func() bool { return c.Summary(1).Hits > 0 && c.Summary(1).Bytes > 0 })
	rig.Until(t, "every node has reported its coverage", func() bool { return strings.Contains(says(c, words("plan")), "serving 100%") })
	says(c, words("plan"), `1 +pinned +1 +serving 100%`, `Budget: `, `an operator's pin`)
	for _, args := range [][]string{{"status"}, {"plan"}, {"explain", expr}, {"query", expr}, {"plan", "unpin", expr}} {
		require.True(t, json.Valid([]byte(says(c, append(args, "--json")))), args)
	}

	for code, commands := range map[int][][]string{
		1: {{"query", `cli + on () cli`}},
		2: {{"query", "sum("}, {"explain", "sum("}, {"status", "--nope"}, {"plan", "pin", "1"}, {"plan", "--limit=-1"}, {"decommission", "nobody"}},
	} {
		for _, args := range commands {
			out := c.Run(args...)
			require.Equal(t, code, out.Code, "%v: %s", args, out.Err)
			require.Empty(t, out.Out)
		}
	}

	// Without a controller, writes, queries and restarts go on under the last plan.
	c.Controllers[0].Kill()
	out := c.Run("status")
	require.Equal(t, 3, out.Code)
	require.Contains(t, out.Err, "no controller")
	says(c, words("plan"), `No controller answers`, `count by \(job\)`)
	require.Equal(t, 3, c.Run("plan", "freeze").Code)
	c.Gateways[0].Kill()
	require.Equal(t, 3, c.Run("query", expr).Code)
	require.NoError(t, c.Gateways[0].Start())
	c.Write(tick("cli", rig.Now(1))...)
	c.Await(summary, rig.Query{Expr: expr})
}

func TestBadSettingsAreRefusedAtOnce(t *testing.T) {
	t.Parallel()
	free, err := rig.Ports().Next(1)
	require.NoError(t, err)
	for want, args := range map[string][]string{
		"--controllers must": {"up", "--controllers", "2"}, "power of two": {"up", "--shards", "100"}, "--retention must": {"up", "--retention", "0"},
		"at least 32 characters": {"up", "--secret", "short"}, "32MiB": {"node", "--memory", "1kB"}, "go together": {"gateway", "--tls-cert", rig.Program()},
		"--tls-cert and --tls-key:": {"up", "--tls-cert", rig.Program(), "--tls-key", rig.Program()}, "--nodes must": {"controller", "--nodes", "0"},
		"shards must be": {"controller", "--shards", "3"},
	} {
		out := rig.Run(t, append(args, "--data", t.TempDir(), "--listen", free)...)
		require.Equal(t, 2, out.Code, "%v: %s", args, out.Err)
		require.Contains(t, out.Err, want)
	}
}

func TestOperatorsSteerThePlan(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	c.Write(counters("steered", 8, rig.Now(1)-5*minute, rig.Now(1)+5*minute)...)
	kept, banned, wanted := rig.Query{Expr: `sum(steered)`}, rig.Query{Expr: `max(steered)`}, rig.Query{Expr: `min(steered)`}
	id := c.Pin(kept).Leaves[0].Summary

	says(c, words("plan", "forbid", banned.Expr), `of max\(steered\)`)
	require.Equal(t, 2, c.Run("plan", "pin", banned.Expr).Code)
	says(c, words("plan", "freeze"))
	for range 3 {
		require.Contains(t, c.On(exact, banned).Leaves[0].Reason, "forbidden")
		require.Contains(t, c.On(exact, wanted).Leaves[0].Reason, "frozen")
	}
	rig.Until(t, "the plan says why", func() bool { return strings.Contains(says(c, words("plan")), "an operator has frozen the plan") })
	require.Equal(t, 1.0, c.Metric("tidemark_plan_frozen"))
	says(c, words("plan", "unfreeze"))
	c.Await(summary, wanted)
	c.On(exact, banned)

	// A draining summary still answers, and demand brings it back with its id.
	c.Steer("forbid", kept)
	require.Equal(t, "draining", c.Summary(id).State)
	c.On(summary, kept)
	c.Steer("allow", kept)
	rig.Until(t, "it is active again", func() bool {
		require.Equal(t, id, c.On(summary, kept).Leaves[0].Summary)
		return c.Summary(id).State == "active"
	})
}

func TestRetention(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	now := rig.Now(minute)
	one := func(int) float64 { return 1 }
	c.Write(rig.Series("aging", now-3*hour, now, minute, one), rig.Series("fortnight", now-14*24*hour, now, 24*hour, one))
	require.Equal(t, http.StatusBadRequest, c.TryWrite(rig.Series("aging", now-16*24*hour, now-16*24*hour, 1, one)).Code)
	q := rig.Query{Expr: `count(aging)`, Start: now - 2*hour, End: now, Step: minute}
	c.Pin(q)

	require.Zero(t, c.Run("retention", "1h", "--yes", "--now").Code)
	for _, q := range []rig.Query{q, q.Exactly()} {
		var a rig.Answer
		rig.Until(t, "the old samples have gone", func() bool { a = c.Ask(q); return a.Code == http.StatusOK && len(a.Values()) < 121 })
		require.LessOrEqual(t, len(a.Values()), 62)
		require.True(t, slices.ContainsFunc(a.Warnings, func(w string) bool { return strings.Contains(w, "past retention") }), a.Warnings)
	}
	q.Start = now - 30*minute
	require.Empty(t, c.Await(summary, q).Warnings)
}

func TestABudgetThatIsTooSmall(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Flags: map[string][]string{"node": {"--memory", "48MiB"}}})
	end := rig.Now(second)
	c.Write(counters("large", 3000, end-30*minute, end)...)
	small := panel(`sum(large)`, 10*minute)
	c.Await(summary, small)
	askAll := func() {
		for i := range 16 { // each asks for a summary of 3,000 groups and 2,400 steps
			c.Check(rig.Query{Expr: fmt.Sprintf(`rate(large[%dm])`, i+1), Start: end - 10*minute, End: end - 10*minute + second, Step: second / 2})
			for _, p := range c.Nodes {
				node := c.At(p.HTTP)
				require.LessOrEqual(t, node.Metric("tidemark_node_summary_bytes"), node.Metric("tidemark_node_summary_budget_bytes"), p.ID)
			}
		}
		c.On(summary, small)
	}
	rig.Until(t, "the budget is full", func() bool {
		askAll()
		return c.Plan().Budget.Full
	})
	says(c, words("plan"), "The budget is full")
	says(c, words("explain", "max(large)"), "budget is full")
	require.Equal(t, 1.0, c.Metric("tidemark_plan_budget_full"))
	version, since := c.Plan().Version, time.Now()
	rig.Until(t, "the plan has stood for two rounds of the planner under the same demand", func() bool {
		askAll()
		if now := c.Plan().Version; now != version {
			version, since = now, time.Now()
		}
		return time.Since(since) > 25*time.Second
	})
}
