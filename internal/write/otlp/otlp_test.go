package otlp

import (
	"bytes"
	"compress/gzip"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

const export = `{"resourceMetrics":[{"resource":{"attributes":[
 {"key":"service.name","value":{"stringValue":"api"}},{"key":"service.instance.id","value":{"stringValue":"i"}},{"key":"host.name","value":{"stringValue":"h1"}}]},
"scopeMetrics":[{"metrics":[
 {"name":"sent","unit":"By","description":"Bytes sent.","sum":{"aggregationTemporality":2,"isMonotonic":true,"dataPoints":[
  {"timeUnixNano":"5000000000","asInt":"7","attributes":[{"key":"http.route","value":{"stringValue":"/"}}]}]}},
 {"name":"wait","exponentialHistogram":{"aggregationTemporality":2,"dataPoints":[
  {"timeUnixNano":"5000000000","count":"2","sum":3,"scale":10,"positive":{"offset":1,"bucketCounts":["1","1"]}}]}}
]}]}]}`

func asProto(tb testing.TB, text string) []byte {
	req := pmetricotlp.NewExportRequest()
	require.NoError(tb, req.UnmarshalJSON([]byte(text)))
	data, err := req.MarshalProto()
	require.NoError(tb, err)
	return data
}

func zip(data []byte) []byte {
	var out bytes.Buffer
	z := gzip.NewWriter(&out)
	_, _ = z.Write(data)
	_ = z.Close()
	return out.Bytes()
}

func newCluster(tb testing.TB) (*routetest.Cluster, *Receiver) {
	c := routetest.New(3)
	return c, NewReceiver(c.Writer(tb, route.Config{Now: func() time.Time { return time.Unix(10, 0) }}))
}

func TestNamesFollowPrometheusDefaults(t *testing.T) {
	for f, body := range map[Format][]byte{{JSON: true}: []byte(export), {}: asProto(t, export), {Encoding: "gzip"}: zip(asProto(t, export))} {
		c, w := newCluster(t)
		for range 2 {
			require.NoError(t, writeAll(t, w, f, bytes.NewReader(body)))
		}
		got := c.Samples()
		require.Len(t, got, 3)
		require.Equal(t, routetest.Value(7.0), got[routetest.Sample{Series: `{__name__="sent_bytes_total", http_route="/", instance="i", job="api"}`, T: 5000}])
		require.Equal(t, routetest.Value(1.0), got[routetest.Sample{Series: `{__name__="target_info", host_name="h1", instance="i", job="api"}`, T: 5000}])
		require.Contains(t, got[routetest.Sample{Series: `{__name__="wait", instance="i", job="api"}`, T: 5000}], "Schema:8")
		require.Equal(t, 3, c.Counts().Defines)
		require.Len(t, c.Metadata(), 3)
	}
}

// writeAll is Write, with a partial success as an error.
func writeAll(t *testing.T, w *Receiver, f Format, src io.Reader) error {
	p, err := w.Write(t.Context(), f, src)
	if p != (Partial{}) {
		return fault.Invalid("%+v", p)
	}
	return err
}

func TestDeltaIsRejectedAndTheRestKept(t *testing.T) {
	c, w := newCluster(t)
	p, err := w.Write(t.Context(), Format{JSON: true}, strings.NewReader(strings.Replace(export, `Temporality":2`, `Temporality":1`, 1)))
	require.NoError(t, err)
	require.Equal(t, 1, p.Rejected)
	require.Contains(t, p.Why, `"sent" has delta temporality`)
	require.Contains(t, p.Why, "deltatocumulative")
	require.Len(t, c.Samples(), 2)

	_, err = w.Write(t.Context(), Format{JSON: true}, strings.NewReader(strings.ReplaceAll(export, `Temporality":2`, `Temporality":1`)))
	require.Equal(t, fault.KindInvalid, fault.KindOf(err), "nothing is accepted")
}

func TestPartialSuccessCountsDataPoints(t *testing.T) {
	const buckets = `"count":"3","bucketCounts":["1","2"],"explicitBounds":[1]`
	// Each kind has one point at 5 s and one too far ahead, and the gauge's third conflicts with its first.
	body := strings.NewReplacer("NOW", `"timeUnixNano":"5000000000"`, "LATER", `"timeUnixNano":"5000000000000"`).Replace(
		`{"resourceMetrics":[{"scopeMetrics":[{"metrics":[
		{"name":"g_sum","gauge":{"dataPoints":[{NOW,"asInt":"1"},{LATER,"asInt":"1"},{NOW,"asInt":"2"}]}},
		{"name":"bare","histogram":{"aggregationTemporality":2,"dataPoints":[{LATER,` + buckets + `},{NOW,` + buckets + `}]}},
		{"name":"h","histogram":{"aggregationTemporality":2,"dataPoints":[{NOW,"sum":1,` + buckets + `},{LATER,"sum":1,` + buckets + `}]}},
		{"name":"s","summary":{"dataPoints":[{NOW,"quantileValues":[{"quantile":0.5}]},{LATER,"quantileValues":[{"quantile":0.5}]}]}}
		]}]}]}`)
	c, w := newCluster(t)
	p, err := w.Write(t.Context(), Format{JSON: true}, strings.NewReader(body))
	require.NoError(t, err)
	require.Equal(t, 5, p.Rejected)
	require.Len(t, c.Samples(), 1+3+4+3)

	asJSON, asProto := pmetricotlp.NewExportResponse(), pmetricotlp.NewExportResponse()
	require.NoError(t, asJSON.UnmarshalJSON(Format{JSON: true}.Success(p)))
	require.NoError(t, asProto.UnmarshalProto(Format{}.Success(p)))
	for _, r := range []pmetricotlp.ExportResponse{asJSON, asProto} {
		require.Equal(t, p, Partial{int(r.PartialSuccess().RejectedDataPoints()), r.PartialSuccess().ErrorMessage()})
	}
}

func TestASecondJSONObjectIsNotDroppedSilently(t *testing.T) {
	c, w := newCluster(t)
	require.ErrorContains(t, writeAll(t, w, Format{JSON: true}, strings.NewReader(export+"\n"+export)), "after top-level value")
	require.Empty(t, c.Samples())
}

func TestAnEmptyRequestSucceeds(t *testing.T) {
	_, w := newCluster(t)
	require.NoError(t, writeAll(t, w, Format{JSON: true}, strings.NewReader("")))
	require.NoError(t, writeAll(t, w, Format{}, strings.NewReader("")))
}

func TestBadBodies(t *testing.T) {
	_, w := newCluster(t)
	whole := zip(asProto(t, export))
	for body, want := range map[string]fault.Kind{
		"plain":                                   fault.KindInvalid,
		string(whole[:len(whole)-9]):              fault.KindInvalid,
		string(zip([]byte("plain"))):              fault.KindInvalid,
		string(zip(make([]byte, MaxBodyBytes+1))): fault.KindLimit,
	} {
		_, err := w.Write(t.Context(), Format{Encoding: "gzip"}, strings.NewReader(body))
		require.Equal(t, want, fault.KindOf(err), err)
	}
}

func TestDeepOrDenseBodiesAreNotDecoded(t *testing.T) {
	_, w := newCluster(t)
	deep := strings.Replace(export, `{"stringValue":"h1"}`, strings.Repeat(`{"arrayValue":{"values":[`, maxDepth)+strings.Repeat(`]}}`, maxDepth), 1)
	require.ErrorContains(t, writeAll(t, w, Format{JSON: true}, strings.NewReader(deep)), "levels deep")
	require.ErrorContains(t, writeAll(t, w, Format{}, bytes.NewReader(asProto(t, deep))), "levels deep")
	require.ErrorContains(t, writeAll(t, w, Format{}, strings.NewReader(strings.Repeat("\x0a\x00", maxMessages))), "items")

	brackets := strings.Replace(export, "h1", `\"`+strings.Repeat("[", 2*maxDepth), 1)
	require.NoError(t, writeAll(t, w, Format{JSON: true}, strings.NewReader(brackets)))
}

func FuzzWrite(f *testing.F) {
	f.Add(true, []byte(export))
	f.Add(false, asProto(f, export))
	c, w := newCluster(f)
	c.Discard = true
	f.Fuzz(func(t *testing.T, json bool, body []byte) {
		if err := writeAll(t, w, Format{JSON: json}, bytes.NewReader(body)); err != nil {
			require.Contains(t, []fault.Kind{fault.KindInvalid, fault.KindLimit}, fault.KindOf(err), err)
		}
	})
}
