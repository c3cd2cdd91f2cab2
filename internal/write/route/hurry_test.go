package route_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// queue is a sender with one request in flight, which fills a batch in each period.
type queue struct {
	w      *route.Writer
	period time.Duration
	next   time.Time     // the end of the next batch
	late   time.Duration // how long after its end a batch is ready
}

// run sends for a while, and returns the longest that a batch had to wait for its acknowledgement.
func (q *queue) run(t *testing.T, d time.Duration) (worst time.Duration) {
	const scrapes, each = 8, 16
	series := span(1000, scrapes*each)
	for end := time.Now().Add(d); time.Now().Before(end); q.next = q.next.Add(q.period) {
		time.Sleep(time.Until(q.next) + q.late)
		req, err := q.w.Begin(t.Context(), 1000)
		assert.NoError(t, err)
		for i, id := range series {
			req.Series(q.w.Hasher().Sum(fmt.Append(nil, id)), uint32(i))
			req.Float(q.next.Add(q.period/scrapes*time.Duration(i/each+1-scrapes)).UnixMilli(), 1)
		}
		assert.NoError(t, req.Resolve(series))
		_, err = req.Commit()
		assert.NoError(t, err)
		req.Release()
		worst = max(worst, time.Since(q.next))
	}
	return worst
}

// amongOthers runs f while other senders keep the ticks at their full length. f gets the count of frames that came
// between their primaries' phases.
func amongOthers(t *testing.T, nodes int, f func(*testing.T, *atomic.Int64, *route.Writer)) {
	amongOthersFor(t, 35*time.Second, nodes, latency, f)
}

func amongOthersFor(t *testing.T, d time.Duration, nodes int, commit func(context.Context, string) error, f func(*testing.T, *atomic.Int64, *route.Writer)) {
	bubble.Test(t, func(t *testing.T) {
		c := routetest.New(nodes)
		var offPhase atomic.Int64
		c.Before = func(ctx context.Context, node string) error {
			phase := time.Duration(time.Now().UnixNano()) % cluster.WriteTick * cluster.WritePhases / cluster.WriteTick
			if int(phase) != cluster.ID(node).WritePhase() {
				offPhase.Add(1)
			}
			return commit(ctx, node)
		}
		w := c.Writer(t, route.Config{})
		var others sync.WaitGroup
		others.Go(func() {
			steadily(d, func(n int64) { assert.NoError(t, write(w, n, span(int(n%5)*10, 10))) })
		})
		time.Sleep(3 * time.Second)
		f(t, &offPhase, w)
		others.Wait()
	})
}

func TestASenderWithOneRequestInFlightKeepsUp(t *testing.T) {
	for _, nodes := range []int{3, 20} {
		for _, period := range []time.Duration{240 * time.Millisecond, 100 * time.Millisecond, 40 * time.Millisecond} {
			amongOthers(t, nodes, func(t *testing.T, _ *atomic.Int64, w *route.Writer) {
				q := queue{w: w, period: period, next: time.Now()}
				require.Less(t, q.run(t, 30*time.Second), 3500*time.Millisecond, "%d nodes, a batch every %v", nodes, period)
			})
		}
	}
}

func TestABacklogDrainsAtThreeTimesTheLiveRate(t *testing.T) {
	for _, nodes := range []int{3, 20} {
		for _, period := range []time.Duration{2 * time.Second, 700 * time.Millisecond, 267 * time.Millisecond, 100 * time.Millisecond} {
			amongOthers(t, nodes, func(t *testing.T, _ *atomic.Int64, w *route.Writer) {
				from := time.Now().Add(-10 * time.Minute)
				q := queue{w: w, period: period, next: from}
				q.run(t, 20*time.Second)
				require.Greater(t, q.next.Sub(from), 3*20*time.Second, "%d nodes, a batch every %v", nodes, period)
			})
		}
	}
}

func TestASlowSenderThatIsAlwaysLateKeepsToTheTick(t *testing.T) {
	amongOthers(t, 20, func(t *testing.T, _ *atomic.Int64, w *route.Writer) {
		from := time.Now().Add(-time.Hour)
		q := queue{w: w, period: 1250 * time.Millisecond, next: from}
		q.run(t, 20*time.Second)
		require.InDelta(t, 20/cluster.WriteTick.Seconds(), q.next.Sub(from).Seconds()/q.period.Seconds(), 5)
	})
}

func TestAFastSenderThatIsAlwaysLateCostsNoFramesAfterItsTrial(t *testing.T) {
	amongOthersFor(t, time.Minute, 20, latency, func(t *testing.T, offPhase *atomic.Int64, w *route.Writer) {
		const late = 3 * time.Minute
		q := queue{w: w, period: 400 * time.Millisecond, next: time.Now().Add(-late), late: late}
		q.run(t, 11*time.Second)
		require.Positive(t, offPhase.Swap(0))
		q.run(t, 15*time.Second)
		require.Zero(t, offPhase.Load())

		time.Sleep(12 * time.Second)
		q.run(t, 6*time.Second)
		require.Less(t, time.Since(q.next), late+2*time.Second, "its backlog drains like any other")
	})
}

func TestASenderThatIsAlwaysLateGetsNoLater(t *testing.T) {
	amongOthers(t, 20, func(t *testing.T, _ *atomic.Int64, w *route.Writer) {
		const late = 3 * time.Minute
		q := queue{w: w, period: 100 * time.Millisecond, next: time.Now().Add(-late), late: late}
		require.Less(t, q.run(t, 30*time.Second), late+3500*time.Millisecond)
	})
}

func TestABacklogThatFailedItsTrialGetsAnother(t *testing.T) {
	amongOthersFor(t, 80*time.Second, 20, latency, func(t *testing.T, _ *atomic.Int64, w *route.Writer) {
		const backlog = 30 * time.Second
		q := queue{w: w, period: 200 * time.Millisecond, next: time.Now().Add(-backlog), late: backlog}
		q.run(t, 15*time.Second)
		q.late = 0
		q.run(t, time.Minute)
		require.Less(t, time.Since(q.next), 3500*time.Millisecond)
	})
}

func TestABacklogCostsSlowNodesNoMoreFrames(t *testing.T) {
	var recovered atomic.Bool
	commit := func(ctx context.Context, node string) error {
		if !recovered.Load() {
			time.Sleep(time.Second)
		}
		return latency(ctx, node)
	}
	amongOthersFor(t, 30*time.Second, 20, commit, func(t *testing.T, offPhase *atomic.Int64, w *route.Writer) {
		q := queue{w: w, period: 267 * time.Millisecond, next: time.Now()}
		q.run(t, 10*time.Second)
		offPhase.Store(0)
		q.run(t, 5*time.Second)
		require.Zero(t, offPhase.Load())
		require.Greater(t, time.Since(q.next), 10*time.Second)

		recovered.Store(true)
		q.run(t, 6*time.Second)
		require.Less(t, time.Since(q.next), 3500*time.Millisecond)
	})
}
