package sched

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

func TestOverdueWritesGetUpToHalfOfTheBusyCores(t *testing.T) {
	const cores = 8
	for name, c := range map[string]struct{ writers, idle, running int }{
		"no write is overdue":        {writers: 0, running: 8},
		"two workers apply":          {writers: 2, running: 6},
		"queries keep half":          {writers: 12, running: 4},
		"the workers wait for locks": {writers: 12, idle: 4, running: 8},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				process := &Cores{count: func() int { return cores }, yield: func(bool) {}, idle: func() int { return c.idle }, epoch: time.Now()}
				process.KeepForWrites(c.writers)
				var working sync.WaitGroup
				defer working.Wait()
				for range 2 * cores {
					working.Go(func() {
						w := process.Begin(Rule)
						defer w.End()
						assert.NoError(t, w.Wait(t.Context()))
						time.Sleep(overrun / 2)
					})
				}
				time.Sleep(overrun / 4)
				require.Equal(t, c.running, process.Running())
				process.KeepForWrites(0)
				require.Equal(t, cores, process.Running())
			})
		})
	}
}
