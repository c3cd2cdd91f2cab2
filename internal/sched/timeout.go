package sched

import (
	"context"
	"math"
	"sync/atomic"
	"time"
)

type timeoutKey struct{}

type maxTimeout struct {
	timer  *time.Timer
	at     time.Time
	lifted atomic.Bool
}

// WithMaxTimeout returns a context that is cancelled after MaxTimeout, with the cause context.DeadlineExceeded. That is lifted once a
// query that has lost its summary is admitted under it: the exact path may be far slower, and only its client knows how long it can wait.
func WithMaxTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(MaxTimeout, func() { cancel(context.DeadlineExceeded) })
	return context.WithValue(ctx, timeoutKey{}, &maxTimeout{timer: timer, at: time.Now().Add(MaxTimeout)}), func() {
		timer.Stop()
		cancel(nil)
	}
}

func liftTimeout(ctx context.Context) {
	if m, ok := ctx.Value(timeoutKey{}).(*maxTimeout); ok {
		m.timer.Stop()
		m.lifted.Store(true)
	}
}

// TimeLeft returns how long a read has until its deadline or that of WithMaxTimeout, whichever comes first.
func TimeLeft(ctx context.Context) time.Duration {
	left := time.Duration(math.MaxInt64)
	if deadline, ok := ctx.Deadline(); ok {
		left = time.Until(deadline)
	}
	if m, ok := ctx.Value(timeoutKey{}).(*maxTimeout); ok && !m.lifted.Load() {
		left = min(left, time.Until(m.at))
	}
	return left
}
