package host

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/write/replica"
)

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
		require.EqualValues(t, 160+1+150, r.host(i).Held(0).Usage().Series)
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
func TestACountOfSeriesHoldsUpNoOtherFrame(t *testing.T) {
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

// Past half of the limit, a bulk load once fell to a fifth of its rate: each entry waited for every shard, and for the count.
func TestNewSeriesWaitNeitherForOtherShardsNorForARoutineCount(t *testing.T) {
	t.Parallel()
	const limit, entries = 128_000, 5000
	var weighings atomic.Int64
	l := &seriesLimit{
		max: limit, refused: prometheus.NewCounter(prometheus.CounterOpts{Name: "refused"}),
		weigh: func() int64 { weighings.Add(1); return limit * 3 / 4 },
		held:  func() []*store.Shard { return nil },
	}
	define := func(i int) bool {
		var b batch.Builder
		b.Float(b.Define(labels.FromStrings("__name__", "x", "id", fmt.Sprint(i))), time.Now().UnixMilli(), 1)
		_, cut := l.vet(nil, b.Append(nil), batch.Outline{Defines: 1})
		return cut == nil
	}
	l.tick()
	for i := range entries {
		require.True(t, define(i))
	}
	require.Less(t, weighings.Load(), int64(entries/100))

	counting, finish, ticked := make(chan struct{}), make(chan struct{}), make(chan struct{})
	l.held = func() []*store.Shard { close(counting); <-finish; return nil }
	l.countedAt = time.Time{}
	go func() { l.tick(); close(ticked) }()
	<-counting
	admitted := make(chan bool, 1)
	go func() { admitted <- define(entries) }()
	select {
	case ok := <-admitted:
		require.True(t, ok)
	case <-time.After(10 * time.Second):
		t.Error("a new series waits for the count")
	}
	close(finish)
	<-ticked
	require.EqualValues(t, 1, l.counted.Load(), "the count has missed the series that came meanwhile")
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
	require.EqualValues(t, 240, r.host(0).Held(0).Usage().Series)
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
	l := &seriesLimit{max: 160, weigh: func() int64 { return int64(written) }, held: func() []*store.Shard { return []*store.Shard{sh.Shard} }}
	for _, want := range []time.Duration{0, 0, store.EndedEvery, store.PackedEvery} {
		for range 80 {
			sh.AppendAll(labels.FromStrings("__name__", "x", "id", fmt.Sprint(written)), []int64{1}, []float64{1})
			written++
		}
		l.tick()
		require.EqualValues(t, want, l.cullEvery.Load(), "%d series", written)
	}
}

func TestABurstOfNewSeriesIsCountedOftenOnlyNearTheLimit(t *testing.T) {
	t.Parallel()
	const limit = 6400
	weight, counts := int64(limit/2), 0
	l := &seriesLimit{max: limit, weigh: func() int64 { return weight }, held: func() []*store.Shard { counts++; return nil }}
	growTo := func(size int64) {
		for weight < size {
			weight++
			l.tick()
			l.took = time.Hour
		}
	}
	growTo(limit - limit/freePart - 1)
	require.Equal(t, 1, counts)
	growTo(limit)
	require.Equal(t, 1+countPart/freePart, counts)
}
