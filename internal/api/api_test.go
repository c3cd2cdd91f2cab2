package api

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/golang/snappy"
	promclient "github.com/prometheus/client_golang/api"
	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// scripted is an Engine that records what it is asked.
type scripted struct {
	Engine  // for streams, which it does not answer
	result  engine.Result
	err     error
	request engine.Request
	lookup  engine.Lookup
}

func (e *scripted) Query(_ context.Context, r engine.Request) (*engine.Result, error) {
	e.request = r
	return &e.result, e.err
}

func (e *scripted) Explain(_ context.Context, r engine.Request) (*engine.Explanation, error) {
	e.request = r
	return &engine.Explanation{Query: r.Query, Path: "exact"}, e.err
}

func (e *scripted) Series(_ context.Context, l engine.Lookup) ([]labels.Labels, error) {
	e.lookup = l
	return []labels.Labels{labels.FromStrings("a", "1"), labels.FromStrings("a", "2")}, e.err
}

func (e *scripted) LabelNames(_ context.Context, l engine.Lookup) ([]string, error) {
	e.lookup = l
	return nil, e.err
}

func (e *scripted) LabelValues(_ context.Context, name string, l engine.Lookup) ([]string, error) {
	e.lookup = l
	return []string{name, "z"}, e.err
}

func (*scripted) Exemplars(context.Context, engine.Lookup) ([]exemplar.Series, error) {
	return nil, nil
}

func (e *scripted) Metadata(context.Context, string) (map[string][]metadata.Metadata, error) {
	return map[string][]metadata.Metadata{"a": {{Type: "gauge", Help: "1"}, {Type: "gauge", Help: "2"}}, "b": {{}}}, e.err
}

func (*scripted) LookupWarnings(engine.Lookup) []string { return nil }

func newServer(cfg Config) (*Server, *scripted) {
	e := &scripted{result: engine.Result{
		Value: promql.Vector{{Metric: labels.FromStrings("a", "1"), T: 1500, F: 2}, {Metric: labels.FromStrings("a", "2"), T: 1500, F: 3}},
		Trace: engine.Trace{PlanVersion: 7, Path: engine.PathSummary},
	}}
	cfg.Engine, cfg.Now = e, func() time.Time { return time.UnixMilli(42) }
	return New(cfg), e
}

// do sends a request; headers are names and values.
func do(s *Server, method, target, body string, headers ...string) *httptest.ResponseRecorder {
	r, w := httptest.NewRequest(method, target, strings.NewReader(body)), httptest.NewRecorder()
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	s.ServeHTTP(w, r)
	return w
}

func get(s *Server, path string, headers ...string) *httptest.ResponseRecorder {
	return do(s, http.MethodGet, "/api/v1/"+path, "", headers...)
}

const formType = "application/x-www-form-urlencoded"

func TestParametersReachTheEngineByGetAndPost(t *testing.T) {
	s, e := newServer(Config{})
	for target, want := range map[string]engine.Request{
		"query?query=up":                  {Query: "up", Start: 42, End: 42},
		"query?query=1%2B1&time=4":        {Query: "1+1", Start: 4000, End: 4000},
		"query?time=1700000000.029":       {Start: 1700000000029, End: 1700000000029},
		"query?time=-1.5&exact=true":      {Start: -1500, End: -1500, Exact: true},
		"query?lookback_delta=1m&time=0":  {Lookback: 60_000},
		"explain?start=1&end=61&step=15s": {Start: 1000, End: 61_000, Step: 15_000},
		"query_range?start=1970-01-01T01:00:01.5%2B01:00&end=1970-01-01T00:01:00Z&step=0.5&timeout=1s": {Start: 1500, End: 60_000, Step: 500},
	} {
		require.Equal(t, http.StatusOK, get(s, target).Code, target)
		want.TakesView = strings.HasPrefix(target, "query")
		want.Streamed = true
		require.Equal(t, want, e.request, target)

		path, form, _ := strings.Cut(target, "?")
		do(s, http.MethodPost, "/api/v1/"+path, form, "Content-Type", formType, "X-Dashboard-Title", "Fleet%20view")
		want.Dashboard = "Fleet view"
		require.Equal(t, want, e.request, target)
	}
}

func TestAnswerReportsItsPlanPathAndBound(t *testing.T) {
	s, e := newServer(Config{})
	e.result.Trace.ErrorBound, e.result.Infos = 0.01, []string{"approximate"}
	require.NotContains(t, get(s, "query?query=m").Body.String(), `"stats"`)
	w := get(s, "query?query=m&limit=1&stats=all")
	const trace = `{"plan_version":7,"path":"summary","error_bound":0.01,"leaves":[]}`
	require.Equal(t, `{"status":"success","data":{"resultType":"vector","result":[{"metric":{"a":"1"},"value":[1.500,"2"]}],"stats":{"tidemark":`+trace+
		`}},"warnings":["results truncated due to limit"],"infos":["approximate"],"tidemark":`+trace+`}`, w.Body.String())
	for name, want := range map[string]string{"Tidemark-Plan-Version": "7", "Tidemark-Path": "summary", "Tidemark-Error-Bound": "0.01"} {
		require.Equal(t, want, w.Header().Get(name))
	}
}

func TestLookUps(t *testing.T) {
	s, _ := newServer(Config{})
	const cut = `,"warnings":["results truncated due to limit"]`
	for target, want := range map[string]string{
		"labels":                              `[]`,
		"label/U__host_2e_name/values":        `["host.name","z"]`,
		"label/a%2Fb/values?limit=1":          `["a/b"]` + cut,
		"series?match[]=m&limit=1":            `[{"a":"1"}]` + cut,
		"metadata?limit=1&limit_per_metric=1": `{"a":[{"type":"gauge","unit":"","help":"1"}]}`,
		"metadata?limit=0":                    `{}`,
		"format_query?query=sum(a)by(b)":      `"sum by (b) (a)"`,
	} {
		require.Equal(t, `{"status":"success","data":`+want+`}`, get(s, target).Body.String(), target)
	}
}

func TestPrometheusClientReadsEveryReply(t *testing.T) {
	s, e := newServer(Config{})
	server := httptest.NewServer(s)
	defer server.Close()
	client, err := promclient.NewClient(promclient.Config{Address: server.URL})
	require.NoError(t, err)
	c, ctx := promv1.NewAPI(client), t.Context()

	value, _, _, err := c.Query(ctx, "m", time.Unix(1, 0))
	require.NoError(t, err)
	require.Len(t, value, 2)
	_, _, _, err = c.Series(ctx, []string{"m", `{"a.b"="c"}`}, time.Unix(1, 0), time.Time{})
	require.NoError(t, err)
	require.Equal(t, "[[__name__=\"m\"] [\"a.b\"=\"c\"]] 1000", fmt.Sprint(e.lookup.Matchers, " ", e.lookup.Start))
	info, err := c.Buildinfo(ctx)
	require.NoError(t, err)
	require.Equal(t, prometheusVersion, info.Version)
	_, err = c.QueryExemplars(ctx, "m", time.Time{}, time.Time{})
	require.NoError(t, err)
}

func TestBadParameters(t *testing.T) {
	s, _ := newServer(Config{})
	for target, want := range map[string]string{
		"query?time=soon":                       `invalid parameter "time": invalid time value for 'time': cannot parse "soon" to a valid timestamp`,
		"query?time=NaN":                        "cannot parse",
		"query?time=1e300":                      "out of range",
		"query?timeout=0":                       "timeout must be positive",
		"query?limit=-1":                        "limit must be non-negative",
		"query?exact=maybe":                     `invalid parameter "exact"`,
		"query?query=%zz":                       "error parsing form values",
		"query_range?start=2&end=1&step=1":      "must not be before start",
		"query_range?start=1&end=2&step=0":      "zero or negative",
		"query_range?start=1&end=1&step=0.0001": "one millisecond",
		"query_range?start=0&end=11001&step=1":  "11,000 points",
		"series":                                "no match[] parameter",
		"labels?match[]={a=%22%22}":             "at least one non-empty matcher",
		"label/%FF/values":                      "invalid label name",
		"format_query?query=sum(":               `invalid parameter "query": 1:5: parse error`,

		"query?query=" + strings.Repeat("a", maxQueryBytes+1): "longer than",
	} {
		w := get(s, target)
		var body struct{ Status, ErrorType, Error string }
		require.NoError(t, json.Unmarshal(w.Body.Bytes(), &body))
		require.Equal(t, []any{400, "error", "bad_data"}, []any{w.Code, body.Status, body.ErrorType}, want)
		require.Contains(t, body.Error, want)
	}
	require.Equal(t, 400, do(s, http.MethodPost, "/api/v1/query", strings.Repeat("a", maxFormBytes+1), "Content-Type", formType).Code)
}

func TestEngineErrors(t *testing.T) {
	var log bytes.Buffer
	notReady := func(context.Context) error { return errors.New("shard 3 is down") }
	s, e := newServer(Config{Ready: notReady, SlowQuery: -1, Logger: slog.New(slog.NewTextHandler(&log, nil))})
	for want, err := range map[string]error{
		`503 1 "unavailable","error":"shard 3 is down; retry after 1s"`: fault.Refused("shard 3 is down"),
		`503 1 "timeout","error":"query timed out; retry after 1s"`:     context.DeadlineExceeded,
		`400  "bad_data","error":"invalid parameter \"query\": bad"`:    fault.Invalid("bad"),
		`422  "execution","error":"too big"`:                            fault.Limit("too big"),
		`422  "execution","error":"many-to-many"`:                       errors.New("many-to-many"),
	} {
		e.err = err
		w := get(s, "query?query=m")
		body := strings.TrimPrefix(w.Body.String(), `{"status":"error","errorType":`)
		require.Equal(t, want+"}", fmt.Sprint(w.Code, " ", w.Header().Get("Retry-After"), " ", body))
	}
	require.Equal(t, 503, do(s, http.MethodGet, "/-/ready", "").Code)
	require.Contains(t, log.String(), `msg="slow query" query=m`)
}

func TestRepliesOverOnePacketAreCompressedIfAccepted(t *testing.T) {
	s, e := newServer(Config{})
	require.Empty(t, get(s, "query", "Accept-Encoding", "gzip").Header().Get("Content-Encoding"))
	for _, size := range []int{zipBytes, spillBytes, 4 << 20, zipBytes} {
		e.result.Value = make(promql.Vector, size/20)
		plain := get(s, "query", "Accept-Encoding", "gzip;q=0").Body.Bytes()
		require.True(t, json.Valid(plain))
		w := get(s, "query", "Accept-Encoding", "br, gzip")
		require.Equal(t, "gzip", w.Result().Header.Get("Content-Encoding"))
		require.Contains(t, []int64{-1, int64(w.Body.Len())}, w.Result().ContentLength)
		z, err := gzip.NewReader(w.Body)
		require.NoError(t, err)
		got, err := io.ReadAll(z)
		require.NoError(t, err)
		require.True(t, bytes.Equal(plain, got))
	}
}

func TestProseIsCompressedToo(t *testing.T) {
	s, _ := newServer(Config{})
	for _, lines := range []int{100, 20_000, 100} {
		prose := strings.Repeat("The number of requests, by status code. ", lines)
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
		r.Header.Set("Accept-Encoding", "gzip")
		require.NoError(t, s.sendData(w, r, prose))
		require.Less(t, w.Body.Len(), len(prose)/10)
		z, err := gzip.NewReader(w.Body)
		require.NoError(t, err)
		got, err := io.ReadAll(z)
		require.NoError(t, err)
		require.True(t, string(got) == `{"status":"success","data":"`+prose+`"}`)
	}
	names := slices.Repeat([]string{"http_requests_total"}, 50_000)
	w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
	r.Header.Set("Accept-Encoding", "gzip")
	out := s.succeed(w, r)
	out.Strings(names) // in several parts
	out.end()
	z, err := gzip.NewReader(w.Body)
	require.NoError(t, err)
	var body struct{ Data []string }
	require.NoError(t, json.NewDecoder(z).Decode(&body))
	require.True(t, slices.Equal(names, body.Data))
}

func TestWriteStatuses(t *testing.T) {
	c := routetest.New(3)
	s := New(Config{Writer: c.Writer(t, route.Config{})})
	const v2 = "application/x-protobuf;proto=io.prometheus.write.v2.Request"
	post := func(s *Server, contentType, encoding string, samples ...writev2.Sample) *httptest.ResponseRecorder {
		message, err := (&writev2.Request{Symbols: []string{"", "__name__", "m"}, Timeseries: []writev2.TimeSeries{{LabelsRefs: []uint32{1, 2}, Samples: samples}}}).Marshal()
		require.NoError(t, err)
		return do(s, http.MethodPost, "/api/v1/write", string(snappy.Encode(nil, message)), "Content-Type", contentType, "Content-Encoding", encoding)
	}
	outcome := func(w *httptest.ResponseRecorder) string {
		return fmt.Sprint(w.Code, " ", w.Header().Get("X-Prometheus-Remote-Write-Samples-Written"), w.Header().Get("Retry-After"))
	}
	first, other, future := writev2.Sample{Value: 1}, writev2.Sample{Timestamp: 9}, writev2.Sample{Timestamp: 1 << 60}
	require.Equal(t, "204 1", outcome(post(s, v2, "snappy", first)))
	require.Equal(t, "400 1", outcome(post(s, v2, "snappy", writev2.Sample{Value: 2}, other)))
	require.Equal(t, "400 ", outcome(post(s, "application/x-protobuf", "snappy", first)))
	require.Equal(t, "415 ", outcome(post(s, v2, "br", first)))
	require.Equal(t, "400 0", outcome(post(s, v2, "zstd", first)))
	require.Equal(t, "415 ", outcome(post(s, v2+"3", "snappy", first)))
	badType, badEncoding, both := post(s, v2+"3", "snappy").Header(), post(s, v2, "br").Header(), post(s, v2+"3", "br").Header()
	require.Contains(t, badType.Get("Accept"), v2+";mode=stateless")
	require.Equal(t, "snappy, zstd, gzip", badEncoding.Get("Accept-Encoding"))
	require.Empty(t, append(badType["Accept-Encoding"], badEncoding["Accept"]...))
	require.Equal(t, append(badType["Accept"], badEncoding["Accept-Encoding"]...), append(both["Accept"], both["Accept-Encoding"]...))
	require.Equal(t, 400, do(s, http.MethodPost, "/api/v1/write", "\xff\xff\xff\x7f").Code)

	const otlp = "/api/v1/otlp/v1/metrics"
	require.Equal(t, "{}", do(s, http.MethodPost, otlp, "{}", "Content-Type", "application/json; charset=utf-8").Body.String())
	require.Equal(t, 400, do(s, http.MethodPost, otlp, "{", "Content-Type", "application/json").Code)
	require.Equal(t, 415, do(s, http.MethodPost, otlp, "", "Content-Type", "text/plain").Code)
	wrongMethod := do(s, http.MethodPut, otlp, "{}", "Content-Type", "application/json")
	require.Equal(t, `405 POST {"message":"OTLP takes only POST"}`, fmt.Sprint(wrongMethod.Code, " ", wrongMethod.Header().Get("Allow"), " ", wrongMethod.Body))

	down := routetest.New(3)
	down.Before = func(context.Context, string) error { return errors.New("down") }
	s = New(Config{Writer: down.Writer(t, route.Config{Timeout: time.Millisecond})})
	require.Equal(t, "503 01", outcome(post(s, v2, "snappy", first, future)), "a passing fault outranks a bad sample")
}

func TestTokensOpenOnlyTheirScopes(t *testing.T) {
	s, _ := newServer(Config{
		Grants: Tokens{Read: {"r"}, Write: {"older", "w"}, Admin: {"a"}}.Keyring().Grants, Registerer: prometheus.NewRegistry(), Writer: routetest.New(1).Writer(t, route.Config{}),
	})
	for request, want := range map[string]string{ // with no token, a wrong one, r, w and a
		"GET /-/healthy":                "200 200 200 200 200",
		"GET /-/ready":                  "200 200 200 200 200",
		"GET /metrics":                  "401 401 200 403 200",
		"POST /api/v1/query":            "401 401 200 403 200",
		"POST /api/v1/write":            "401 401 403 400 400",
		"POST /api/v1/otlp/v1/metrics":  "401 401 403 415 415",
		"POST /api/v1/push":             "401 401 403 400 400",
		"POST /otlp/v1/metrics":         "401 401 403 415 415",
		"POST /v1/metrics":              "401 401 403 415 415",
		"GET /prometheus/api/v1/query":  "401 401 200 403 200",
		"POST /prometheus/api/v1/read":  "401 401 400 403 400",
		"POST /prometheus/api/v1/write": "404 404 404 404 404",
		"GET /prometheus/metrics":       "404 404 404 404 404",
		"GET /debug/pprof/heap":         "401 401 403 403 200",
	} {
		method, path, _ := strings.Cut(request, " ")
		var got []any
		for _, token := range []string{"", "ra", "r", "w", "a"} {
			basic := httptest.NewRequest(method, path, nil)
			basic.SetBasicAuth("anyone", token)
			code := do(s, method, path, "", "Authorization", "Bearer "+token).Code
			require.Equal(t, code, do(s, method, path, "", "Authorization", basic.Header.Get("Authorization")).Code)
			got = append(got, code)
		}
		require.Equal(t, want+"\n", fmt.Sprintln(got...), request)
	}
	for _, path := range []string{otlpPath, "/otlp/v1/metrics", "/v1/metrics"} {
		denied := do(s, http.MethodPost, path, "", "Content-Type", "application/x-protobuf")
		require.Equal(t, "401 application/x-protobuf", fmt.Sprint(denied.Code, " ", denied.Header().Get("Content-Type")), "OTLP has its own errors")
	}
	s, _ = newServer(Config{Grants: Tokens{Read: {""}, Write: {"w"}}.Keyring().Grants})
	require.Equal(t, 401, get(s, "query", "Authorization", "Bearer ").Code, "an unset token is not the empty one")
}

func TestOtherSitesCannotChangeState(t *testing.T) {
	s := New(Config{})
	s.Mount("POST /freeze", Admin, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	local := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.IPv6loopback})))
	})
	for _, c := range []struct {
		host, origin string
		want         int
	}{
		{"tidemark.example:9290", "", 200},
		{"127.0.0.1:9290", "http://127.0.0.1:9290", 200},
		{"localhost:9290", "http://localhost:9290", 200},
		{"localhost:9290", "http://other.example", 403},
		{"other.example:9290", "http://other.example:9290", 403},
	} {
		r, w := httptest.NewRequest(http.MethodPost, "http://"+c.host+"/freeze", nil), httptest.NewRecorder()
		r.Header.Set("Origin", c.origin)
		local.ServeHTTP(w, r)
		require.Equal(t, c.want, w.Code, c)
	}
}

func FuzzReadParameters(f *testing.F) {
	f.Add("query=sum(m)&start=1&end=1970-01-01T00:01:00Z&step=1s&time=1&limit=1&timeout=1&lookback_delta=5m&match[]=" + url.QueryEscape(`m{a=~"b"}`))
	s, _ := newServer(Config{})
	f.Fuzz(func(t *testing.T, form string) {
		for _, path := range []string{"query", "query_range", "format_query", "series", "metadata"} {
			w := do(s, http.MethodPost, "/api/v1/"+path, form, "Content-Type", formType)
			require.Contains(t, []int{200, 400, 422}, w.Code)
			require.True(t, json.Valid(w.Body.Bytes()))
		}
	})
}

func FuzzHeaders(f *testing.F) {
	f.Add("Bearer read", "gzip;q=0.5", "My%20board", "U__a_2e_b")
	s, _ := newServer(Config{Grants: Tokens{Read: {"read"}}.Keyring().Grants})
	f.Fuzz(func(t *testing.T, auth, encoding, dashboard, label string) {
		require.True(t, utf8.ValidString(dashboardOf(http.Header{"X-Dashboard-Title": {dashboard}})))
		acceptsGzip(encoding)
		w := do(s, http.MethodGet, "/api/v1/label/"+url.PathEscape("a"+label)+"/values", "", "Authorization", auth)
		require.Contains(t, []int{200, 400, 401}, w.Code)
		w = do(s, http.MethodGet, "/api/v1/label/"+url.PathEscape(label)+"/values", "", "Authorization", "Bearer read")
		require.Less(t, w.Code, 500)
	})
}

func TestOnlyAQueryWithNoTimeIsRefusedWhileThePresentIsInDoubt(t *testing.T) {
	s, _ := newServer(Config{CheckNow: func() error { return fault.Refused("the clocks differ") }})
	undated := do(s, http.MethodGet, "/api/v1/query?query=up", "")
	require.Equal(t, http.StatusServiceUnavailable, undated.Code)
	require.Contains(t, undated.Body.String(), "the clocks differ")
	require.Equal(t, http.StatusOK, do(s, http.MethodGet, "/api/v1/query?query=up&time=1", "").Code)
}
