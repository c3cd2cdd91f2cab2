package store_test

import (
	"math"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/storetest"
)

// The shard is large enough for several pages of series, several parts of its table of keys, and a renewal beside its writes.
func TestALargeShardKeepsEachSeriesRefAndLabelsThroughChurn(t *testing.T) {
	const pods, lanes = 14_000, 4
	sh := storetest.New(t)
	lsetOf := func(i int) labels.Labels {
		return labels.FromStrings("__name__", "m", "pod", strconv.Itoa(i/lanes), "id", strconv.Itoa(i%lanes*(1+i%7)+100*(i%lanes)))
	}
	refs := map[int]batch.Ref{}
	write := func(from, to int, at int64) {
		res := sh.Write(func(b *batch.Builder) {
			for i := from; i < to; i++ {
				b.Float(b.Define(lsetOf(i)), at, 1)
			}
		})
		require.Empty(t, res.Rejects)
		for k, ref := range res.Refs {
			if known, ok := refs[from+k]; ok && known != ref {
				t.Fatalf("%v had the ref %x, and now has %x", lsetOf(from+k), known, ref)
			}
			refs[from+k] = ref
		}
	}
	const series, churn = pods * lanes, pods * lanes / 4
	for round := range 7 {
		first, at := round*churn, int64(round+1)
		for from := first; from < first+series; from += 2000 {
			write(from, from+2000, at)
		}
		if round == 3 {
			sh.Flush()
		}
		sh.Sweep(math.MinInt64)
	}
	sh.FollowDictionary()
	require.Positive(t, sh.Renewals())
	found, err := sh.Select(nil, []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}, 7, 7)
	require.NoError(t, err)
	got := map[uint64]bool{}
	for _, s := range found {
		got[s.Labels().Hash()] = true
	}
	require.Len(t, got, series)
	for i := 6 * churn; i < 6*churn+series; i++ {
		require.True(t, got[lsetOf(i).Hash()], i)
	}
	sh.Reopen()
	write(6*churn, 6*churn+series, 8)
}
