package fan

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// A loop's first freeChunks never pause, so that an ordinary query does not.
	freeChunks = 8
	// A caller waits for a core at most maxPauses times before a chunk. So a loop inside another's chunk cannot deadlock.
	pause, maxPauses = time.Millisecond, 4
)

// working counts the goroutines that are in a loop and not pausing. It is global because the cores are.
//
// Go looks at the network only when a core runs out of goroutines, and otherwise every 10 ms. While loops fill every core,
// each message of a small query waits that long, and then for a 10 ms turn of every goroutine ahead of it.
var working atomic.Int64

// allowance leaves a quarter of the cores to the network and to small queries.
func allowance() int64 {
	cores := runtime.GOMAXPROCS(0)
	return int64(cores - cores/4)
}

// claim counts one more goroutine as working, if there is room.
func claim(allowed int64) bool {
	for n := working.Load(); n < allowed; n = working.Load() {
		if working.CompareAndSwap(n, n+1) {
			return true
		}
	}
	return false
}

// resign stops counting a goroutine, if too many are working.
func resign(allowed int64) bool {
	for n := working.Load(); n > allowed; n = working.Load() {
		if working.CompareAndSwap(n, n-1) {
			return true
		}
	}
	return false
}

// giveWay lets a caller that is one too many wait for a core.
func giveWay(allowed int64) {
	if !resign(allowed) {
		return
	}
	for range maxPauses {
		if time.Sleep(pause); claim(allowed) {
			return
		}
	}
	working.Add(1)
}
