package batch

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzSeriesFloats(f *testing.F) {
	f.Add(make([]byte, 64))
	f.Add(AppendSeriesFloats(nil, []int64{-1, 0, 15_000, 30_001, math.MaxInt64}, []float64{0, math.Copysign(0, -1), math.NaN(), 1e300, 7}))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = ReadSeriesFloats(nil, data)
		var (
			times  []int64
			values []float64
		)
		for ; len(data) >= 16 && len(times) < MaxSeriesFloats; data = data[16:] {
			times = append(times, int64(binary.LittleEndian.Uint64(data)))
			values = append(values, math.Float64frombits(binary.LittleEndian.Uint64(data[8:])))
		}
		got, ok := ReadSeriesFloats(nil, AppendSeriesFloats(nil, times, values))
		require.True(t, ok)
		require.Len(t, got, len(times))
		for i, sample := range got {
			require.Equal(t, times[i], sample.T)
			require.Equal(t, math.Float64bits(values[i]), math.Float64bits(sample.V))
		}
	})
}

func TestARunIsEncodedAsItsSamplesAre(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		var (
			quick, slow Builder
			want        []Float
		)
		for ref := range Ref(3) {
			times, values := []int64{r.Int64N(1e12)}, []float64{float64(r.IntN(1e6))}
			for i := range r.IntN(200) {
				times = append(times, times[i]+15_000+[]int64{0, 0, r.Int64N(260) - 130, r.Int64N(1e6)}[r.IntN(4)])
				values = append(values, []float64{values[i], values[i] + float64(r.IntN(999)-9), r.Float64(), float64(r.Int64()), math.Inf(1)}[r.IntN(5)])
			}
			quick.SeriesFloats(ref, times, values)
			for i, at := range times {
				slow.Float(ref, at, values[i])
				want = append(want, Float{ref, at, values[i]})
			}
		}
		require.Equal(t, slow.Append(nil), quick.Append(nil))
		got := Batch{Floats: make([]Float, r.IntN(600))}
		require.NoError(t, got.Decode(quick.Append(nil)))
		require.Equal(t, want, got.Floats)
		count, err := readFloats(quick.floats.data, 0, nil)
		require.NoError(t, err)
		require.Len(t, want, count)
	}
}
