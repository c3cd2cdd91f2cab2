package suite

import (
	"sync"
	"testing"
	"time"
)

// WatchStalls returns a function that gives the longest time for which this process has stood still since the call.
// It is for a claim that holds only on a machine that runs, such as that a lease does not lapse.
func WatchStalls(t testing.TB) (longest func() time.Duration) {
	var (
		mu   sync.Mutex
		most time.Duration
		last = time.Now()
	)
	longest = func() time.Duration {
		mu.Lock()
		defer mu.Unlock()
		now := time.Now()
		most = max(most, now.Sub(last))
		last = now
		return most
	}
	go func() {
		for ctx := t.Context(); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			longest()
		}
	}()
	return longest
}
