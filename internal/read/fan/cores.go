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
func claim() bool {
	for n := working.Load(); n < allowance(); n = working.Load() {
		if working.CompareAndSwap(n, n+1) {
			return true
		}
	}
	return false
}

// resign stops counting a goroutine, if too many are working.
func resign() bool {
	for n := working.Load(); n > allowance(); n = working.Load() {
		if working.CompareAndSwap(n, n-1) {
			return true
		}
	}
	return false
}

// giveWay lets a caller that is one too many wait for a core.
func giveWay() {
	if !resign() {
		return
	}
	for range maxPauses {
		if time.Sleep(pause); claim() {
			return
		}
	}
	working.Add(1)
}

// Serial is long work that one goroutine does in chunks of its own, and that takes its turn with the loops. The zero value
// is at rest. A nil Serial does nothing.
type Serial struct {
	chunks int
	busy   bool
}

// Work begins a chunk, perhaps after a pause. The caller must call Rest before it blocks, and when it is done.
func (s *Serial) Work() {
	if s == nil {
		return
	}
	if !s.busy {
		s.busy = true
		working.Add(1)
	}
	if s.chunks++; s.chunks > freeChunks {
		giveWay()
	}
}

// Rest gives back the core, if s has one.
func (s *Serial) Rest() {
	if s != nil && s.busy {
		s.busy = false
		working.Add(-1)
	}
}
