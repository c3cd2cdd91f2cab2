package feed

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/bench/world"
)

const (
	// historyRequests are in flight at once: enough to cover a receiver that acknowledges a few times a second.
	historyRequests = 288
	// caughtUp is the backlog, in milliseconds, that is left for Live.
	caughtUp = 2 * world.Interval
	// A pass sends the labels of every series, so a large fleet's never take under 20 s, and shrink ever more slowly.
	// Live takes over a backlog of up to nearlyCaughtUp once a pass has failed to halve it.
	nearlyCaughtUp = 90_000
)

// Load writes the history from Origin to about now, oldest first, with many samples of a series in each request.
// It calls progress with the time reached after each window.
func (f *Feed) Load(ctx context.Context, progress func(reached int64)) error {
	reached := max(f.cfg.Origin-1, f.cfg.Loaded)
	// A pass takes time, which leaves a new backlog. Stop when that is small, or when the receiver cannot shrink it.
	// The first pass is never skipped: it overtakes whatever an earlier feed wrote beyond its Loaded.
	for previous, small := int64(math.MaxInt64), int64(0); ; small = caughtUp {
		backlog := time.Now().UnixMilli() - reached
		if backlog <= small || backlog >= previous || (backlog <= nearlyCaughtUp && 2*backlog > previous) {
			return nil
		}
		previous = backlog
		window := f.window
		if left := f.cfg.Past.End*world.Interval - reached; left > 0 {
			window = max(window, min(left, window*f.cfg.Past.Stride))
		}
		reached += min(backlog, window)
		if err := f.LoadUntil(ctx, reached); err != nil {
			return err
		}
		progress(reached)
	}
}

// LoadUntil writes all that is due by t. After an error, the feed must not be used to write again.
func (f *Feed) LoadUntil(ctx context.Context, t int64) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(historyRequests)
	for _, s := range f.queues {
		if t-s.lag <= s.sent.Load() {
			continue
		}
		s.sent.Store(t - s.lag)
		for build := range s.History(s.acked.Load(), t-s.lag) {
			group.Go(func() error { return f.loadRequest(ctx, build) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, s := range f.queues {
		s.acked.Store(s.sent.Load())
	}
	return nil
}

func (f *Feed) loadRequest(ctx context.Context, build func() ([]byte, int)) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	body, samples := build()
	if samples == 0 {
		return nil
	}
	_, err := f.deliver(ctx, body, samples)
	return err
}
