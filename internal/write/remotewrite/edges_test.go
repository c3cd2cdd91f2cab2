package remotewrite

import (
	"fmt"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

func TestOfAFloatAndAHistogramAtOneTimeTheFirstStays(t *testing.T) {
	m, h := []string{"__name__", "m"}, tsdbutil.GenerateTestHistogram(1)
	bothVersions(t, func(t *testing.T, v Version, r rig) {
		written, err := r.send(v, encode(v, point{m, 1, h}, point{m, 1, 5.0}, point{m, 2, 5.0}, point{m, 2, h}, point{m, 3, 5.0}))
		require.ErrorContains(t, err, "at timestamp 1 (samples rejected: 2")
		require.Equal(t, route.Written{Floats: 2, Histograms: 1}, written)
		require.Contains(t, r.Samples()[routetest.Sample{Series: `{__name__="m"}`, T: 1}], "Schema")
		require.Equal(t, routetest.Value(5.0), r.Samples()[routetest.Sample{Series: `{__name__="m"}`, T: 2}])

		sh, stale := storetest.New(t), math.Float64frombits(value.StaleNaN)
		r.Apply = func(_ cluster.ShardID, entry []byte) batch.Result { return sh.Entry(entry) }
		_, err = r.send(v, encode(v, point{m, 4, &histogram.Histogram{Sum: stale}}, point{m, 4, stale}))
		require.NoError(t, err, "a stale marker is the same in either form")
	})
}

func TestEmptyLabelsDoNotCount(t *testing.T) {
	list := []string{"__name__", "m"}
	for i := range route.MaxLabels - 1 {
		list = append(list, fmt.Sprint("empty", i), "", fmt.Sprint("l", i), "x", fmt.Sprint("l", i), "")
	}
	bothVersions(t, func(t *testing.T, v Version, r rig) {
		_, err := r.send(v, encode(v, point{list, 1, 1.0}))
		require.NoError(t, err)
		_, err = r.send(v, encode(v, point{append(list[:len(list):len(list)], "last", "x"), 1, 1.0}))
		require.ErrorContains(t, err, "more than 128 labels")
		require.Len(t, r.Samples(), 1)
	})
}

// keptAfter sends a family's descriptions, each through the gateway that via names, and returns those that its shard keeps.
func keptAfter(t *testing.T, via func(help int) int, helps ...int) (kept []string) {
	bubble.Test(t, func(t *testing.T) { // whose clock stays within one period
		r, sh := newRig(t), storetest.New(t)
		r.Apply = func(_ cluster.ShardID, entry []byte) batch.Result { return sh.Entry(entry) }
		gateways := []rig{r, {r.Cluster, New(r.Writer(t, route.Config{}))}}
		for _, help := range helps {
			request := prompb.WriteRequest{Metadata: []prompb.MetricMetadata{{MetricFamilyName: "m", Help: fmt.Sprint(help)}}}
			_, err := gateways[via(help)].send(V1, must(request.Marshal()))
			require.NoError(t, err)
		}
		for _, md := range sh.Metadata("m")["m"] {
			kept = append(kept, md.Help)
		}
	})
	return kept
}

func TestADescriptionThatIsSentAgainIsAmongTheLast(t *testing.T) {
	one := func(int) int { return 0 }
	require.Equal(t, []string{"1", "2", "3", "4", "5", "6", "7", "8", "0"}, keptAfter(t, one, 0, 1, 2, 3, 4, 5, 6, 7, 8, 0))
	require.Equal(t, []string{"1", "2", "3", "4", "5", "6", "7", "0", "8"}, keptAfter(t, one, 0, 1, 2, 3, 4, 5, 6, 7, 0, 8))
}

func TestOtherGatewaysPushOutNoDescriptionThatIsStillSent(t *testing.T) {
	require.Contains(t, keptAfter(t, func(help int) int { return min(help, 1) }, 0, 1, 2, 3, 4, 5, 6, 7, 8, 0), "0")
}
