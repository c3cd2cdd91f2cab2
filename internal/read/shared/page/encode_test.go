package page

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/suite"
)

func TestAChunkHasTheBytesOfPrometheusAppender(t *testing.T) {
	rng := suite.Rand(t)
	for range 5000 {
		ts, vs := []int64{rng.Int64N(1<<45) - 1<<44}, []float64{rng.Float64()}
		interval := int64(1 << 40)
		for n := rng.IntN(samplesPerChunk); n > 0; n-- {
			edge := int64(1)<<rng.IntN(23) + rng.Int64N(3) - 1
			interval += []int64{0, edge, -edge}[rng.IntN(3)]
			last := vs[len(vs)-1]
			some := math.Float64frombits(math.Float64bits(last) ^ rng.Uint64()>>rng.IntN(64)<<rng.IntN(64))
			ts = append(ts, ts[len(ts)-1]+interval)
			vs = append(vs, []float64{last, last + 1, some, math.Float64frombits(value.StaleNaN)}[rng.IntN(4)])
		}
		want := chunkenc.NewXORChunk()
		appender, err := want.Appender()
		require.NoError(t, err)
		for i := range ts {
			appender.Append(0, ts[i], vs[i])
		}
		require.Equal(t, want.Bytes(), appendXOR(nil, ts, vs))
	}
}

func TestANegativeZeroKeepsItsSign(t *testing.T) {
	zero := math.Copysign(0, -1)
	ts, hs := []int64{-1, 0}, []*histogram.FloatHistogram{nil, {Sum: zero}}
	data, err := new(Encoder).Append(nil, Samples, ts, []float64{zero, 0}, hs)
	require.NoError(t, err)
	var got prompb.TimeSeries
	require.NoError(t, got.Unmarshal(data))
	require.EqualValues(t, -1, got.Samples[0].Timestamp)
	require.True(t, math.Signbit(got.Samples[0].Value))
	require.True(t, math.Signbit(got.Histograms[0].Sum))
}

func FuzzDecodeLatest(f *testing.F) {
	for _, h := range []*histogram.FloatHistogram{nil, {Count: 1, ZeroCount: 1}} {
		data, _ := appendLatest(nil, 5, 1, h)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, v, h, err := DecodeLatest(data); err == nil && h != nil {
			require.Zero(t, v)
		}
	})
}
