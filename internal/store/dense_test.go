package store

import (
	"math"
	"runtime"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
)

func TestADenseSeriesIsNeverUnpackedWhole(t *testing.T) {
	const samples, perEntry, unpacked = 3_000_000, 100_000, 16
	sh, apply := loneShard(t)
	for from := int64(0); from < samples; from += perEntry {
		var b batch.Builder
		dense := b.Define(labels.FromStrings("__name__", "m", "le", "1"))
		b.Float(b.Define(labels.FromStrings("__name__", "m", "le", "2")), from, 1)
		for at := from; at < from+perEntry; at++ {
			b.Float(dense, at, float64(at/1000))
		}
		apply(b.Append(nil))
	}
	allocated := func(work func()) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		work()
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	assert.Less(t, allocated(func() {
		_, err := sh.Checkpoint()
		require.NoError(t, err)
	}), uint64(samples*unpacked), "the checkpoint")

	ofDense := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "le", "1")}
	d := batch.Deletion{Selectors: [][]*labels.Matcher{ofDense}, MinT: 1_000_000, MaxT: 1_000_009}
	assert.Less(t, allocated(func() { apply(d.Append(nil)) }), uint64(2*samples*unpacked), "the deletion")

	series, err := sh.Select(nil, ofDense, 0, samples)
	require.NoError(t, err)
	var next int64
	load := Loader(func(mint, maxt int64, dst *Samples) error { return sh.Load(series[0], mint, maxt, dst) })
	require.NoError(t, load.InSlices(math.MinInt64, math.MaxInt64, new(Samples), func(s *Samples) error {
		for i, at := range s.T {
			if next == d.MinT {
				next = d.MaxT + 1
			}
			if at != next || s.V[i] != float64(at/1000) {
				t.Fatalf("the sample at %d is %v at %d", next, s.V[i], at)
			}
			next++
		}
		return nil
	}))
	require.EqualValues(t, samples, next)
}
