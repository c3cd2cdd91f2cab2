package store_test

import (
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// retireRunaway writes series that each have a text of their own, and retires them.
func retireRunaway(sh *storetest.Shard, from, to, textBytes int) {
	sh.Write(func(b *batch.Builder) {
		for i := from; i < to; i++ {
			lset := labels.FromStrings("__name__", "m", "job", "api", "query", fmt.Sprintf("%0*d", textBytes, i))
			b.Float(b.Define(lset), time.Now().UnixMilli(), 1)
		}
	})
	sh.RetireAll()
}

// It is not parallel, since it weighs the process' heap.
func TestASelectionOfSeriesThatJustRetiredCountsWhatItHolds(t *testing.T) {
	const series = 20_000
	sh := storetest.New(t)
	retireRunaway(sh, 0, series, 1000)
	ms := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}
	begin := func() *store.Selection {
		sel := sh.Selection(ms, math.MinInt64, math.MaxInt64)
		first, err := sel.Next(nil, 1)
		require.NoError(t, err)
		require.Len(t, first[0].Labels().Get("query"), 1000)
		return sel
	}
	builtTheIndex := begin()
	before := liveHeap()
	sel := begin()
	require.Less(t, liveHeap()-before, 2.5*float64(sel.Bytes()))
	require.Equal(t, series-1, sel.Left())
	runtime.KeepAlive(builtTheIndex)
}

func TestFilesMergeHoweverLittleMemoryTheirRetiredSeriesMayTake(t *testing.T) {
	const files, perFile = 16, 600
	s, err := store.Open(t.TempDir(), store.Options{MaxMergeBytes: 1 << 19})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	sh := storetest.Open(t, s, 0)
	for i := range files {
		retireRunaway(sh, i*perFile, (i+1)*perFile, 100)
		sh.Flush()
		require.NoError(t, sh.Compact())
	}
	require.Equal(t, int64(1), sh.Usage().Files)
	all, err := sh.Selection(nil, math.MinInt64, math.MaxInt64).Next(nil, math.MaxInt32)
	require.NoError(t, err)
	require.Len(t, all, files*perFile)
}

func TestAQuietShardLetsGoOfTheLabelsOfAnotherShardsRunaway(t *testing.T) {
	const series, textBytes = 20_000, 1000
	s := storetest.NewStore(t)
	quiet, busy := storetest.Open(t, s, 0), storetest.Open(t, s, 1)
	up := labels.FromStrings("__name__", "up", "job", "api")
	quiet.Append(up, time.Now().UnixMilli(), 1)
	retireRunaway(busy, 0, series, textBytes)
	busy.Flush()
	before := liveHeap()
	quiet.FollowDictionary()
	require.Greater(t, before-liveHeap(), 0.9*series*textBytes)
	all, err := quiet.Selection(nil, math.MinInt64, math.MaxInt64).Next(nil, 10)
	require.NoError(t, err)
	require.Len(t, all, 1)
	require.Equal(t, up, all[0].Labels())
}

func TestOldCatalogsAreCompressedOnlyOnceTheUpgradeIsFinal(t *testing.T) {
	sizeAt := func(l level.Level) int64 {
		s, err := store.Open(t.TempDir(), store.Options{Level: func() level.Level { return l }})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, s.Close()) })
		sh := storetest.Open(t, s, 0)
		for file := range int64(4) {
			sh.Write(func(b *batch.Builder) {
				for i := range 500 {
					id := fmt.Sprint(strings.Repeat("/kubepods", 20), file, i)
					b.Float(b.Define(labels.FromStrings("__name__", "m", "id", id)), file*hourMillis, 1)
				}
			})
			sh.RetireAll()
			sh.Flush()
		}
		require.NoError(t, sh.Compact())
		require.Equal(t, int64(1), sh.Usage().Files)
		all, err := sh.Selection(nil, math.MinInt64, math.MaxInt64).Next(nil, math.MaxInt32)
		require.NoError(t, err)
		require.Len(t, all, 2000)
		return sh.Usage().Bytes
	}
	require.Less(t, sizeAt(level.Grown), sizeAt(level.Mended)-1000*150)
}
