package memory

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/suite"
)

const percent = 10 << 20

func newBudget() *Budget { return New(100 * percent) }

// fill takes one percent at a time, and returns how many it got.
func fill(p *Pool) (percents int) {
	for p.TryAcquire(percent) {
		percents++
	}
	return percents
}

func TestPoolsWhoseLimitsAddUpToTwiceTheMemoryShareIt(t *testing.T) {
	b := newBudget()
	var got []int
	for range 4 {
		got = append(got, fill(b.Pool("", Limits{Most: 50 * percent, Sure: 2 * percent})))
	}
	require.Equal(t, []int{50, 28, 2, 2}, got)
	require.Equal(t, 2, fill(b.Pool("", Limits{Most: 50 * percent, Urgent: true})))
}

func TestMemoryThatNobodyCountedHoldsWorkBackUntilItIsFree(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newBudget()
		p := b.Pool("", Limits{Most: 50 * percent, Sure: 2 * percent})
		p.Add(5 * percent)
		b.Collected(70 * percent)
		require.Equal(t, 8, fill(p))
		require.False(t, p.Overdraws(false))
		p.Add(1)
		require.True(t, p.Overdraws(false))
		require.False(t, p.Overdraws(true))

		granted := make(chan error, 1)
		go func() { granted <- p.Acquire(t.Context(), 10*percent) }()
		synctest.Wait()
		require.Empty(t, granted)
		b.Collected(20 * percent)
		require.NoError(t, <-granted)
	})
}

func TestWorkThatWaitsForTheProcessIsNotOvertaken(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newBudget()
		queries, writes := b.Pool("", Limits{Most: 100 * percent}), b.Pool("", Limits{Most: 20 * percent})
		fill(queries)
		ctx, giveUp := context.WithCancel(t.Context())
		results := make(chan error, 2)
		go func() { results <- writes.Acquire(t.Context(), 10*percent) }()
		synctest.Wait()
		go func() { results <- writes.Acquire(ctx, 10*percent) }()
		synctest.Wait()
		for range 10 {
			require.Empty(t, results)
			queries.Release(percent)
			require.False(t, queries.TryAcquire(percent))
		}
		require.NoError(t, <-results)
		queries.Release(5 * percent)
		giveUp()
		require.ErrorIs(t, <-results, context.Canceled)
		require.Equal(t, 5, fill(queries), "the room that was kept for it is free again")
	})
}

func TestWaitingForOnePoolHoldsUpNoOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newBudget()
		full := b.Pool("", Limits{Most: 20 * percent})
		fill(full)
		go func() { _ = full.Acquire(t.Context(), 20*percent) }()
		synctest.Wait()
		require.Equal(t, 58, fill(b.Pool("", Limits{Most: 100 * percent})))
	})
}

func newFullCache(b *Budget, most int64) (c *Cache) {
	c = b.Cache("", most, func() { c.Add(min(c.Limit()-c.Used(), 0)) })
	c.Add(c.Limit())
	return c
}

func TestCachesGiveWayFirst(t *testing.T) {
	b := newBudget()
	large, small := newFullCache(b, 32*percent), newFullCache(b, 16*percent)
	p := b.Pool("", Limits{Most: 100 * percent})
	require.True(t, p.TryAcquire(46*percent))
	require.InDelta(t, 16*percent, large.Limit(), 1)
	require.InDelta(t, 8*percent, small.Limit(), 1)
	require.Equal(t, 32, fill(p))
	b.trimCaches()
	require.EqualValues(t, 3*percent, large.Used()+small.Used())

	p.Set(0)
	require.EqualValues(t, 32*percent, large.Limit())
}

func TestAQueryThatEndedDuringACollectionCostsTheCachesNothing(t *testing.T) {
	b := newBudget()
	c, p := newFullCache(b, 40*percent), b.Pool("", Limits{Most: 100 * percent})
	p.Add(35 * percent)
	p.Release(35 * percent)
	b.Collected(75 * percent)
	require.EqualValues(t, 40*percent, c.Used())
	require.Equal(t, 43, fill(p), "its memory is taken until the next collection")
	p.Set(0)

	b.Collected(75 * percent)
	b.Collected(75 * percent)
	require.EqualValues(t, 35*percent, c.Used(), "that was no query")
}

func TestEveryWaiterIsServedAndEveryByteComesBack(t *testing.T) {
	b := newBudget()
	var running sync.WaitGroup
	pools := []*Pool{b.Pool("", Limits{Most: 50 * percent}), b.Pool("", Limits{Most: 70 * percent})}
	r := suite.Rand(t)
	for i := range 32 {
		p, bytes := pools[i%2], 1+r.Int64N(50*percent)
		running.Go(func() {
			for range 200 {
				if p.Acquire(t.Context(), bytes) != nil || p.Used() > p.Most || b.work.Load() > workPercent*percent {
					t.Errorf("%d bytes are in use", b.work.Load())
				}
				runtime.Gosched()
				p.Release(bytes)
			}
		})
	}
	running.Wait()
	require.Zero(t, b.work.Load())
	require.Zero(t, b.wanted.Load())
}

// Nothing else allocates here, so the second collection comes only because work is held back.
func TestWatchSeesTheRealHeapComeAndGo(t *testing.T) {
	b := New(leastBytes)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { b.Watch(ctx) })
	p := b.Pool("", Limits{Most: leastBytes})
	p.Add(1)

	forgotten := make([]byte, leastBytes)
	require.Eventually(t, func() bool {
		runtime.GC()
		return p.Overdraws(true)
	}, time.Minute, 10*time.Millisecond)
	runtime.KeepAlive(forgotten)
	require.NoError(t, p.Acquire(ctx, leastBytes/2))
}

func TestWorkThatInsistsLetsOthersMakeWayFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newBudget()
		queries, checkpoints := b.Pool("", Limits{Most: 100 * percent}), b.Pool("", Insistent())
		fill(queries)
		began := time.Now()
		time.AfterFunc(time.Second, func() { queries.Release(20 * percent) })
		checkpoints.Insist(t.Context(), 20*percent, time.Minute)
		require.Equal(t, time.Second, time.Since(began))
		checkpoints.Insist(t.Context(), 20*percent, time.Minute)
		require.Equal(t, time.Second+time.Minute, time.Since(began))
		require.EqualValues(t, 40*percent, checkpoints.Used())
	})
}

func TestWorkStopsWhileTheCollectorIsBehind(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newBudget()
		p := b.Pool("", Limits{Most: 100 * percent, Sure: 2 * percent, Urgent: true})
		b.Occupied(90 * percent)
		require.True(t, p.TryAcquire(20*percent), "garbage is no reason to wait")
		b.Occupied(93 * percent)
		require.True(t, p.Overdraws(true))
		p.Set(0)
		require.Equal(t, 2, fill(p))
		time.AfterFunc(time.Second, func() { b.Occupied(80 * percent) })
		require.NoError(t, p.Acquire(t.Context(), percent))
	})
}

// BenchmarkReleaseBehindAQueue is a query that ends while a flood of writes waits for its pool.
func BenchmarkReleaseBehindAQueue(b *testing.B) {
	budget := newBudget()
	writes, queries := budget.Pool("", Limits{Most: percent}), budget.Pool("", Limits{})
	fill(writes)
	var started sync.WaitGroup
	for range 2000 {
		started.Add(1)
		go func() {
			started.Done()
			_ = writes.Acquire(b.Context(), 1)
		}()
	}
	started.Wait()
	for b.Loop() {
		queries.Add(1)
		queries.Release(1)
	}
}
