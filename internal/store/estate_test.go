package store_test

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bench/estate"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// estateNode is a store with some shards of an estate, which it feeds as gateways and a primary would. It needs the simulated clock.
type estateNode struct {
	*estate.Estate
	t      *testing.T
	store  *store.Store
	layout placement.Layout
	shards []*storetest.Shard

	// lastOnly keeps one sample of each series and call of scrape, so that a day is quick.
	lastOnly  bool
	retention time.Duration

	known      []knownSeries // those of the last call of scrape, by hash
	heapBefore float64

	samples, births int
	applying        time.Duration // of this thread's CPU
}

type knownSeries struct {
	hash uint64
	ref  batch.Ref
}

// sentSeries is a series during one call of scrape.
type sentSeries struct {
	estate.Series
	knownSeries
	shard int
}

// sentSample is sample k of a series.
type sentSample struct {
	*sentSeries
	k int64
}

func newEstateNode(t *testing.T, cfg estate.Config, shards int) *estateNode {
	e, err := estate.New(cfg)
	require.NoError(t, err)
	n := &estateNode{Estate: e, t: t, store: storetest.NewStore(t), layout: placement.Default(), retention: 15 * 24 * time.Hour}
	n.layout.Shards = shards
	n.layout.Spread = min(n.layout.Spread, shards)
	for id := range shards {
		n.shards = append(n.shards, storetest.Open(t, n.store, cluster.ShardID(id)))
	}
	n.heapBefore = liveHeap()
	return n
}

// heap returns the bytes that the store has taken since it was empty.
func (n *estateNode) heap() float64 {
	return liveHeap() - n.heapBefore - float64(cap(n.known)*int(unsafe.Sizeof(knownSeries{})))
}

func threadTime(t *testing.T, work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Timespec
	require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before))
	work()
	require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after))
	return time.Duration(after.Nano() - before.Nano())
}

// scrape writes the samples of the next while, a second at a time. An agent's queues send their parts of a scrape in three turns.
func (n *estateNode) scrape(d time.Duration) {
	const turns = 3
	from := time.Now().UnixMilli()
	until := from + d.Milliseconds()
	bySecond := make([][]sentSample, d/time.Second)
	var all []*sentSeries
	for s := range n.Select(nil, math.MinInt32, from+1, until) {
		sent := n.identify(s)
		all = append(all, sent)
		for k := s.From; k < s.To; k++ {
			at := s.Time(k)
			isLast := k+1 == s.To || s.Time(k+1) > until
			if from < at && at <= until && (isLast || !n.lastOnly) {
				second := min(int(at-from)/1000+s.Queue%turns, len(bySecond)-1)
				bySecond[second] = append(bySecond[second], sentSample{sent, k})
			}
		}
	}
	for _, samples := range bySecond {
		time.Sleep(time.Second)
		n.send(samples)
	}
	n.known = make([]knownSeries, len(all))
	for i, s := range all {
		n.known[i] = s.knownSeries
	}
	slices.SortFunc(n.known, func(a, b knownSeries) int { return cmp.Compare(a.hash, b.hash) })
}

func (n *estateNode) identify(s estate.Series) *sentSeries {
	lset := s.Labels()
	sent := &sentSeries{Series: s, knownSeries: knownSeries{hash: lset.Hash()}, shard: n.layout.ShardOf(lset)}
	if i, ok := slices.BinarySearchFunc(n.known, sent.hash, func(k knownSeries, hash uint64) int { return cmp.Compare(k.hash, hash) }); ok {
		sent.ref = n.known[i].ref
	}
	return sent
}

// send applies one entry for each shard that has any of some samples.
func (n *estateNode) send(samples []sentSample) {
	slices.SortStableFunc(samples, func(a, b sentSample) int { return cmp.Or(a.shard-b.shard, a.Queue-b.Queue) })
	type entry struct {
		shard   *storetest.Shard
		data    []byte
		defined []*sentSeries
	}
	var entries []entry
	for len(samples) > 0 {
		var b batch.Builder
		shard := samples[0].shard
		e := entry{shard: n.shards[shard]}
		for ; len(samples) > 0 && samples[0].shard == shard; samples = samples[1:] {
			s := samples[0]
			if s.ref == 0 {
				s.ref = b.Define(s.Labels())
				e.defined = append(e.defined, s.sentSeries)
			}
			at, v := s.At(s.k)
			b.Float(s.ref, at, v)
			n.samples++
		}
		e.data = b.Append(nil)
		entries = append(entries, e)
	}
	var res batch.Result
	n.applying += threadTime(n.t, func() {
		for _, e := range entries {
			next := cluster.Position{Epoch: 1, Index: e.shard.Position().Index + 1}
			if err := e.shard.Apply(next, e.data, &res); err != nil || len(res.Rejects) > 0 {
				n.t.Fatal(err, res.Rejects)
			}
			for i, ref := range res.Refs {
				e.defined[i].ref = ref
			}
			n.births += len(res.Refs)
		}
	})
}

func (n *estateNode) sweep() {
	for _, sh := range n.shards {
		sh.Sweep(time.Now().Add(-n.retention).UnixMilli())
	}
}

func (n *estateNode) checkpoint() {
	for _, sh := range n.shards {
		sh.Flush()
		require.NoError(n.t, sh.Compact())
	}
}

// reopen replaces the store with one that has read the checkpoints.
func (n *estateNode) reopen() {
	for id := range n.shards {
		n.shards[id] = storetest.Open(n.t, n.store, cluster.ShardID(id))
	}
}

// churn lets a while pass with one sample for each series and sweep, and with a node's upkeep. It returns the CPU time of that.
func (n *estateNode) churn(d time.Duration) (upkeep time.Duration) {
	n.lastOnly = true
	for range d / (2 * store.MaxSweepEvery) {
		for range 2 {
			n.scrape(store.MaxSweepEvery)
			upkeep += threadTime(n.t, n.sweep)
			n.lookUp()
		}
		upkeep += processTime(n.t, n.checkpoint) // The store merges on goroutines of its own too.
	}
	return upkeep
}

// lookUp selects the last hour's series of one pod, by a metric and without, so that both kinds of index are in use.
func (n *estateNode) lookUp() {
	now := time.Now().UnixMilli()
	pod := labels.MustNewMatcher(labels.MatchEqual, "pod", n.Place(n.Service(0), 0, now-10*60_000).Pod)
	metric := labels.MustNewMatcher(labels.MatchEqual, "__name__", "container_memory_working_set_bytes")
	for _, ms := range [][]*labels.Matcher{{pod}, {metric, pod}} {
		var found []store.Series
		for _, sh := range n.shards {
			var err error
			found, err = sh.Select(found, ms, now-hourMillis, now)
			require.NoError(n.t, err)
		}
		require.NotEmpty(n.t, found)
	}
}
