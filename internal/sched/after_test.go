package sched

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWorkerThatGoesAfterAnotherRunsOnlyWhenThatDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := simulated(1), time.Now()
		short, long := c.Begin(Fresh), c.Begin(Fresh)
		var all sync.WaitGroup
		run := func(w, after *Worker, size, end time.Duration) {
			all.Go(func() {
				defer w.End()
				for left := size; left > 0; left -= Fresh.Turn() {
					w.Expect(left)
					w.After(after)
					require.NoError(t, w.Wait(t.Context()))
					time.Sleep(Fresh.Turn())
				}
				require.InDelta(t, end.Seconds(), time.Since(began).Seconds(), 0.002)
			})
		}
		run(long, nil, 100*ms, 100*ms)
		run(short, long, 20*ms, 120*ms)
		all.Wait()
	})
}
