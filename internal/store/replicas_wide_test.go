package store

import (
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
)

func TestAnEntryLeavesAChoiceAmongWideHistogramsToReads(t *testing.T) {
	const start, scrapes = 1e9, 300
	shown := func(buckets int) (times []int64, byReads bool) {
		sh, apply := loneShard(t)
		send := func(replica string, at int64) {
			var b batch.Builder
			lset := labels.NewBuilder(labels.FromStrings("__name__", "h")).Set(batch.StreamLabel, replica).Labels()
			b.Histogram(b.Define(lset), start+at, nil, &histogram.FloatHistogram{
				Schema: 8, Count: float64(buckets), PositiveSpans: []histogram.Span{{Length: uint32(buckets)}},
				PositiveBuckets: slices.Repeat([]float64{1}, buckets),
			})
			apply(b.Append(nil))
		}
		for i := range int64(scrapes) {
			send("", 1000*i)
		}
		send("a", 200_007) // The series' end is within reach, and must still be judged in full.
		series, err := sh.Select(nil, nil, math.MinInt64, math.MaxInt64)
		require.NoError(t, err)
		byReads = sh.LeavesChoiceToReads()
		got := WithoutBuckets()
		require.NoError(t, sh.Load(series[0], math.MinInt64, math.MaxInt64, &got))
		return got.T, byReads
	}
	narrow, byReads := shown(160)
	require.False(t, byReads)
	require.Len(t, narrow, scrapes)
	wide, byReads := shown(16_000)
	require.True(t, byReads)
	require.Equal(t, narrow, wide)
}
