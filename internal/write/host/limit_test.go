package host

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/write/quota"
	"harborline.example/tidemark/internal/write/replica"
)

// limitOf returns the limit of a node that has one shard, and that shard's counter.
func limitOf(most int64, sh *store.Shard) (*seriesLimit, *shardCounter) {
	l := &seriesLimit{now: time.Now, ledger: quota.New(most), refused: prometheus.NewCounter(prometheus.CounterOpts{Name: "refused"})}
	l.setRoom(quota.FixedRoom(most))
	c := &shardCounter{limit: l}
	c.replace(nil, sh)
	c.isCurrent.Store(true)
	return l, c
}

func TestAFullNodeStoresKnownSeriesAndAllReplicasAgree(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1, func(cfg *Config) { cfg.MaxSeries = 160 })
	r.heal()
	now := time.Now().UnixMilli()
	series := func(job string, i int) labels.Labels {
		return labels.FromStrings("__name__", "x", "job", job, "id", fmt.Sprint(i))
	}
	commit := func(b *batch.Builder) batch.Result {
		out := r.send(batch.Frame{{Data: b.Append(nil)}})[0]
		require.Equal(t, batch.Committed, out.Status)
		return out.Result
	}
	scrape := func(job string, from, to int, v float64) batch.Result {
		var b batch.Builder
		now++
		for i := from; i < to; i++ {
			b.Float(b.Define(series(job, i)), now, v)
		}
		return commit(&b)
	}
	require.Empty(t, r.host(0).Notices())
	first := scrape("noisy", 0, 500, 1)
	require.Len(t, first.Rejects, 500-160)
	require.Empty(t, r.host(0).Troubles(), "the sender is at fault")
	require.Contains(t, r.host(0).Notices()[0], `limit of 160 series, and refuses new ones of metric "x" from job "noisy"`)

	var b batch.Builder
	b.Float(b.Define(series("noisy", 900)), now, 1)
	b.Histogram(b.Define(series("noisy", 900)), now+1, &histogram.Histogram{}, nil)
	b.Float(b.Define(series("quiet", 0)), now, 1)
	b.Float(first.Refs[3], now, 2)
	b.Float(first.Refs[3], now+1, 2)
	mixed := commit(&b)
	require.ElementsMatch(t, []batch.Reject{
		{Cause: batch.SeriesLimit}, {Histogram: true, Cause: batch.SeriesLimit}, {Index: 2, Cause: batch.Conflict},
	}, mixed.Rejects)
	require.Equal(t, []batch.Ref{batch.NoRef, batch.NoRef}, mixed.Refs[:2])

	now++
	require.Empty(t, scrape("noisy", 0, 160, math.Float64frombits(value.StaleNaN)).Rejects)
	r.eventually("ended series make room", func() bool { return len(scrape("noisy", 1000, 1150, 1).Rejects) == 0 })
	for i := range r.nodes {
		require.EqualValues(t, 160+1+150, r.held(i, 0).Usage().Series)
	}
}

func TestALeaseLapsesWhileTheMachineIsSuspended(t *testing.T) {
	t.Parallel()
	var slept atomic.Int64
	r := newRig(t, 3, 1, func(cfg *Config) {
		if cfg.ID == "n1" {
			cfg.Clock = func() time.Duration { return uptime() + time.Duration(slept.Load()) }
		}
	})
	r.heal()
	h := r.host(1)
	var ticket uint64
	r.eventually("a read begins", func() (ok bool) {
		_, ticket, ok = h.BeginRead(0)
		return ok
	})
	h.step(func(*replica.Node) { // no grant arrives meanwhile
		slept.Store(int64(replica.LeaseTerm))
		_, _, ok := h.BeginRead(0)
		require.False(t, ok)
		require.False(t, h.EndRead(0, ticket))
	})
	r.heal()
}

// A gateway that gets no answer to its probes sends everything a second time, through another node.
func TestAnEntryThatWaitsForTheSeriesLimitHoldsUpNoOtherFrame(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1, func(cfg *Config) { cfg.MaxSeries = 1 })
	r.heal()
	var b batch.Builder
	b.Float(b.Define(labels.FromStrings("__name__", "x")), time.Now().UnixMilli(), 1)
	h, pool, answered := r.host(0), rpc.NewPool(nil), make(chan error, 1)
	defer pool.Close()
	h.series.mu.Lock()
	pool.Start(h.cfg.Server.Addr(), batch.WriteMethod, batch.Frame{{Data: b.Append(nil)}}.Append(nil), nil, func(_ []byte, err error) { answered <- err })
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err := pool.Call(ctx, h.cfg.Server.Addr(), batch.WriteMethod, batch.Frame{}.Append(nil))
	waited := len(answered) == 0
	h.series.mu.Unlock()
	require.NoError(t, err)
	require.True(t, waited)
	require.NoError(t, <-answered)
}

func TestALoadOfRecentSamplesWaitsAndLeavesRoomForASender(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, func(cfg *Config) { cfg.MaxSeries = 160 })
	r.heal()
	write := func(from batch.Sender, first, n int, at time.Time) []batch.Reject {
		var b batch.Builder
		b.From(from)
		for i := range n {
			b.Float(b.Define(labels.FromStrings("__name__", "x", "id", fmt.Sprint(first+i))), at.UnixMilli(), 1)
		}
		return r.send(batch.Frame{{Data: b.Append(nil)}})[0].Result.Rejects
	}
	for first := 0; first < 500; first += 50 {
		for _, x := range write(batch.Sender{Replica: batch.History}, first, 50, time.Now().Add(-time.Hour)) {
			require.Equal(t, batch.Crowded, x.Cause)
		}
	}
	require.EqualValues(t, 240, r.held(0, 0).Usage().Series)
	require.Empty(t, write(batch.Sender{}, 1000, 50, time.Now()))
}

func TestALoadOfSeriesThatHaveNotEndedKeepsToTheLimit(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, func(cfg *Config) { cfg.MaxSeries = 160 })
	r.heal()
	var b batch.Builder
	b.From(batch.Sender{Replica: batch.History})
	for i := range 200 {
		b.Float(b.Define(labels.FromStrings("__name__", "x", "id", fmt.Sprint(i))), time.Now().UnixMilli(), 1)
	}
	require.Len(t, r.send(batch.Frame{{Data: b.Append(nil)}})[0].Result.Rejects, 40)
}

func TestEndedSeriesAreLookedForMoreOftenAsTheyFillANode(t *testing.T) {
	t.Parallel()
	sh, written := storetest.New(t), 0
	l, _ := limitOf(160, sh.Shard)
	for _, want := range []time.Duration{0, 0, store.EndedEvery, store.PackedEvery} {
		for range 80 {
			sh.AppendAll(labels.FromStrings("__name__", "x", "id", fmt.Sprint(written)), []int64{1}, []float64{1})
			written++
		}
		l.tick()
		require.EqualValues(t, want, l.cullEvery.Load(), "%d series", written)
	}
}

// scrapeOf is an entry with a sample for each of a metric's series from one number up to another.
func scrapeOf(metric string, from, to int, at time.Time) []byte {
	var b batch.Builder
	for i := from; i < to; i++ {
		b.Float(b.Define(labels.FromStrings("__name__", metric, "job", metric, "id", fmt.Sprint(i))), at.UnixMilli(), 1)
	}
	return b.Append(nil)
}

// A count of all series once took every shard's lock while writes waited. Here it would never return.
func TestAWriteAtTheLimitWaitsForNoOtherShard(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 2, func(cfg *Config) { cfg.MaxSeries = 1600 })
	r.heal()
	require.Empty(t, r.send(batch.Frame{{Shard: 1, Data: scrapeOf("other", 0, 800, time.Now())}})[0].Result.Rejects)

	locked, unlock := make(chan struct{}), make(chan struct{})
	defer close(unlock)
	h := r.host(0)
	other := storetest.Open(t, h.cfg.Store, 7)
	other.Append(labels.FromStrings("__name__", "idle"), time.Now().UnixMilli(), 1)
	counter, isFirst := &shardCounter{limit: &h.series}, true
	go other.SetCounter(func(changes []store.Change, late []store.Late) {
		counter.count(changes, late)
		if isFirst {
			isFirst = false
			close(locked)
			<-unlock
		}
	})
	<-locked
	for size := 100; size <= 2000; size += 100 {
		out := r.send(batch.Frame{{Data: scrapeOf("noisy", 0, size, time.Now())}})[0]
		require.Equal(t, batch.Committed, out.Status)
		require.Equal(t, max(size-799, 0), len(out.Result.Rejects), "of %d series", size)
	}
}

// The slow twin of the ledger's total is the stores' own weight.
func TestEveryNodesCountFollowsItsShardsThroughRestartsAndRefusals(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 4, func(cfg *Config) { cfg.MaxSeries = 1600 })
	r.heal()
	rng := suite.Rand(t)
	for round := range suite.Size(3, 9) {
		down := round % 3
		r.kill(down)
		var sends sync.WaitGroup
		for range 30 { // Some go to the dead primary, or to one that is about to be replaced.
			from := rng.IntN(1000)
			e := batch.Entry{Shard: cluster.ShardID(rng.IntN(4)), Data: scrapeOf(fmt.Sprint("m", rng.IntN(3)), from, from+100, time.Now())}
			sends.Go(func() { r.send(batch.Frame{e}) })
		}
		sends.Wait()
		r.start(down)
		r.heal()
		for i := range r.nodes {
			h := r.host(i)
			r.eventually("the count is the store's weight", func() bool {
				h.series.mu.Lock()
				total := h.series.ledger.Total()
				h.series.mu.Unlock()
				return total.Resident == h.cfg.Store.Stats().Weight && h.series.unchecked.Load() == 0
			})
		}
	}
	require.Greater(t, r.host(0).cfg.Store.Stats().Weight, int64(1000))
}

// The heir has never seen the runaway grow, and both metrics hold still.
func TestAnHeirOfAFullShardTellsARunawayFromALargeMetric(t *testing.T) {
	t.Parallel()
	const limit, size = 1600, 960
	r := newRig(t, 3, 1, func(cfg *Config) { cfg.MaxSeries = limit })
	r.control.edit(func(m *cluster.Map) { m.Reached = level.Grown })
	r.heal()
	refusedOf := func(metric string, series int) int {
		var out batch.Outcome
		r.eventually("a write commits", func() bool {
			out = r.send(batch.Frame{{Data: scrapeOf(metric, 0, series, time.Now())}})[0]
			return out.Status == batch.Committed
		})
		return len(slices.DeleteFunc(out.Result.Rejects, func(x batch.Reject) bool { return x.Cause != batch.SeriesLimit }))
	}
	require.Zero(t, refusedOf("web", size))
	require.Equal(t, size, refusedOf("bad", limit))

	for i := 1; i <= 2; i++ {
		r.kill(i)
		r.nodes[i].dir = t.TempDir()
		r.start(i)
		r.heal()
		r.eventually("the heir has heard of the runaway", func() bool { return r.host(i).series.save() != nil })
	}
	r.kill(0)
	require.Equal(t, size, refusedOf("bad", limit))
	require.Zero(t, refusedOf("web", 2*size))
}
