package remotewrite

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

var histogramName = []string{"__name__", "h"}

func TestAZeroThresholdThatBoundsNothingIsRefused(t *testing.T) {
	bothVersions(t, func(t *testing.T, v Version, r rig) {
		for _, threshold := range []float64{math.NaN(), -1} {
			written, err := r.send(v, encode(v, point{histogramName, 1, &histogram.Histogram{ZeroThreshold: threshold}},
				point{histogramName, 2, &histogram.FloatHistogram{ZeroThreshold: threshold}}, point{histogramName, 3, &histogram.Histogram{}}))
			require.Equal(t, fault.KindInvalid, fault.KindOf(err))
			require.ErrorContains(t, err, "zero threshold")
			require.Equal(t, route.Written{Histograms: 1}, written)
		}
	})
}

func smallRig(t *testing.T) rig {
	c := routetest.New(3)
	return rig{c, New(c.Writer(t, route.Config{Memory: 8 << 20}))}
}

func TestSpansCountTowardTheSizeOfAWrite(t *testing.T) {
	empty := point{histogramName, 1, &histogram.Histogram{PositiveSpans: make([]histogram.Span, 100_000)}}
	_, err := smallRig(t).send(V2, encode(V2, slices.Repeat([]point{empty}, 15)...))
	require.Equal(t, fault.KindLimit, fault.KindOf(err), err)
}

func TestOnlyMemoryLimitsAHistogramInHistory(t *testing.T) {
	send := func(width int, from route.Origin) (route.Written, error) {
		h := &histogram.Histogram{Schema: 8, PositiveSpans: []histogram.Span{{Length: uint32(width)}}, PositiveBuckets: make([]int64, width)}
		body := snappy.Encode(nil, encode(V2, point{histogramName, 1, h}))
		return smallRig(t).WriteFrom(t.Context(), Format{Version: V2}, bytes.NewReader(body), from)
	}
	_, err := send(290_000, route.Origin{})
	require.ErrorContains(t, err, "over 256 KiB")
	written, err := send(290_000, route.Origin{History: true})
	require.NoError(t, err)
	require.Equal(t, route.Written{Histograms: 1}, written)
	_, err = send(3_000_000, route.Origin{History: true})
	require.Equal(t, fault.KindLimit, fault.KindOf(err), err)
}
