package feed

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/bench/client"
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
	for catchingUp := false; ; {
		after := s.acked.Load()
		through, full := s.Next(after)
		due := time.UnixMilli(full + s.lag + s.skew)
		catchingUp = catchingUp && time.Now().After(due)
		if !client.SleepUntil(ctx, due) {
			return ctx.Err()
		}
		if stall := f.stall.Load(); stall != nil && s.stalls && due.After(stall[0]) && due.Before(stall[1]) {
			catchingUp = true
			client.SleepUntil(ctx, stall[1])
		}
		if f.isDown(s, due) {
			s.down.Store(true)
			return nil
		}
		body, samples := s.Request(after, through)
		if samples == 0 {
			s.sent.Store(through)
			s.acked.Store(through)
			continue
		}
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
			f.cfg.OnAck(Ack{Due: due, Wait: time.Since(due), Took: time.Since(sent), Samples: samples, Failure: failure, CatchingUp: catchingUp})
		}
	}
}

// ScheduleStall keeps a third of an estate's agents from sending between two times. Then they catch up as fast as they can.
func (f *Feed) ScheduleStall(from, to time.Time) { f.stall.Store(&[2]time.Time{from, to}) }

// Overdue returns how many live requests were due before t and have not been acknowledged.
func (f *Feed) Overdue(t int64) int {
	n := 0
	for _, s := range f.queues {
		if s.down.Load() {
			continue
		}
		for through, full := s.Next(s.acked.Load()); full+s.lag+s.skew < t; through, full = s.Next(through) {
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
