package sched

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

func TestSlowTurnsMakeRoomOnlyOnIdleCores(t *testing.T) {
	const cores, workers = 2, 12
	for name, c := range map[string]struct{ idle, running int }{
		"they compute on a starved machine": {idle: 0, running: cores},
		"they wait for a disk":              {idle: cores, running: workers},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				process := &Cores{count: func() int { return cores }, yield: func(bool) {}, idle: func() int { return c.idle }, epoch: time.Now()}
				var working sync.WaitGroup
				defer working.Wait()
				for range workers {
					working.Go(func() {
						w := process.Begin(Fresh)
						defer w.End()
						assert.NoError(t, w.Wait(t.Context()))
						time.Sleep(stuck - overrun)
					})
				}
				time.Sleep(stuck / 2)
				require.Equal(t, c.running, process.Running())
				require.Equal(t, c.running < workers, process.PressureOf(Fresh).Backlog > 0, "gateways hear of the backlog")
			})
		})
	}
}

// In a storm the lock of the cores has a queue. If a wait there made room for another worker, the queue would feed itself.
func TestAWorkerThatWaitsToHandInItsTurnMakesNoRoom(t *testing.T) {
	for name, handIn := range map[string]func(*Worker){
		"for good":     (*Worker).End,
		"for the next": func(w *Worker) { assert.NoError(t, w.Wait(t.Context())) },
	} {
		t.Run(name, func(t *testing.T) {
			process := simulated(1)
			w := process.Begin(Fresh)
			require.NoError(t, w.Wait(t.Context()))
			var working sync.WaitGroup
			defer working.Wait()
			process.mu.Lock()
			defer process.mu.Unlock()

			time.Sleep(stuck)
			require.Equal(t, 2, process.placesLocked(1), "a turn that is really stuck makes room")
			working.Go(func() { handIn(w) })
			require.Eventually(t, func() bool { return process.placesLocked(1) == 1 }, time.Minute, time.Millisecond)
		})
	}
}
