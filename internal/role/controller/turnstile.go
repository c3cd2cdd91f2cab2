package controller

import (
	"context"
	"runtime"
)

// The widths of the turnstiles: each batch is about 10 ms of work.
const handshakesAtOnce, repliesAtOnce = 8, 64

// A turnstile keeps a crowd of goroutines from delaying Raft. Go runs goroutines in order of arrival, so a thousand members that
// call at once would stand before each step of a Raft heartbeat. A turnstile lets them on one batch at a time, and each batch
// first yields to every goroutine that is ready.
//
// A goroutine that computes keeps the core for up to 20 ms at each such yield. A batch must be large enough that the largest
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
