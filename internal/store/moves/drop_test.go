package moves_test

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// release takes a shard through all that comes before the purge of a metric.
func release(sh *storetest.Shard, metric string) {
	grid := &widen.Grid{Metric: metric, Version: widen.Version{Generation: 1}, Shape: placement.Shape{Bands: 1, Rows: 1}, Shards: []cluster.ShardID{9}}
	move := &widen.Move{Sources: []cluster.ShardID{sh.ID}, To: grid}
	for _, step := range []widen.Step{widen.Freeze, widen.Release, widen.Shed} {
		sh.Entry(batch.Step(widen.Entry{Step: step, Metric: metric, Version: grid.Version, Move: move}))
	}
	sh.Flush()
}

// requirePurge leaves the work to the store's background.
func requirePurge(t *testing.T, sh *storetest.Shard, metric string) {
	t.Helper()
	require.Eventually(t, func() bool { return sh.Purged(metric) }, time.Minute, 10*time.Millisecond)
}

// addNoise writes about 7 kB for each series.
func addNoise(sh *storetest.Shard, metric string, series int, start int64) {
	rng := rand.New(rand.NewPCG(1, 2))
	sh.Write(func(b *batch.Builder) {
		for instance := range series {
			ref := b.Define(ofInstance(metric, instance))
			for i := range int64(1000) {
				b.Float(ref, start+i, rng.Float64())
			}
		}
	})
}

func shardWithSpare(t *testing.T, spare *atomic.Int64) *storetest.Shard {
	st, err := store.Open(t.TempDir(), store.Options{Spare: spare.Load})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, st.Close()) })
	return storetest.Open(t, st, 0)
}

func TestAShardWithNoFilesIsPurgedAfterARestart(t *testing.T) {
	t.Parallel()
	sh := storetest.New(t)
	addNoise(sh, "m", 1, hoursAgo(1))
	release(sh, "m")
	requirePurge(t, sh, "m")
	sh.Reopen()
	require.Zero(t, sh.Usage().Files)
	requirePurge(t, sh, "m")
}

func TestADeletionThatWasPreparedBeforeAReleaseHoldsUpNoPurge(t *testing.T) {
	t.Parallel()
	sh := storetest.New(t)
	addNoise(sh, "m", 2, hoursAgo(1))
	addNoise(sh, "other", 2, hoursAgo(1))
	deletion := batch.Deletion{Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", "0")}}, MaxT: math.MaxInt64}
	found, err := sh.PrepareDeletion(t.Context(), deletion.Append(nil))
	require.NoError(t, err)
	require.True(t, found)
	release(sh, "m")
	requirePurge(t, sh, "m")
	require.EqualValues(t, 2000, sh.Usage().Samples)
}

func TestFilesOfAReleasedMetricGoFromAFullDisk(t *testing.T) {
	t.Parallel()
	var spare atomic.Int64
	spare.Store(-1)
	sh := shardWithSpare(t, &spare)
	for hour := range 5 { // So a merge is due too.
		addNoise(sh, "m", 300, hoursAgo(1)+int64(hour)*1000)
		addNoise(sh, "other", 1, hoursAgo(1)+int64(hour)*1000)
		sh.Flush()
	}
	release(sh, "m")
	requirePurge(t, sh, "m")
	require.EqualValues(t, 5000, sh.Usage().Samples)
}

func TestAPurgeWaitsOnlyForRoomForWhatStays(t *testing.T) {
	t.Parallel()
	var spare atomic.Int64
	sh := shardWithSpare(t, &spare)
	addNoise(sh, "m", 600, hoursAgo(1))
	addNoise(sh, "other", 300, hoursAgo(1))
	release(sh, "m")
	require.NoError(t, sh.Compact())
	require.False(t, sh.Purged("m"))

	spare.Store(sh.Usage().Bytes / 2)
	requirePurge(t, sh, "m")
	require.EqualValues(t, 300_000, sh.Usage().Samples)
}

func TestAMetricsSizeIncludesWhatOnlyTheBucketHas(t *testing.T) {
	sh := storetest.New(t)
	series := map[string]int{"large": 300, "small": 100, "none": 0}
	for metric, n := range series {
		addNoise(sh, metric, n, hoursAgo(9))
	}
	sh.RetireAll()
	sh.Flush()
	total := sh.Usage().Bytes
	requireSizes := func() {
		for metric, n := range series {
			bytes, err := sh.BytesOf(metric)
			require.NoError(t, err)
			require.InDelta(t, total*int64(n)/400, bytes, float64(total)/20, metric)
		}
	}
	requireSizes()
	sh.Offload(new(storetest.Bucket), hoursAgo(0))
	require.Less(t, sh.Usage().Bytes, total/10)
	requireSizes()
}
