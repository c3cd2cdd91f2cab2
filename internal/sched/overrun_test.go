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
