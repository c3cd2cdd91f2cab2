package serve

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
)

func TestALookUpHoldsLittleOfALongSeries(t *testing.T) {
	suite.Large(t)
	const samples, start = 1 << 20, int64(1_700_000_000_000)
	sh, lset := storetest.New(t), labels.FromStrings("__name__", "m")
	for i := range int64(samples) {
		sh.Append(lset, start+2*i, math.Inf(1))
	}
	var picked store.Picked
	require.NoError(t, sh.Selection([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}, start, math.MaxInt64).Pick(&picked, 1))
	series := picked.Series
	for _, s := range picked.Strips {
		series = picked.AppendSeries(series, []lane.Mask{s.Mask})
	}
	for span, want := range map[[2]int64]bool{{0, start + 2*samples}: true, {start + 1, start + 1}: false} {
		scratch := store.WithoutBuckets()
		found, err := hasSample(sh.Shard, series[0], store.Pulse{Newest: store.Retired}, span[0], span[1], &scratch)
		require.NoError(t, err)
		require.Equal(t, want, found)
		require.Less(t, cap(scratch.T), samples/2)
	}
}
