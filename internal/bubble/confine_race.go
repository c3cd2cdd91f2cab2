//go:build race

package bubble

import (
	"runtime"
	"sync"
)

var confined struct {
	sync.Mutex
	bubbles int
	procs   int // GOMAXPROCS before the first of them
}

// confine keeps the process on one thread until every bubble has been released. Go 1.26 gives all of a bubble's timers one
// context of the race detector, which crashes if two threads fire timers at once (go.dev/issue/78156). The detector goes by
// what orders two accesses, so it finds races on one thread too.
func confine() (release func()) {
	confined.Lock()
	defer confined.Unlock()
	if confined.bubbles++; confined.bubbles == 1 {
		confined.procs = runtime.GOMAXPROCS(1)
	}
	return func() {
		confined.Lock()
		defer confined.Unlock()
		if confined.bubbles--; confined.bubbles == 0 {
			runtime.GOMAXPROCS(confined.procs)
		}
	}
}
