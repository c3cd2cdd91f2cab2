package otlp

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// withPoint returns a request of one cumulative point.
func withPoint(kind, fields string) *strings.Reader {
	return request("", fmt.Sprintf(`{"metrics":[{"name":"m",%q:{"aggregationTemporality":2,"dataPoints":[{%s}]}}]}`, kind, fields))
}

func filtered(pairs string) string {
	return strings.Replace(attributes(pairs), "attributes", "filteredAttributes", 1)
}

func TestExemplarsOfEveryKindOfPoint(t *testing.T) {
	const ids = `"traceId":"0102030405060708090a0b0c0d0e0f10","spanId":"0102030405060708"`
	const idLabels = `span_id="0102030405060708", trace_id="0102030405060708090a0b0c0d0e0f10"`
	for _, test := range []struct {
		kind, fields string
		want         []string
	}{
		{"gauge", `"asInt":"1","exemplars":[{"asInt":"3"}]`, []string{`{__name__="m"} # {} 3 2000`}},
		{
			"sum", `"asInt":"1","exemplars":[{"asDouble":0.5,"timeUnixNano":"1500000000",` + ids + `,` + filtered("trace_id=no user=u") + `}]`,
			[]string{`{__name__="m"} # {` + idLabels + `, user="u"} 0.5 1500`},
		},
		{
			"exponentialHistogram", `"exemplars":[{"asDouble":4,` + ids + `,` + filtered("long="+strings.Repeat("x", 1000)) + `}]`,
			[]string{`{__name__="m"} # {` + idLabels + `} 4 2000`},
		},
		{
			"histogram", `"explicitBounds":[1,2],"bucketCounts":[1,1,1],"count":3,"sum":9,"exemplars":[{"asDouble":7},{"asDouble":1.5},{"asInt":"1"}]`,
			[]string{`{__name__="m_bucket", le="+Inf"} # {} 7 2000`, `{__name__="m_bucket", le="1"} # {} 1 2000`, `{__name__="m_bucket", le="2"} # {} 1.5 2000`},
		},
	} {
		c, w := newCluster(t)
		require.NoError(t, writeAll(t, w, Format{JSON: true}, withPoint(test.kind, `"timeUnixNano":"2000000000",`+test.fields)))
		require.Equal(t, test.want, c.Exemplars(), test.kind)
	}
}

func TestAnEmptyExemplarCostsNoPoint(t *testing.T) {
	c, w := newCluster(t)
	p, err := w.Write(t.Context(), Format{JSON: true}, withPoint("histogram", `"timeUnixNano":"1000000000","exemplars":[{}]},{"timeUnixNano":"2000000000"`))
	require.NoError(t, err)
	require.Len(t, c.Samples(), 4)
	require.Zero(t, p.Rejected)
	require.Contains(t, p.Why, "invalid exemplar: it has no value")
}

func TestExemplarsFollowAProcessThatIsSetApart(t *testing.T) {
	r := newRig(t)
	for i := range int64(20) {
		_, err := r.gateways[0].Write(t.Context(), Format{JSON: true}, withPoint("histogram", fmt.Sprintf(
			`"startTimeUnixNano":"%d","timeUnixNano":"%d","count":%d,"exemplars":[{"asInt":"1"}]`, (100+50*(i%2))*1e9, (200+15*i)*1e9, i+100*(1-i%2))))
		require.NoError(t, err)
	}
	samples, exemplars := map[string][]int64{}, map[string][]int64{}
	r.read(func(lset labels.Labels, s *store.Samples) {
		if lset.Has("le") {
			samples[lset.String()] = s.T
		}
	})
	r.each(func(sh *storetest.Shard) {
		for s := range sh.Exemplars([][]*labels.Matcher{nil}, 0, math.MaxInt64) {
			for e := range s.Records.All() {
				exemplars[s.Labels.String()] = append(exemplars[s.Labels.String()], e.T)
			}
		}
	})
	require.Len(t, samples, 2)
	require.Equal(t, samples, exemplars)
}
