package sched

import (
	"context"
	"time"
)

type timeoutKey struct{}

// WithMaxTimeout returns a context that is cancelled after MaxTimeout, with the cause context.DeadlineExceeded. That is lifted once a
// query that has lost its summary is admitted under it: the exact path may be far slower, and only its client knows how long it can wait.
func WithMaxTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(MaxTimeout, func() { cancel(context.DeadlineExceeded) })
	return context.WithValue(ctx, timeoutKey{}, timer), func() {
		timer.Stop()
		cancel(nil)
	}
}

func liftTimeout(ctx context.Context) {
	if timer, ok := ctx.Value(timeoutKey{}).(*time.Timer); ok {
		timer.Stop()
	}
}
