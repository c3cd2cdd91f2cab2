package otlp

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// attributes turns "a=1 b=2" into JSON.
func attributes(pairs string) string {
	var all []string
	for pair := range strings.FieldsSeq(pairs) {
		name, value, _ := strings.Cut(pair, "=")
		all = append(all, fmt.Sprintf(`{"key":%q,"value":{"stringValue":%q}}`, name, value))
	}
	return `"attributes":[` + strings.Join(all, ",") + "]"
}

func gauge(scope string, points ...string) string {
	return fmt.Sprintf(`{"scope":{"name":%q},"metrics":[{"name":"m","gauge":{"dataPoints":[%s]}}]}`, scope, strings.Join(points, ","))
}

func at(second int, pairs string) string {
	return fmt.Sprintf(`{"timeUnixNano":"%d","asInt":"1",%s}`, int64(second)*1e9, attributes(pairs))
}

func request(resource string, scopes ...string) *strings.Reader {
	return strings.NewReader(fmt.Sprintf(`{"resourceMetrics":[{"resource":{%s},"scopeMetrics":[%s]}]}`, attributes(resource), strings.Join(scopes, ",")))
}

// stored returns the seconds of each series of a metric.
func stored(c *routetest.Cluster, metric string) map[string][]int64 {
	all := map[string][]int64{}
	for s := range c.Samples() {
		if rest, ok := strings.CutPrefix(s.Series, `{__name__="`+metric+`", `); ok {
			rest = strings.TrimSuffix(rest, "}")
			all[rest] = append(all[rest], s.T/1000)
			slices.Sort(all[rest])
		}
	}
	return all
}

func TestResourcesThatDifferStayApart(t *testing.T) {
	for _, pair := range [][2]string{
		{"service.name=api host.name=a", "service.name=api host.name=b"},
		{"service.name=api host.name=a process.pid=1", "service.name=api host.name=a process.pid=2"},
		{"service.name=api", "service.name=api region=eu"},
		{"service.name=api service.instance.id= region=us", "service.name=api service.instance.id= region=eu"},
		{"service.instance.id=localhost:8888 host.name=a", "service.instance.id=localhost:8888 host.name=b"},
		{"service.namespace=a", "service.namespace=b"},
		{"a=bc", "ab=c"},
	} {
		c, w := newCluster(t)
		for i, resource := range pair {
			require.NoError(t, writeAll(t, w, Format{JSON: true}, request(resource, gauge("", at(1+i, "")))))
		}
		require.Len(t, stored(c, "m"), 2, pair)
	}
}

func TestADerivedInstanceNeverChanges(t *testing.T) {
	c, w := newCluster(t)
	for i, resource := range []string{"service.name=api host.name=a os=linux", "os=linux host.name=a service.name=api", "service.name=api"} {
		require.NoError(t, writeAll(t, w, Format{JSON: true}, request(resource, gauge("", at(1+i, "")))))
	}
	require.Equal(t, map[string][]int64{`instance="a-22dfaf0d0e7cbff4", job="api"`: {1, 2}, `job="api"`: {3}}, stored(c, "m"))
	require.Equal(t, map[string][]int64{`host_name="a", instance="a-22dfaf0d0e7cbff4", job="api", os="linux"`: {1, 2}}, stored(c, "target_info"))
}

// These name stored series.
func TestALoopbackIDIsHashedOnlyWithItsLocation(t *testing.T) {
	const id = "service.name=app service.instance.id=localhost:80 "
	for resource, want := range map[string]string{
		id:                 "localhost:80",
		id + "cluster=a":   "localhost:80",
		id + "host.name=a": "a-7bf222252aeb58d1",
		id + "vcs_revision=9c2e host.name=a process.pid=7 container.id=f3": "a-7bf222252aeb58d1",
		id + "host.name=a k8s.cluster.name=eu":                             "a-0aa376b13fd5269a",
		id + "cloud.region=eu":                                             "localhost:80-d1da3f663db28475",
		"service.instance.id=web1:80 host.name=a":                          "web1:80",
	} {
		require.Equal(t, want, instanceOf(with(resource)), resource)
	}
}

func TestStreamsOfOneResourceStayApart(t *testing.T) {
	const resource = "service.name=api service.instance.id=i"
	for want, scopes := range map[[2]string][]string{
		{`exported_instance="db", instance="i", job="api"`, `instance="i", job="api"`}:                       {gauge("", at(1, "instance=db"), at(2, "instance=i"))},
		{`exported_job="a", instance="i", job="api"`, `exported_job="b", instance="i", job="api"`}:           {gauge("", at(1, "job=a"), at(2, "job=b"))},
		{`exported___name__="x", instance="i", job="api"`, `exported___name__="y", instance="i", job="api"`}: {gauge("", at(1, "__name__=x"), at(2, "__name__=y"))},
		{`instance="i", job="api", k="1"`, `instance="i", job="api", k="2"`}:                                 {gauge("", at(1, "k=1")), gauge("", at(2, "k=2"))},
	} {
		c, w := newCluster(t)
		require.NoError(t, writeAll(t, w, Format{JSON: true}, request(resource, scopes...)))
		require.Equal(t, want[:], slices.Sorted(maps.Keys(stored(c, "m"))))
	}
}

func TestAMetricNamedTargetInfoIsStored(t *testing.T) {
	c, w := newCluster(t)
	scope := strings.Replace(gauge("", at(1, "k=1")), `"name":"m"`, `"name":"target_info","description":"Target metadata"`, 1)
	require.NoError(t, writeAll(t, w, Format{JSON: true}, request("service.name=api", scope)))
	require.Equal(t, map[string][]int64{`job="api", k="1"`: {1}}, stored(c, "target_info"))
}

func TestStartTimesTellEqualResourcesApart(t *testing.T) {
	type point struct{ start, at, value float64 } // in seconds
	for name, test := range map[string]struct {
		id     string
		points []point
		want   [][]float64
	}{
		"side by side":               {"", []point{{1, 61, 2}, {8, 68, 1}, {3, 63, 9}, {1, 121, 2}, {8, 128, 2}, {3, 123, 9}}, [][]float64{{61, 121}, {63, 123}, {68, 128}}},
		"for long":                   {"", []point{{1, 301, 1}, {8, 308, 1e6}, {1, 361, 2}, {8, 368, 1e6}}, [][]float64{{301, 361}, {308, 368}}},
		"begun in one millisecond":   {"", []point{{1, 61, 5}, {1.0001, 62, 1}, {1, 121, 6}}, [][]float64{{61, 121}, {62}}},
		"a second joins":             {"", []point{{1, 10, 1}, {1, 20, 2}, {21, 25, 1}, {1, 30, 3}, {21, 35, 2}, {1, 40, 4}}, [][]float64{{10, 20, 25, 35}, {30, 40}}},
		"restarts":                   {"", []point{{1, 10, 5}, {1, 20, 6}, {21, 30, 1}, {31, 40, 1}}, [][]float64{{10, 20, 30, 40}}},
		"late, from before":          {"", []point{{1, 10, 5}, {21, 30, 1}, {1, 20, 6}, {1, 10, 5}, {21, 40, 2}}, [][]float64{{10, 20, 30, 40}}},
		"a start that slides":        {"", []point{{1, 61, 1}, {16, 76, 2}, {31, 91, 3}}, [][]float64{{61, 76, 91}}},
		"a start that says nothing":  {"", []point{{30, 30, 3}, {10, 10, 1}, {20, 20, 2}, {0, 5, 0}, {40, 40, 4}}, [][]float64{{5, 10, 20, 30, 40}}},
		"an id is taken at its word": {"i", []point{{1, 301, 1}, {8, 308, 2}, {2, 361, 3}}, [][]float64{{301, 308, 361}}},
	} {
		r := newRig(t)
		for _, p := range test.points {
			require.NoError(t, writeAll(t, r.gateways[0], Format{JSON: true}, request("service.name=api service.instance.id="+test.id, fmt.Sprintf(
				`{"metrics":[{"name":"m","sum":{"aggregationTemporality":2,"dataPoints":[{"startTimeUnixNano":"%.0f","timeUnixNano":"%.0f","asDouble":%g}]}}]}`,
				p.start*1e9, p.at*1e9, p.value))))
		}
		require.Equal(t, test.want, r.times(), name)
	}
}

func TestNoSampleIsMadeUp(t *testing.T) {
	const now = 1_700_000_000
	c := routetest.New(3)
	w := NewReceiver(c.Writer(t, route.Config{Now: func() time.Time { return time.Unix(now, 0) }}))
	p, err := w.Write(t.Context(), Format{JSON: true}, request("service.instance.id=i os=linux", gauge("",
		`{"asInt":"1"}`, `{"timeUnixNano":"18000000000000000000","asInt":"1"}`, `{"timeUnixNano":"1700000000000000000"}`, at(now+86400, ""),
		at(now-864000, ""), at(now-200, ""), at(now-100, ""), at(now-40, ""), at(now-20, ""), at(now-10, ""))))
	require.NoError(t, err)
	require.Equal(t, 4, p.Rejected)
	require.Contains(t, p.Why, `a data point of metric "m" has no`)
	require.Equal(t, []int64{now - 864000, now - 200, now - 100, now - 40, now - 20, now - 10}, stored(c, "m")[`instance="i"`])
	require.Equal(t, []int64{now - 864000, now - 200, now - 40, now - 10}, stored(c, "target_info")[`instance="i", os="linux"`])
}
