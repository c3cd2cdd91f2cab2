package route

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

// As when many slow bodies of new series end together: all must grow, and a queue stands behind them.
func TestMoreRequestsMayGrowThanCanStepAside(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const memory = 8 << 20
		w := New(Config{Source: oneShard{}, Memory: memory})
		defer w.Close()
		var all sync.WaitGroup
		for range 100 {
			all.Go(func() {
				r, err := w.Begin(t.Context(), memory/10)
				if !assert.NoError(t, err) {
					return
				}
				defer r.Release()
				for _, size := range []int64{memory / 9, memory / 6} {
					time.Sleep(10 * time.Millisecond)
					assert.NoError(t, r.Reserve(size))
				}
			})
		}
		all.Wait()
		require.True(t, w.memory.TryAcquire(memory))
		require.True(t, w.overdraft.TryAcquire(w.overdraftLimit()))
	})
}
