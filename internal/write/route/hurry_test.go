package route_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// queue is a sender with one request in flight, which fills a batch in each period.
type queue struct {
	w      *route.Writer
	period time.Duration
	next   time.Time // the end of the next batch
}

// run sends for a while, and returns the longest that a batch had to wait for its acknowledgement.
func (q *queue) run(t *testing.T, d time.Duration) (worst time.Duration) {
	const scrapes, each = 8, 16
	series := span(1000, scrapes*each)
	for end := time.Now().Add(d); time.Now().Before(end); q.next = q.next.Add(q.period) {
		time.Sleep(time.Until(q.next))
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

// amongOthers runs f while other senders keep the ticks at their full length.
func amongOthers(t *testing.T, nodes int, f func(*testing.T, *routetest.Cluster, *route.Writer)) {
	synctest.Test(t, func(t *testing.T) {
		c := routetest.New(nodes)
		c.Before = latency
		w := c.Writer(t, route.Config{})
		var others sync.WaitGroup
		others.Go(func() {
			steadily(35*time.Second, func(n int64) { assert.NoError(t, write(w, n, span(int(n%5)*10, 10))) })
		})
		time.Sleep(3 * time.Second)
		f(t, c, w)
		others.Wait()
	})
}

func TestASenderWithOneRequestInFlightKeepsUp(t *testing.T) {
	for _, nodes := range []int{3, 20} {
		for _, period := range []time.Duration{240 * time.Millisecond, 100 * time.Millisecond, 40 * time.Millisecond} {
			amongOthers(t, nodes, func(t *testing.T, _ *routetest.Cluster, w *route.Writer) {
				q := queue{w, period, time.Now()}
				require.Less(t, q.run(t, 30*time.Second), 3500*time.Millisecond, "%d nodes, a batch every %v", nodes, period)
			})
		}
	}
}

func TestABacklogDrainsAtThreeTimesTheLiveRate(t *testing.T) {
	for _, nodes := range []int{3, 20} {
		for _, period := range []time.Duration{2 * time.Second, 700 * time.Millisecond, 267 * time.Millisecond, 100 * time.Millisecond} {
			amongOthers(t, nodes, func(t *testing.T, _ *routetest.Cluster, w *route.Writer) {
				from := time.Now().Add(-10 * time.Minute)
				q := queue{w, period, from}
				q.run(t, 20*time.Second)
				require.Greater(t, q.next.Sub(from), 3*20*time.Second, "%d nodes, a batch every %v", nodes, period)
			})
		}
	}
}

func TestASlowSenderThatIsAlwaysLateKeepsToTheTick(t *testing.T) {
	amongOthers(t, 20, func(t *testing.T, _ *routetest.Cluster, w *route.Writer) {
		from := time.Now().Add(-time.Hour)
		q := queue{w, 1250 * time.Millisecond, from}
		q.run(t, 20*time.Second)
		require.InDelta(t, 20/cluster.WriteTick.Seconds(), q.next.Sub(from).Seconds()/q.period.Seconds(), 5)
	})
}
