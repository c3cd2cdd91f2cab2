package store

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

func TestAnEntryWaitsForNoMoreSelectionsThanThereAreCores(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		sh, _ := seedShard(t)
		cores := runtime.GOMAXPROCS(0)
		var (
			readers sync.WaitGroup
			begun   atomic.Int64
		)
		done := make(chan struct{})
		for range 10 * cores {
			readers.Go(func() {
				_, _, err := sh.selectMemory(math.MinInt64, math.MaxInt64, func(int64) {
					begun.Add(1)
					<-done
				})
				assert.NoError(t, err)
			})
		}
		synctest.Wait()
		underLock := begun.Load()
		close(done)
		readers.Wait()
		require.EqualValues(t, cores, underLock)
		require.EqualValues(t, 10*cores, begun.Load())
	})
}
