package batch

import (
	"encoding/binary"
	"math"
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
