package feed

import (
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/bench/world"
)

const (
	// historyWindow is how much of every series is written before any series goes further, in milliseconds.
	historyWindow = 10 * 60_000
	// historySamples bounds a request of history, which comes to about a megabyte before compression.
	historySamples = 50_000
	// historyRequests are in flight at once: enough to cover a receiver that acknowledges a few times a second.
	historyRequests = 96
	// caughtUp is the backlog, in milliseconds, that is left for Live.
	caughtUp = 2 * world.Interval
)

// Load writes the history from Origin to about now, oldest first, with many samples of a series in each request.
// It calls progress with the time reached after each window.
func (f *Feed) Load(ctx context.Context, progress func(reached int64)) error {
	reached := max(f.cfg.Origin-1, f.cfg.Loaded)
	// A pass takes time, which leaves a new backlog. Stop when that is small, or when the receiver cannot shrink it.
	// The first pass is never skipped: it overtakes whatever an earlier feed wrote beyond its Loaded.
	for previous, small := int64(math.MaxInt64), int64(0); ; small = caughtUp {
		backlog := time.Now().UnixMilli() - reached
		if backlog <= small || backlog >= previous {
			return nil
		}
		previous = backlog
		window := int64(historyWindow)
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
		var runs []world.Run
		for _, source := range s.sources {
			runs = source.Runs(runs, source.After(s.acked.Load()), source.After(t-s.lag))
		}
		for _, request := range packRuns(runs, f.cfg.Past) {
			group.Go(func() error { return f.loadRequest(ctx, s, request) })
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

// piece is some of the series of a run.
type piece struct {
	run       world.Run
	templates []*world.Template
}

// packRuns cuts runs into requests. A series is in only one of them, so they can be sent in any order.
func packRuns(runs []world.Run, past world.Past) [][]piece {
	var requests [][]piece
	capacity := 0
	for _, run := range runs {
		// A series' labels weigh about as much as a dozen samples.
		weight := int(past.Count(run)) + 12
		all := run.Source.Service.Templates
		if run.To <= past.End {
			all = slices.DeleteFunc(slices.Clone(all), func(t *world.Template) bool { return !past.Has(t) })
		}
		for templates := range slices.Chunk(all, max(1, historySamples/4/weight)) {
			if capacity < weight*len(templates) {
				requests, capacity = append(requests, nil), historySamples
			}
			capacity -= weight * len(templates)
			requests[len(requests)-1] = append(requests[len(requests)-1], piece{run, templates})
		}
	}
	return requests
}

func (f *Feed) loadRequest(ctx context.Context, s *sender, pieces []piece) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	body, samples := f.encode(func(e *encoder) {
		e.sendAs(s)
		for _, p := range pieces {
			e.add(p.run, p.templates)
		}
	})
	if samples == 0 {
		return nil
	}
	_, err := f.deliver(ctx, body, samples)
	return err
}
