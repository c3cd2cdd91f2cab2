package sched_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/sched"
)

func TestBlockedReadsHoldNoTurnAndDoNoWork(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const reads, work = 20, 100 * time.Microsecond
		cores, unlocked := sched.New(2), make(chan struct{})
		var blocked atomic.Int32
		var reading sync.WaitGroup
		for range reads {
			reading.Go(func() {
				w := cores.Begin(sched.Rule)
				defer w.End()
				assert.NoError(t, w.Wait(t.Context()))
				time.Sleep(work)
				sched.Block(sched.WithWorker(t.Context(), w), func() {
					blocked.Add(1)
					<-unlocked
				})
				assert.Equal(t, work, w.Worked())
				assert.False(t, w.Due(), "the turn goes on")
				assert.Positive(t, cores.Running())
			})
		}
		time.Sleep(time.Second)
		assert.EqualValues(t, reads, blocked.Load())
		assert.Zero(t, cores.Running())
		assert.Zero(t, cores.PressureOf(sched.Rule))
		close(unlocked)
		reading.Wait()
		require.Zero(t, cores.Running())
	})
}

func TestAWorkerThatWasBlockedTakesUpACoreAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cores := sched.New(1)
		first, second := cores.Begin(sched.Rule), cores.Begin(sched.Rule)
		require.NoError(t, first.Wait(t.Context()))
		first.Block(func() {})
		go func() {
			assert.NoError(t, second.Wait(t.Context()))
			second.End()
		}()
		synctest.Wait()
		require.Positive(t, cores.PressureOf(sched.Rule).Backlog)
		first.End()
		synctest.Wait()
		require.Zero(t, cores.Running())
	})
}

func TestABlockedFirstTurnNeedNotQueueAfterwards(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := sched.New(1).Begin(sched.Established)
		defer w.End()
		w.Block(func() { time.Sleep(time.Second) })
		require.False(t, w.Due())
		require.Zero(t, w.Worked())
		require.Equal(t, time.Second, w.Waited())
	})
}
