package history

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rules/ruleset"
)

var errOpen = errors.New("its next live evaluation has not come, so its last series may lack their stale markers; run the backfill again later")

// edge is the last time that a unit has filled, which live evaluation goes on from.
type edge struct {
	at       int64
	hasOpen  bool // some series have a sample there
	hasAdded bool // this run has stored some of those
	filledAt time.Time
}

func edgeOf(last step, now time.Time) edge {
	filled := !last.isOfAnotherForm()
	lacked := last.lacksSeries() || len(last.withheld) > 0
	return edge{at: last.at, hasOpen: filled && len(last.computed) > 0, hasAdded: filled && lacked, filledAt: now}
}

// nextLive returns when the evaluation after the edge is due.
func (f *filler) nextLive() time.Time {
	return time.UnixMilli(f.grid.After(f.edge.at) + f.group.Offset)
}

// needsMarkers reports whether the edge has series that live evaluation does not know of, and so would not end. A rule's first
// evaluation reads those of its previous time, unless it has a twin.
func (f *filler) needsMarkers(before Progress) bool {
	const clockSlack = 2 * time.Second
	if f.grid.Interval >= ruleset.Lookback || !f.edge.hasOpen {
		return false
	}
	if before.Started {
		return f.edge.hasAdded
	}
	return f.rules[0].HasTwin || f.displaced.has(f.edge.at) || f.nextLive().Sub(f.edge.filledAt) < clockSlack
}

// joinLive waits for the next live evaluation of the units that need it, and ends the series which that has not carried on.
func (p *Past) joinLive(ctx context.Context, fillers []*filler, before func(*ruleset.Rule) Progress, live Live) error {
	waiting := slices.DeleteFunc(slices.Clone(fillers), func(f *filler) bool { return !f.needsMarkers(before(f.rules[0])) })
	for len(waiting) > 0 {
		progress, liveErr := live(ctx)
		var still []*filler
		for _, f := range waiting {
			isBehind := func(r *ruleset.Rule) bool { return progress(r).Done < f.nextLive().UnixMilli() }
			switch {
			case liveErr == nil && !slices.ContainsFunc(f.rules, isBehind):
				if err := f.closeEdge(ctx); err != nil {
					return err
				}
			case p.Now().Sub(f.nextLive()) > retryFor:
				f.fail(errOpen)
			default:
				still = append(still, f)
			}
		}
		waiting = still
		if len(waiting) > 0 && !pulse.Sleep(ctx, retryPause) {
			return ctx.Err()
		}
	}
	return nil
}

func (f *filler) closeEdge(ctx context.Context) error {
	next := f.grid.After(f.edge.at)
	return f.sweep(ctx, f.grid, Stretch{From: next, To: next}, func(b *batch) error {
		steps, err := f.storedSteps(ctx, b)
		if err != nil {
			return err
		}
		var w writes
		for hash, series := range steps[0].stored {
			if steps[1].stored[hash].IsEmpty() {
				w.MarkStale(series, next)
			}
		}
		return f.write(ctx, b.times(), &w)
	})
}
