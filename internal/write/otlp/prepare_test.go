package otlp

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/write/routetest"
)

func numbered(n int, format string) string {
	var all []string
	for i := range n {
		all = append(all, fmt.Sprintf(format, i))
	}
	return strings.Join(all, " ")
}

func TestABadPointCostsNoOther(t *testing.T) {
	const when = `"timeUnixNano":"1000000000"`
	for name, test := range map[string]struct {
		kind, first, why string
		samples          int
	}{
		"a name with no letter": {"sum", at(1, "地域=east"), "invalid name", 1},
		"an empty name":         {"sum", at(1, "=east"), "name is empty", 1},
		"many attributes":       {"sum", at(1, numbered(maxAttributes+1, "a%d=v")), "257 are more than", 1},
		"many empty attributes": {"sum", at(1, numbered(10*maxAttributes, "a%d=")), "", 2},
		"a coarse scale":        {"exponentialHistogram", `{"scale":-5,` + when + `}`, "scale of -5", 1},
		"a negative threshold":  {"exponentialHistogram", `{"zeroThreshold":-1,` + when + `}`, "zero threshold of -1", 1},
	} {
		c, w := newCluster(t)
		p, err := w.Write(t.Context(), Format{JSON: true}, request("service.name=api", fmt.Sprintf(
			`{"metrics":[{"name":"m",%q:{"aggregationTemporality":2,"dataPoints":[%s,%s]}}]}`, test.kind, test.first, at(2, "k=1"))))
		require.NoError(t, err, name)
		require.Len(t, c.Samples(), test.samples, name)
		require.Equal(t, min(len(test.why), 1), p.Rejected, name)
		require.Contains(t, p.Why, test.why, name)
	}
}

func TestAResourceWithManyAttributesKeepsItsPoints(t *testing.T) {
	c, w := newCluster(t)
	p, err := w.Write(t.Context(), Format{JSON: true}, request("service.instance.id=i "+numbered(maxAttributes, "a%d=v"), gauge("", at(1, ""))))
	require.NoError(t, err)
	require.Equal(t, Partial{Why: "a resource gets no target_info: 257 are more than the 128 labels that a series may have"}, p)
	require.Len(t, stored(c, "m"), 1)
}

// The translator joins its errors one to the other, and their text then takes quadratic time.
func TestOnlyTheFirstUnusableMetricIsDescribed(t *testing.T) {
	_, w := newCluster(t)
	for _, metric := range []string{`{"name":"d","sum":{"aggregationTemporality":0}}`, `{"name":"d"}`, `{"name":"地域","gauge":{}}`} {
		p, err := w.Write(t.Context(), Format{JSON: true}, request("", `{"metrics":[`+metric+","+metric+`]}`, gauge("", at(1, ""))))
		require.NoError(t, err)
		require.NotEmpty(t, p.Why)
		require.NotContains(t, p.Why, "\n")
	}
}

func TestAnAttributeNamesNoReplica(t *testing.T) {
	for _, name := range []string{"prometheus_replica", "thanos_ruler_replica", "__replica__", "__tidemark_replica__"} {
		c, w := newCluster(t)
		require.NoError(t, writeAll(t, w, Format{JSON: true}, request("", gauge("", at(1, name+"=a"), at(1, name+"=b")))))
		require.Len(t, stored(c, "m"), 2, name)
	}
}

func TestALoopbackIDNeedsNoPort(t *testing.T) {
	for _, id := range []string{"localhost", "127.0.0.1", "::1", "[::1]", "0.0.0.0"} {
		c, w := newCluster(t)
		for _, host := range []string{"a", "b"} {
			require.NoError(t, writeAll(t, w, Format{JSON: true}, request("service.instance.id="+id+" host.name="+host, gauge("", at(1, "")))))
		}
		got := slices.Sorted(maps.Keys(stored(c, "m")))
		require.Len(t, got, 2, id)
		require.Contains(t, got[1], `instance="b-`)
	}
}

func TestAZeroThresholdIsKept(t *testing.T) {
	for sent, want := range map[string]string{"0.125": "0.125", "0": "1e-128"} {
		c, w := newCluster(t)
		body := strings.Replace(export, `"scale"`, `"zeroThreshold":`+sent+`,"scale"`, 1)
		require.NoError(t, writeAll(t, w, Format{JSON: true}, strings.NewReader(body)))
		require.Contains(t, c.Samples()[routetest.Sample{Series: `{__name__="wait", instance="i", job="api"}`, T: 5000}], "ZeroThreshold:"+want)
	}
}
