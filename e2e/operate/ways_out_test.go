package operate

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/suite"
)

// smallGateway has pages of 128 KiB, and 8 MiB for one query.
var smallGateway = map[string][]string{"gateway": {"--memory", "64MiB"}}

// readRequest has a query for each pattern of metric names.
func readRequest(kind prompb.ReadRequest_ResponseType, start, end int64, patterns ...string) string {
	req := prompb.ReadRequest{AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{kind}}
	for _, pattern := range patterns {
		matchers := []*prompb.LabelMatcher{{Type: prompb.LabelMatcher_RE, Name: "__name__", Value: pattern}}
		req.Queries = append(req.Queries, &prompb.Query{StartTimestampMs: start, EndTimestampMs: end, Matchers: matchers})
	}
	body, _ := req.Marshal() // It has only strings and numbers.
	return string(snappy.Encode(nil, body))
}

func readSamples(c rig.Client, parameters string, start, end int64, patterns ...string) (results []*prompb.QueryResult) {
	reply := c.Send(http.MethodPost, "/api/v1/read?"+parameters, readRequest(prompb.ReadRequest_SAMPLES, start, end, patterns...))
	require.Equal(c.T, http.StatusOK, reply.Code, reply.Body)
	plain, err := snappy.DecodeStrict(nil, []byte(reply.Body))
	require.NoError(c.T, err)
	var resp prompb.ReadResponse
	require.NoError(c.T, resp.Unmarshal(plain))
	return resp.Results
}

// writeForReaders adds to variety a series that changes its type, one that has ended, and enough others for many pages.
func writeForReaders(c rig.Client, start, end int64) {
	c.Write(variety(start, end)...)
	changing := rig.Labels(`changing{instance="i"}`)
	c.Write(promql.Series{Metric: changing, Floats: []promql.FPoint{{T: end - 3*second, F: 1}}})
	c.Write(promql.Series{Metric: changing, Histograms: []promql.HPoint{{T: end - 2*second, H: tsdbutil.GenerateTestFloatHistogram(1)}}})
	c.Write(promql.Series{Metric: changing, Floats: []promql.FPoint{{T: end - second, F: 3}}})
	c.Write(promql.Series{Metric: rig.Labels(`ended`), Floats: []promql.FPoint{{T: end - 2*minute, F: 1}, {T: end - minute, F: math.Float64frombits(value.StaleNaN)}}})
	var wide []promql.Series
	for i := range 3000 {
		name := fmt.Sprintf(`wide%d{%s="z", pod="%d", note="a \"b\"\n"}`, i%2, []string{"Zone", "zone", "zone"}[i%3], i)
		wide = append(wide, rig.Series(name, start+int64(i), end, minute, func(k int) float64 { return float64(i*k) / 8 }))
	}
	c.Write(wide...)
}

// resultOf returns the JSON of each series of an answer, sorted. A failed remote read is only a warning, so it allows none.
func resultOf(c rig.Client, q rig.Query) (series []string) {
	path := "/api/v1/query"
	if q.Step > 0 {
		path += "_range"
	}
	answer := rig.Decode[struct {
		Data     struct{ Result []json.RawMessage }
		Warnings []string
	}](c.T, c.Post(path, q.Form()))
	require.Empty(c.T, answer.Warnings, q.Expr)
	for _, s := range answer.Data.Result {
		series = append(series, string(s))
	}
	slices.Sort(series)
	return series
}

func TestARealPrometheusReadsFromTidemark(t *testing.T) {
	rig.Parallel(t)
	direct, ours, end := rig.Prometheus(t, ""), rig.Start(t, rig.Options{Flags: smallGateway}).Of("shop"), rig.Now(minute)
	start := end - 40*minute
	writeForReaders(direct, start, end)
	writeForReaders(ours, start, end)
	ours.Of("other").Write(variety(start+1, end)...)
	reader := rig.Prometheus(t, fmt.Sprintf(`remote_read: [{url: "%s/api/v1/read", read_recent: true, headers: {X-Scope-OrgID: shop}}]`, ours.URL))

	queries := []rig.Query{{Expr: `{__name__=~".+"}[1h]`, End: end}, {Expr: `{pod=~"p[12]|7", job!="j0"}[90s]`, End: end - minute}}
	for _, expr := range []string{
		`odd`, `ended`, `timestamp(thirds)`, `rate(latency[1m])`, `resets(latency[20m])`, `delta(queue[1m])`, `increase(custom[2m])`,
		`sum by (job) (rate(requests_total[1m]))`, `sum(wide1) / sum(wide0 offset 20m)`,
	} {
		queries = append(queries, rig.Query{Expr: expr, Start: start, End: end, Step: 15 * second})
	}
	for _, q := range queries {
		want := resultOf(direct, q)
		require.NotEmpty(t, want, q.Expr)
		require.Equal(t, want, resultOf(reader, q), q.Expr)
	}

	// A reader that has some of the series itself merges them by their order.
	reader.Write(variety(start, end)...)
	require.Equal(t, resultOf(direct, queries[0]), resultOf(reader, queries[0]))

	patterns := []string{".+", "none", "changing|odd"}
	want, got := readSamples(direct, "", start+minute, end, patterns...), readSamples(ours, "", start+minute, end, patterns...)
	require.Len(t, got, len(patterns))
	for i := range patterns {
		require.Equal(t, encodedSeries(t, want[i]), encodedSeries(t, got[i]), patterns[i])
	}
}

func TestARealPrometheusReadsTwoClustersAsOne(t *testing.T) {
	rig.Parallel(t)
	east, west, end := rig.Start(t, rig.Options{Nodes: 1}), rig.Start(t, rig.Options{Nodes: 1}), rig.Now(minute)
	start, both := end-40*minute, rig.Prometheus(t, "")
	// A third of the series is in each cluster alone. The others moved from one to the other, and both have the ten minutes between.
	for pod := range 90 {
		name := fmt.Sprintf(`requests_total{job="j%d", pod="%d"}`, pod%4, pod)
		whole := rig.Series(name, start+int64(pod), end, 15*second, func(i int) float64 { return float64(i % 70 * pod) })
		both.Write(whole)
		switch pod % 3 {
		case 0:
			east.Write(whole)
		case 1:
			west.Write(whole)
		default:
			east.Write(promql.Series{Metric: whole.Metric, Floats: whole.Floats[:100]})
			west.Write(promql.Series{Metric: whole.Metric, Floats: whole.Floats[60:]})
		}
	}
	reader := rig.Prometheus(t, fmt.Sprintf(`remote_read: [{url: "%s/api/v1/read", read_recent: true}, {url: "%s/prometheus/api/v1/read", read_recent: true}]`, east.URL, west.URL))
	for _, q := range []rig.Query{
		{Expr: `requests_total[1h]`, End: end},
		{Expr: `rate(requests_total[2m])`, Start: start, End: end, Step: minute},
		{Expr: `sum by (job) (requests_total) / on () group_left count(requests_total offset 3m)`, Start: start, End: end, Step: minute},
	} {
		want := resultOf(both, q)
		require.NotEmpty(t, want, q.Expr)
		require.Equal(t, want, resultOf(reader, q), q.Expr)
	}
}

// encodedSeries leaves out the hints of counter resets, which depend on where chunks end.
func encodedSeries(t *testing.T, result *prompb.QueryResult) (all []string) {
	for _, s := range result.Timeseries {
		for i := range s.Histograms {
			if h := &s.Histograms[i]; h.ResetHint != prompb.Histogram_GAUGE {
				h.ResetHint = prompb.Histogram_UNKNOWN
			}
		}
		encoded, err := s.Marshal()
		require.NoError(t, err)
		all = append(all, string(encoded))
	}
	slices.Sort(all)
	return all
}

func sortedLines(c rig.Client, path string, header ...string) []string {
	reply := c.Send(http.MethodGet, path, "", header...)
	require.Equal(c.T, http.StatusOK, reply.Code, reply.Body)
	return slices.Sorted(strings.Lines(reply.Body))
}

func federatePath(selectors ...string) string {
	return "/federate?" + url.Values{"match[]": selectors}.Encode()
}

func TestARealPrometheusFederatesTidemark(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	direct, ours := rig.Prometheus(t, ""), rig.Start(t, rig.Options{Flags: smallGateway}).Client
	scraperOf := func(source rig.Client, protocol string) rig.Client {
		return rig.Prometheus(t, fmt.Sprintf(`scrape_configs: [{job_name: federate, metrics_path: /federate, params: {"match[]": ['{__name__=~".+"}']},
  honor_labels: true, scrape_interval: 5s, scrape_protocols: [%s], scrape_native_histograms: true, static_configs: [{targets: ["%s"]}]}]`,
			protocol, strings.TrimPrefix(source.URL, "http://")))
	}
	var scrapers [][2]rig.Client
	for _, protocol := range []string{"PrometheusProto", "PrometheusText0.0.4"} {
		scrapers = append(scrapers, [2]rig.Client{scraperOf(direct, protocol), scraperOf(ours, protocol)})
	}
	end := rig.Now(second)
	for _, c := range []rig.Client{direct, ours} {
		writeForReaders(c, end-10*minute, end)
		c.Write(rig.Series(`too_old`, end-6*minute, end-6*minute, 1, func(int) float64 { return 1 }))
		c.Write(rig.Series(`partly_ahead`, end, end+9*minute, 9*minute, func(i int) float64 { return float64(i) }))
	}
	written := rig.Now(second) + second

	for _, path := range []string{federatePath(`{__name__=~".+"}`), federatePath(`wide0`, `{pod=~"1.*"}`, `odd`), federatePath(`none`), federatePath()} {
		for _, header := range [][]string{nil, {"Accept-Encoding", "identity"}, {"Accept", "text/plain;version=0.0.4;escaping=allow-utf-8"}} {
			require.Equal(t, sortedLines(direct, path, header...), sortedLines(ours, path, header...), "%s %v", path, header)
		}
		reply := ours.Get(path)
		require.Equal(t, direct.Get(path).Header.Get("Content-Type"), reply.Header.Get("Content-Type"))
		_, err := new(expfmt.NewTextParser(model.UTF8Validation)).TextToMetricFamilies(strings.NewReader(reply.Body))
		require.NoError(t, err)
	}
	for _, pair := range scrapers {
		for _, scraper := range pair {
			rig.Until(t, "a scrape has begun after the writes", func() bool {
				return len(resultOf(scraper, rig.Query{Expr: fmt.Sprintf(`up == 1 and timestamp(up) > %d`, written/second), End: rig.Now(1)})) > 0
			})
		}
		scraped := rig.Query{Expr: `{__name__=~".+", __name__!~"up|scrape_.*"}`, End: end}
		want := resultOf(pair[0], scraped)
		require.Greater(t, len(want), 3000)
		require.Equal(t, want, resultOf(pair[1], scraped))
	}
}

func TestTheWaysOutKeepToTokensTenantsAndPairs(t *testing.T) {
	rig.Parallel(t)
	tokens := rig.File(t, "tokens", "admin root\nread reader shop\nwrite writer shop\n")
	root := rig.Up(t, t.TempDir(), "--shards", "16", "--token-file", tokens).Client
	root.Token = "root"
	end := rig.Now(second)
	start := end - 3*minute
	constant := func(v float64) func(int) float64 { return func(int) float64 { return v } }
	root.Of("shop").Write(rig.Series(`g{__replica__="a"}`, start, end, 15*second, constant(1)))
	root.Of("shop").Write(rig.Series(`g{__replica__="b"}`, start+second, end, 15*second, constant(2)))
	root.Of("billing").Write(rig.Series(`g`, start, end, 15*second, constant(3)))

	as := func(token, tenant string) rig.Client {
		c := root.Of(tenant)
		c.Token = token
		return c
	}
	path, body := federatePath(`g`, `{__name__=~".+"}`), readRequest(prompb.ReadRequest_STREAMED_XOR_CHUNKS, start, end, "g")
	for _, c := range []rig.Client{as("", ""), as("writer", ""), as("reader", "billing")} {
		want := c.Get("/api/v1/labels").Code
		require.Contains(t, []int{http.StatusUnauthorized, http.StatusForbidden}, want)
		require.Equal(t, want, c.Get(path).Code)
		require.Equal(t, want, c.Send(http.MethodPost, "/api/v1/read", body).Code)
	}

	line := func(labels string, v, at int64) string {
		return fmt.Sprintf("g{%sinstance=\"\"} %d %d\n", labels, v, at)
	}
	shop := as("reader", "")
	require.Equal(t, []string{line("", 1, end)}, sortedLines(shop, path)[1:])
	require.Equal(t, []string{line(`__replica__="a",`, 1, end), line(`__replica__="b",`, 2, end-14*second)}, sortedLines(shop, path+"&dedup=false")[1:])
	require.Equal(t, []string{line(`__tenant_id__="billing",`, 3, end), line(`__tenant_id__="shop",`, 1, end)}, sortedLines(root.Of("shop|billing"), path)[1:])
	sums := func(parameters string) (sums []float64) {
		for i, s := range readSamples(shop, parameters, start, end, ".+")[0].Timeseries {
			sums = append(sums, 0)
			for _, p := range s.Samples {
				sums[i] += p.Value
			}
		}
		return sums
	}
	require.Equal(t, []float64{13}, sums(""))
	require.Equal(t, []float64{13, 24}, sums("dedup=false"))

	require.Contains(t, shop.Get("/api/v1/status/runtimeinfo").Body, `"storageRetention":"15d"`)
	for _, bad := range []string{
		"", "not snappy", string(snappy.Encode(nil, []byte("no protobuf"))), string(snappy.Encode(nil, make([]byte, 4<<20))), strings.Repeat("x", 1<<20+1),
		readRequest(7, start, end, "g"), readRequest(prompb.ReadRequest_SAMPLES, start, end, "("),
	} {
		reply := shop.Send(http.MethodPost, "/api/v1/read", bad)
		require.Equal(t, http.StatusBadRequest, reply.Code, reply.Body)
	}
	require.Equal(t, http.StatusBadRequest, shop.Get(federatePath(`sum(g)`)).Code)
}

func TestAPairIsReadInManyPages(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Start(t, rig.Options{Flags: smallGateway}).Client, rig.Now(second)
	const pods = 3000
	for _, replica := range []string{"a", "b"} {
		var series []promql.Series
		for pod := range pods {
			name := fmt.Sprintf(`g{__replica__=%q, pod="%d"}`, replica, pod)
			series = append(series, rig.Series(name, end-minute, end, 15*second, func(int) float64 { return 1 }))
		}
		c.Write(series...)
	}
	for parameter, want := range map[string]int{"dedup=true": pods, "dedup=false": 2 * pods} {
		lines := sortedLines(c, federatePath(`g`, `{pod=~"1.*"}`)+"&"+parameter)[1:]
		series := encodedSeries(t, readSamples(c, parameter, 0, end, "g")[0])
		for _, list := range [][]string{lines, series} {
			require.Len(t, list, want)
			require.Len(t, slices.Compact(list), want)
		}
	}
}

func TestAStreamIsWholeOrVisiblyBroken(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	c, end := rig.Start(t, rig.Options{Flags: smallGateway}), rig.Now(second)
	// Either reply has 40 MB, which is more than the gateway's memory for all reads, and than sockets hold.
	rng := rand.New(rand.NewPCG(1, 2))
	for batch := range 100 {
		var series []promql.Series
		for i := range 200 {
			name := fmt.Sprintf(`large{pod="%d-%d", trailer="%s"}`, i, batch, strings.Repeat("x", 2000))
			series = append(series, rig.Series(name, end-30*second, end+9*minute, 15*second, func(int) float64 { return rng.Float64() }))
		}
		c.Write(series...)
	}
	c.AwaitHealthy()
	request := readRequest(prompb.ReadRequest_STREAMED_XOR_CHUNKS, 0, end, "large")
	whole := c.Send(http.MethodPost, "/api/v1/read", request)
	require.Equal(t, 20_000, strings.Count(whole.Body, "trailer"))

	refused := c.Send(http.MethodPost, "/api/v1/read", readRequest(prompb.ReadRequest_SAMPLES, 0, end+hour, "large"))
	require.Equal(t, http.StatusUnprocessableEntity, refused.Code)
	require.Contains(t, refused.Body, "accept STREAMED_XOR_CHUNKS")
	require.Equal(t, http.StatusUnprocessableEntity, getByHTTP10(c.Client, federatePath(`large`)).StatusCode)
	require.Greater(t, getByHTTP10(c.Client, federatePath(`large{pod=~"1-.*"}`)).ContentLength, int64(200_000))

	// during begins a remote read and a federation, and reads them only after a fault.
	during := func(fault func()) (bodies [2][]byte, errs [2]error) {
		var replies []io.Reader
		for _, path := range []string{"/api/v1/read", federatePath(`large`)} {
			req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, c.URL+path, strings.NewReader(request))
			require.NoError(t, err)
			req.Header.Set("Accept-Encoding", "identity")
			reply, err := c.HTTP.Do(req)
			require.NoError(t, err)
			defer reply.Body.Close()
			require.Equal(t, http.StatusOK, reply.StatusCode)
			replies = append(replies, reply.Body)
		}
		fault()
		var reading sync.WaitGroup
		for i, reply := range replies {
			reading.Go(func() { bodies[i], errs[i] = io.ReadAll(reply) })
		}
		reading.Wait()
		return bodies, errs
	}
	bodies, errs := during(c.Nodes[0].Kill)
	require.Equal(t, [2]error{}, errs)
	require.True(t, whole.Body == string(bodies[0]), "the stream has changed") //nolint:testifylint // A diff would have 40 MB.
	require.Equal(t, 20_000, bytes.Count(bodies[1], []byte("trailer")))

	_, errs = during(func() {
		c.Nodes[1].Kill()
		c.Nodes[2].Kill()
	})
	for _, err := range errs {
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
	require.Equal(t, http.StatusServiceUnavailable, c.Get(federatePath(`large`)).Code)
}

func getByHTTP10(c rig.Client, path string) http.Response {
	conn, err := new(net.Dialer).DialContext(c.T.Context(), "tcp", strings.TrimPrefix(c.URL, "http://"))
	require.NoError(c.T, err)
	defer conn.Close()
	_, err = fmt.Fprintf(conn, "GET %s HTTP/1.0\r\nHost: %s\r\n\r\n", path, conn.RemoteAddr())
	require.NoError(c.T, err)
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(c.T, err)
	require.NoError(c.T, reply.Body.Close())
	return *reply
}

func TestExperimentalFunctionsNeedTheirFlag(t *testing.T) {
	rig.Parallel(t)
	const flag = "--enable-feature=promql-experimental-functions"
	const rules = `groups: [{name: g, interval: 1s, rules: [{record: twice, expr: 2 * g}, {record: described, expr: 'info(twice, {version=~".+"})'},
  {record: spread, expr: 'mad_over_time(g[10m]) + step() + end() - time()'}]}]`
	theirs := rig.Prometheus(t, "", flag)
	off, on, end := rig.Start(t, rig.Options{}).Client, rig.Up(t, t.TempDir(), "--shards", "16", flag).Client, rig.Now(minute)
	for _, c := range []rig.Client{theirs, on} {
		c.Write(variety(end-30*minute, end)...)
		for _, name := range []string{`g{job="j", instance="i"}`, `target_info{job="j", instance="i", version="7"}`} {
			c.Write(rig.Series(name, end-30*minute, end+9*minute, minute, func(int) float64 { return 1 }))
		}
	}
	for _, expr := range []string{`info(g)`, `mad_over_time(thirds[5m])`, `histogram_quantiles(rate(latency[2m]), "q", 0.5, 0.9)`, `limit_ratio(0.5, requests_total)`} {
		q := rig.Query{Expr: expr, Start: end - 20*minute, End: end, Step: minute}
		require.Equal(t, resultOf(theirs, q), resultOf(on, q), expr)
		require.Equal(t, http.StatusBadRequest, off.Ask(q).Code)
	}
	featuresOf := func(c rig.Client) map[string]map[string]bool {
		return rig.Decode[struct{ Data map[string]map[string]bool }](t, c.Get("/api/v1/features")).Data
	}
	for _, category := range []string{"promql", "promql_functions", "promql_operators"} {
		require.Equal(t, featuresOf(theirs)[category], featuresOf(on)[category])
	}
	require.True(t, featuresOf(on)["promql_functions"]["info"])
	require.False(t, featuresOf(off)["promql_functions"]["info"])
	require.Contains(t, on.Get("/api/v1/status/flags").Body, "promql-experimental-functions")

	refused := off.Send(http.MethodPut, "/config/v1/rules/n", rules)
	require.Equal(t, http.StatusBadRequest, refused.Code)
	require.Contains(t, refused.Body, flag)
	for _, args := range [][]string{{"rules", "load", rig.File(t, "n.yml", rules)}, {"rules", "backfill", "n", "--range", "10m"}} {
		out := on.Run(args...)
		require.Zero(t, out.Code, out.Err)
		rig.Until(t, "the rules record", func() bool { return len(on.Ask(rig.Query{Expr: `described or spread`}).Values()) == 2 })
	}
	for expr, want := range map[string]float64{`described{version="7"}`: 2, `described{version="7"} offset 5m`: 2, `spread`: 0, `spread offset 5m`: 0} {
		require.Equal(t, []float64{want}, on.Ask(rig.Query{Expr: expr}).Values(), expr)
	}
}
