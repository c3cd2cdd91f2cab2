package controller

import (
	"runtime"
	"sync"
)

// turnstile lets goroutines go on one at a time, each after all that are ready have had their turn on the core. Go runs goroutines
// in order of arrival, so a thousand members that call at once would stand before each step of a Raft heartbeat.
type turnstile struct{ mu sync.Mutex }

func (t *turnstile) pass() {
	t.mu.Lock()
	defer t.mu.Unlock()
	runtime.Gosched()
}
