package controller

import (
	"context"
	"runtime"
)

// The widths of the turnstiles: each batch is about 10 ms of work.
const handshakesAtOnce, repliesAtOnce = 8, 64

// turnstile lets goroutines go on a batch at a time, each after all that are ready have had their turn on the core. Go runs goroutines
// in order of arrival, so a thousand members that call at once would stand before each step of a Raft heartbeat.
//
// One that computes keeps the core for up to 20 ms whenever it is its turn. A batch must be large enough that the largest
// fleet still gets a reply each second then.
type turnstile chan struct{}

func (t turnstile) pass(ctx context.Context) {
	select {
	case t <- struct{}{}:
		runtime.Gosched()
		<-t
	case <-ctx.Done():
	}
}
