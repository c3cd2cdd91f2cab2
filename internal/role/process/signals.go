package process

import (
	"context"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"
)

// lastStepTimeout is how long a second signal waits for the step that BeforeKill was given. The disk may hang.
const lastStepTimeout = time.Second

type lastStepKey struct{}

// UntilSignal returns a context that the first SIGINT or SIGTERM ends. A second one kills the process.
func UntilSignal() (_ context.Context, release func()) {
	var lastStep atomic.Pointer[func()]
	ctx, cancel := context.WithCancel(context.WithValue(context.Background(), lastStepKey{}, &lastStep))
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		<-signals
		cancel()
		second, ok := (<-signals).(syscall.Signal)
		if !ok {
			return // released
		}
		signal.Stop(signals)
		kill := func() { _ = syscall.Kill(os.Getpid(), second) } // A process may always signal itself.
		time.AfterFunc(lastStepTimeout, kill)
		if step := lastStep.Load(); step != nil {
			(*step)()
		}
		kill()
	}()
	return ctx, func() {
		signal.Stop(signals)
		close(signals)
	}
}

// BeforeKill sets one quick step that a second signal runs first, if ctx derives from UntilSignal's.
func BeforeKill(ctx context.Context, step func()) {
	if lastStep, ok := ctx.Value(lastStepKey{}).(*atomic.Pointer[func()]); ok {
		lastStep.Store(&step)
	}
}
