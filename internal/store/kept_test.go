package store_test

import (
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
)

func openShardWith(t *testing.T, opts store.Options) *storetest.Shard {
	s, err := store.Open(t.TempDir(), opts)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return storetest.Open(t, s, 0)
}

// writeContainers writes series like cAdvisor's, with long values that few share.
func writeContainers(sh *storetest.Shard, metric string, from, to int) (all []labels.Labels) {
	for pod := from; pod < to; pod++ {
		all = append(all, labels.FromStrings("__name__", metric, "instance", fmt.Sprint(pod), "node", fmt.Sprint("n", pod%30),
			"id", fmt.Sprintf("/kubepods/%0200d", pod), "name", fmt.Sprintf("%064d", pod), "pod", fmt.Sprint("p", pod/2)))
	}
	for some := range slices.Chunk(all, 1000) {
		sh.Write(func(b *batch.Builder) {
			for _, lset := range some {
				b.Float(b.Define(lset), 1000, 1)
			}
		})
	}
	return all
}

func containerSelectors(metric string) [][]*labels.Matcher {
	name := labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)
	filters := []*labels.Matcher{
		labels.MustNewMatcher(labels.MatchNotEqual, "id", "/"), labels.MustNewMatcher(labels.MatchNotEqual, "name", ""),
		labels.MustNewMatcher(labels.MatchNotRegexp, "pod", "p.*[1-8]"), labels.MustNewMatcher(labels.MatchRegexp, "node", "n1.*"),
	}
	return [][]*labels.Matcher{
		append(filters, name),
		{name, labels.MustNewMatcher(labels.MatchEqual, "node", "n7")},
		{labels.MustNewMatcher(labels.MatchEqual, "pod", "p7"), labels.MustNewMatcher(labels.MatchEqual, "node", "n15")},
		{labels.MustNewMatcher(labels.MatchRegexp, "id", ".*123.*")},
	}
}

// checkContainerReads selects, groups and lists. It may run in any goroutine.
func checkContainerReads(t *testing.T, sh *store.Shard, all []labels.Labels, ms []*labels.Matcher) {
	var want, got []string
	byPod := map[string]int{}
	for _, lset := range all {
		if labels.Selector(ms).Matches(lset) {
			want = append(want, lset.Get("__name__")+lset.Get("instance"))
			byPod[lset.Get("pod")]++
		}
	}
	assert.NotEmpty(t, want, ms)
	found, err := sh.Select(nil, ms, 0, 2000)
	assert.NoError(t, err)
	for _, s := range found {
		got = append(got, s.Labels().Get("__name__")+s.Labels().Get("instance"))
	}
	slices.Sort(want)
	slices.Sort(got)
	assert.Equal(t, want, got, ms)

	for _, sel := range []*store.Selection{
		sh.Selection(ms, 0, 2000).ForOneRead([]string{"pod"}), sh.Selection(ms, 0, 2000).Without([]string{"instance", "id", "name"}),
	} {
		found, err = sel.Next(nil, math.MaxInt)
		assert.NoError(t, err)
		grouped := map[string]int{}
		for _, s := range found {
			grouped[s.Labels().Get("pod")]++
		}
		assert.Equal(t, byPod, grouped, ms)
	}
	pods := store.ListValues("pod")
	assert.NoError(t, sh.List(pods, ms, 0, 2000))
	assert.Equal(t, slices.Sorted(maps.Keys(byPod)), pods.Sorted(), ms)
}

// The rooms hold nothing, some columns of a small metric, and most of a large one's. Readers drop each other's indexes.
func TestReadsAreRightWhateverRoomIndexesHave(t *testing.T) {
	for _, room := range []int64{1, 60_000, 700_000} {
		t.Run(fmt.Sprint(room), func(t *testing.T) {
			t.Parallel()
			sh := openShardWith(t, store.Options{MaxIndexBytes: room})
			all := writeContainers(sh, "small", 900, 1300)
			sh.RetireAll()
			all = slices.Concat(all, writeContainers(sh, "small", 0, 900), writeContainers(sh, "large", 0, 5000))
			var readers sync.WaitGroup
			for _, ms := range slices.Concat(containerSelectors("small"), containerSelectors("large")) {
				readers.Go(func() { checkContainerReads(t, sh.Shard, all, ms) })
			}
			readers.Go(func() {
				pods := store.ListValues("pod")
				assert.NoError(t, sh.List(pods, nil, 0, 2000))
				assert.Len(t, pods.Sorted(), 2500)
			})
			for i := range 20 {
				sh.Append(labels.FromStrings("__name__", "large", "instance", fmt.Sprint("new", i)), 1000, 1)
			}
			readers.Wait()
			for _, ms := range containerSelectors("large") {
				checkContainerReads(t, sh.Shard, all, ms)
				require.LessOrEqual(t, sh.Store.IndexBytes(), room)
			}
		})
	}
}

// If this fails, an index keeps something that it does not count, and that would lower the series limit.
func TestIndexesAreSmallAndCountedAndGiveWayToSeries(t *testing.T) {
	if !suite.Alone(t) {
		return
	}
	const metrics, pods, total = 8, 5000, 128 << 20
	budget := memory.New(total)
	sh := openShardWith(t, store.Options{MaxIndexBytes: total / 2, Budget: budget})
	for m := range metrics {
		writeContainers(sh, fmt.Sprint("m", m), 0, pods)
	}
	sh.Reopen()
	settledHeap := func() float64 {
		runtime.GC() // empties the pools of scratch memory
		return liveHeap()
	}
	before := settledHeap()
	for m := range metrics {
		for _, ms := range containerSelectors(fmt.Sprint("m", m)) {
			_, err := sh.Select(nil, ms, 0, 2000)
			require.NoError(t, err)
		}
	}
	heap := settledHeap() - before
	t.Logf("%.0f bytes a series, and %d are counted", heap/metrics/pods, sh.Store.IndexBytes()/metrics/pods)
	require.Less(t, heap/metrics/pods, 270.0, "copies of the values would alone take 490")
	require.InEpsilon(t, heap, sh.Store.IndexBytes(), 0.15)

	budget.Pool("series", memory.Limits{}).Set(total / 4 * 3)
	budget.Collected(total / 4 * 3)
	require.LessOrEqual(t, sh.Store.IndexBytes(), int64(total/32))
	require.Less(t, settledHeap()-before, 1.15*total/32)

	require.NoError(t, sh.Store.Drop(sh.ID))
	require.Zero(t, sh.Store.IndexBytes())
}

func TestIndexesOfRetiredSeriesAreGivenBack(t *testing.T) {
	sh := storetest.New(t)
	all := writeContainers(sh, "m", 0, 500)
	for range 2 {
		for _, ms := range containerSelectors("m") {
			checkContainerReads(t, sh.Shard, all, ms)
		}
		require.Positive(t, sh.Store.IndexBytes())
		sh.RetireAll()
	}
	sh.Flush()
	sh.Sweep(math.MinInt64)
	require.Zero(t, sh.Store.IndexBytes())
}

func TestTailsTakeOnlyFreeRoomAndGiveItBack(t *testing.T) {
	const room = 100_000
	for name, c := range map[string]struct {
		room    int64
		settled int
	}{"with room": {room, 10}, "with none": {300, 0}} {
		t.Run(name, func(t *testing.T) {
			f := &tailFleet{Shard: openShardWith(t, store.Options{MaxIndexBytes: c.room}), t: t, now: 1e9}
			f.scrape(60)
			for range 40 {
				f.readLatest()
			}
			indexes := f.Store.IndexBytes()
			f.Flush()
			require.Equal(t, c.settled, f.readLatest())
			require.Equal(t, c.settled > 0, f.Store.IndexBytes() > indexes)

			all := writeContainers(f.Shard, "large", 0, room/20)
			checkContainerReads(t, f.Shard.Shard, all, containerSelectors("large")[0])
			require.Zero(t, f.readLatest())
		})
	}
}
