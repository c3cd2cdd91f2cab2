package route_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// besideSlowQueries runs f on a Writer whose Backlog is taken up by another sender for good.
func besideSlowQueries(t *testing.T, f func(*testing.T, *route.Writer)) {
	bubble.Test(t, func(t *testing.T) {
		backlog := sched.NewBacklog(1)
		c := routetest.New(3)
		c.Before = latency
		w := c.Writer(t, route.Config{Backlog: backlog})
		const length = 30 * time.Second
		backlog.NoteRead(sched.Rule, time.Hour)
		go backlog.Wait(nil, 1<<24, 2*length)
		go func() {
			for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				backlog.NoteRead(sched.Rule, time.Hour)
			}
		}()
		time.Sleep(time.Second)
		f(t, w)
		time.Sleep(3 * length)
	})
}

func TestABacklogThatWaitsForQueriesStillGainsOnThePresent(t *testing.T) {
	for _, period := range []time.Duration{2 * time.Second, 700 * time.Millisecond, 267 * time.Millisecond} {
		besideSlowQueries(t, func(t *testing.T, w *route.Writer) {
			from := time.Now().Add(-10 * time.Minute)
			q := queue{w: w, period: period, next: from}
			q.run(t, 20*time.Second)
			require.Greater(t, q.next.Sub(from), 2*20*time.Second, "a batch every %v", period)
			require.Less(t, q.next.Sub(from), 10*20*time.Second, "it has waited")
		})
	}
}

func TestLiveSamplesDoNotWaitForQueries(t *testing.T) {
	besideSlowQueries(t, func(t *testing.T, w *route.Writer) {
		q := queue{w: w, period: 4 * time.Second, next: time.Now()}
		require.Less(t, q.run(t, 20*time.Second), 300*time.Millisecond)
	})
}

func TestHistoryWaitsForQueriesButIsNotRefused(t *testing.T) {
	besideSlowQueries(t, func(t *testing.T, w *route.Writer) {
		began, series := time.Now(), span(1000, 2)
		req, err := w.Begin(t.Context(), 1000)
		require.NoError(t, err)
		defer req.Release()
		for i, id := range series {
			req.Series(w.Hasher().Sum(fmt.Append(nil, id)), uint32(i))
			for ago := time.Hour; ago > 0; ago -= time.Minute {
				req.Float(began.Add(-ago).UnixMilli(), 1)
			}
		}
		require.NoError(t, req.Resolve(series))
		written, err := req.Commit()
		require.NoError(t, err)
		require.Equal(t, 120, written.Floats)
		require.Greater(t, time.Since(began), 4*time.Second)
	})
}
