package remotewrite

import (
	"testing"

	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

func TestOnlyAPartOfAFamilyLosesItsSuffixInMetadata(t *testing.T) {
	float := writev2.TimeSeries{Samples: []writev2.Sample{{Value: 1, Timestamp: 5}}}
	native := writev2.TimeSeries{Histograms: []writev2.Histogram{writev2.FromIntHistogram(0, 5, tsdbutil.GenerateTestHistogram(1))}}
	exemplar := writev2.TimeSeries{Exemplars: []writev2.Exemplar{{Value: 1, Timestamp: 5}}}
	for _, c := range []struct {
		series            writev2.TimeSeries
		name, label, want string
	}{
		{native, "tries_count", "a", "tries_count"},
		{native, "s3_bucket", "a", "s3_bucket"},
		{exemplar, "tries_count", "a", "tries_count"},
		{float, "t_sum", "quantile", "t_sum"},
		{float, "t_sum_sum", "a", "t_sum"},
		{float, "t_count", "a", "t"},
		{float, "t_bucket", "le", "t"},
		{exemplar, "t_bucket", "le", "t"},
	} {
		cluster := routetest.New(3)
		r := rig{cluster, New(cluster.Writer(t, route.Config{}))}
		c.series.LabelsRefs = []uint32{1, 2, 3, 4}
		c.series.Metadata.Type = writev2.Metadata_METRIC_TYPE_HISTOGRAM
		request := writev2.Request{Symbols: []string{"", "__name__", c.name, c.label, "1"}, Timeseries: []writev2.TimeSeries{c.series}}
		_, err := r.send(V2, must(request.Marshal()))
		require.NoError(t, err)
		require.Len(t, r.Metadata(), 1)
		require.Equal(t, c.want, r.Metadata()[0].Name, c.name)
	}
}
