package feed

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/world"
)

// Prometheus' defaults for a remote-write queue.
const (
	requestSamples = 2000
	sendDeadline   = 5000 // milliseconds
)

// Live sends scrapes as they fall due until ctx ends, and then returns nil. It returns an error if the receiver
// rejects samples for good, since the store then no longer holds the world.
func (f *Feed) Live(ctx context.Context) error {
	group, sending := errgroup.WithContext(ctx)
	for _, s := range f.queues {
		group.Go(func() error { return f.runSender(sending, s) })
	}
	err := group.Wait()
	if ctx.Err() == nil {
		return err
	}
	return nil
}

func (f *Feed) runSender(ctx context.Context, s *sender) error {
	for {
		runs, through, full := s.nextRequest(s.acked.Load())
		due := time.UnixMilli(full + s.lag + s.skew)
		if !client.SleepUntil(ctx, due) {
			return ctx.Err()
		}
		if f.isDown(s, due) {
			s.down.Store(true)
			return nil
		}
		body, samples := f.encode(func(e *encoder) {
			e.sendAs(s)
			for _, run := range runs {
				e.add(run, run.Source.Service.Templates)
			}
		})
		if !s.take(ctx) {
			return ctx.Err()
		}
		if s.released.After(due) {
			due = s.released // the benchmark's own delay is not the receiver's
		}
		s.sent.Store(through)
		sent := time.Now()
		failure, err := f.deliver(ctx, body, samples)
		if err == nil {
			s.acked.Store(through)
		}
		<-s.turn
		if err != nil {
			return err
		}
		if f.cfg.OnAck != nil {
			f.cfg.OnAck(Ack{Due: due, Wait: time.Since(due), Took: time.Since(sent), Samples: samples, Failure: failure})
		}
	}
}

// nextRequest returns the whole scrapes that follow a time and fit in a request, the time of the last one, and the time
// at which the request is complete.
func (s *sender) nextRequest(after int64) (runs []world.Run, through, full int64) {
	through = after
	deadline := int64(math.MaxInt64)
	for samples := 0; ; {
		t := int64(math.MaxInt64)
		for _, source := range s.sources {
			t = min(t, source.Time(source.After(through)))
		}
		deadline = min(deadline, t+sendDeadline)
		if t > deadline {
			return runs, through, deadline
		}
		// Scrapes of the same millisecond travel together, so that a time says what has been sent.
		longer := runs
		for _, source := range s.sources {
			longer = source.Runs(longer, source.After(through), source.After(t))
		}
		for _, run := range longer[len(runs):] {
			samples += len(run.Source.Service.Templates)
		}
		if samples > requestSamples && len(runs) > 0 {
			return runs, through, t
		}
		runs, through = longer, t
	}
}

// Overdue returns how many live requests were due before t and have not been acknowledged.
func (f *Feed) Overdue(t int64) int {
	n := 0
	for _, s := range f.queues {
		if s.down.Load() {
			continue
		}
		for _, through, full := s.nextRequest(s.acked.Load()); full+s.lag+s.skew < t; _, through, full = s.nextRequest(through) {
			n++
		}
	}
	return n
}

func (s *sender) take(ctx context.Context) bool {
	select {
	case s.turn <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}
