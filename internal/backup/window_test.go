package backup

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

// The cluster has some cores, each of which takes a write in turn. Writes differ in cost, and the way there and back is as long as the mean.
func TestAWindowKeepsAnyClusterBusyAndItsQueueShort(t *testing.T) {
	for _, cores := range []int{1, 4, 32} {
		bubble.Test(t, func(t *testing.T) {
			var (
				w            window
				lanes        sync.WaitGroup
				writes, wait atomic.Int64
			)
			const work, warmUp, measured = 20 * time.Millisecond, 10 * time.Second, 20 * time.Second
			busy, began := make(chan struct{}, cores), time.Now()
			for lane := range importLanes {
				lanes.Go(func() {
					for time.Since(began) < warmUp+measured && assert.NoError(t, w.enter(t.Context())) {
						sent := time.Now()
						busy <- struct{}{}
						if since := time.Since(began); warmUp <= since && since < warmUp+measured {
							writes.Add(1)
							wait.Add(int64(time.Since(sent)))
						}
						time.Sleep(work * time.Duration(1+lane%7) / 4)
						<-busy
						time.Sleep(work)
						w.leave(sent, true)
					}
				})
			}
			lanes.Wait()
			require.Greater(t, writes.Load(), int64(cores)*int64(measured/work)*85/100, "%d cores", cores)
			require.Less(t, time.Duration(wait.Load()/writes.Load()), 5*work, "%d cores", cores)
		})
	}
}
