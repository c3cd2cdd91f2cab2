package bubble_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

// A timer that is due fires on the thread that reads it. Under plain synctest.Test, this crashes the race detector.
func TestManyGoroutinesMayFireTimersAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		start := time.Now()
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				for range 20000 {
					<-time.After(0)
				}
				time.Sleep(time.Hour)
			})
		}
		group.Wait()
		require.Equal(t, time.Hour, time.Since(start))
	})
}
