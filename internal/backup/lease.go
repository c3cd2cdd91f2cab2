package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"sync"
	"time"

	"harborline.example/tidemark/internal/backup/lease"
	"harborline.example/tidemark/internal/pulse"
)

const leasePoll = 250 * time.Millisecond

var errLeaseTaken = errors.New("another restore or import is running, and this one must be compared with its samples")

// underLease waits for the lease of the job's tenants, and calls do. If an outage lets another load take the lease, it
// ends that call and begins again. Gateways refuse the writes that were on their way.
func (l *loader) underLease(ctx context.Context, do func(context.Context) error) error {
	for {
		err := l.tryUnderLease(ctx, rand.Text(), do)
		if !errors.Is(err, errLeaseTaken) {
			return err
		}
		l.Progress.Waiting.Store(new(errLeaseTaken.Error()))
		if !pulse.Sleep(ctx, leasePoll) {
			return context.Cause(ctx)
		}
	}
}

func (l *loader) tryUnderLease(ctx context.Context, holder string, do func(context.Context) error) error {
	if err := askForLease(ctx, l.call, lease.Take, holder); err != nil {
		return err
	}
	l.holder = holder
	l.hasAbandonedWrite.Store(false)
	defer func() { l.holder = "" }()
	held, end := context.WithCancelCause(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for pulse.Sleep(held, lease.Term/5) {
			if err := askForLease(held, l.call, lease.Renew, holder); err != nil {
				end(err)
			}
		}
	})
	err := do(held)
	if err != nil && held.Err() != nil {
		err = context.Cause(held)
	}
	end(nil)
	renewing.Wait()
	if l.hasAbandonedWrite.Load() { // The lease must run out instead, which it does after that write's tickets.
		return err
	}

	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	_ = askForLease(ctx, l.once, lease.Release, holder) // Otherwise it runs out.
	return err
}

func askForLease(ctx context.Context, by caller, step lease.Step, holder string) error {
	r, err := by(ctx, lease.Path+"/"+string(step)+"?holder="+holder, "text/plain", nil)
	switch {
	case err != nil:
		return err
	case r.status == http.StatusConflict:
		return errLeaseTaken
	}
	return r.err()
}
