package history

import (
	"context"
	"maps"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

const whyForeign = "something else has evaluated it there; to replace that history, delete its series first, " +
	"or if they are those of a rule with other labels, load that rule too"

// fillGaps fills a stretch, but for the parts that something else may have evaluated.
//
// A gap between foreign samples may only mean that the result was empty. So the rule is evaluated at the foreign times, inwards
// from each end. The first result that is not empty shows that nothing evaluated it there. Only what lies between those two is filled.
func (f *filler) fillGaps(ctx context.Context, within Stretch) error {
	s, err := f.survey(ctx, within)
	if err != nil {
		return err
	}
	f.labelled.own = s.own
	for _, own := range s.own {
		f.beforeOwn.add(Stretch{From: own.From - f.lag(), To: own.To}, 0)
	}
	pace := s.pace(f.grid.Interval)
	var filled stretches
	for _, gap := range s.foreign.outside(Stretch{From: earliest, To: latest}) {
		free, err := f.unevaluated(ctx, gap, within, pace)
		if err != nil {
			return err
		}
		if free.within(within).isEmpty() {
			continue
		}
		filled = append(filled, free)
		for _, part := range f.blocked.outside(free.within(within)) {
			open, err := f.fill(ctx, part, part.From == free.From)
			switch next := f.grid.After(part.To); {
			case err != nil:
			case part.To == free.To:
				err = f.handOver(ctx, open, next, gap.To+1, pace)
			case f.blocked.has(next) && free.has(next): // Otherwise the last values would show within what is left out.
				err = f.handOver(ctx, open, next, latest, pace)
			}
			if err != nil {
				return err
			}
		}
	}
	for _, part := range filled.outside(within) {
		part.Why = whyForeign
		f.leftOut.add(part, 0)
		for _, whole := range f.blocked.outside(part) {
			if err := f.checkForeign(ctx, whole, pace); err != nil {
				return err
			}
		}
	}
	return nil
}

// unevaluated returns the part of a gap between foreign samples that has had no evaluation. It looks only near the stretch within.
func (f *filler) unevaluated(ctx context.Context, gap, within Stretch, pace int64) (Stretch, error) {
	free, none := gap, Stretch{From: latest, To: earliest}
	probed := gap.within(Stretch{From: within.From - pace, To: within.To + pace})
	if gap.From != earliest {
		last := gap.From - 1
		at, found, err := f.probe(ctx, schedule.Grid{Interval: pace, Phase: last}, probed, false)
		if found == nil {
			return none, err
		}
		ended, err := f.endOfOthers(ctx, last, found)
		if err != nil {
			return none, err
		}
		free.From = max(at-pace, last+pace/2, ended) + 1
	}
	if gap.To != latest {
		next := gap.To + 1
		at, found, err := f.probe(ctx, schedule.Grid{Interval: pace, Phase: next}, probed, true)
		if found == nil {
			return none, err
		}
		free.To = min(at+pace-1, next-pace/2)
	}
	return free, nil
}

// probe returns the first result on a grid that is not empty, or the last one. It is nil if there is none.
func (f *filler) probe(ctx context.Context, grid schedule.Grid, rest Stretch, backward bool) (at int64, found result, _ error) {
	for length := grid.Interval; found == nil && !rest.isEmpty(); length *= 4 {
		part := rest
		if backward {
			part.From = max(rest.From, rest.To-length+1)
			rest.To = part.From - 1
		} else {
			part.To = min(rest.To, rest.From+length-1)
			rest.From = part.To + 1
		}
		err := f.sweep(ctx, grid, part, func(b *batch) error {
			results, _, err := f.evaluate(ctx, b)
			for i, res := range results {
				if len(res) > 0 && (backward || found == nil) {
					at = b.At(i)
					found = res
				}
			}
			return err
		})
		if err != nil {
			return 0, nil, err
		}
	}
	return at, found, nil
}

// endOfOthers returns the last time at which foreign series still show that a result does not carry on. A Prometheus that stops
// leaves no stale markers, so until then a sum would count both its series and ours.
func (f *filler) endOfOthers(ctx context.Context, lastForeign int64, ours result) (end int64, _ error) {
	var others eval.SeriesSet
	err := f.once(ctx, lastForeign, func(b *batch) error {
		shown, err := f.output.shown(ctx, b)
		others = setOf(shown)
		return err
	})
	maps.DeleteFunc(others, func(hash uint64, _ labels.Labels) bool { return ours.has(hash) })
	end = lastForeign
	if err != nil || len(others) == 0 {
		return end, err
	}
	err = f.sweep(ctx, f.grid, Stretch{From: lastForeign, To: lastForeign + ruleset.Lookback}, func(b *batch) error {
		shown, err := f.output.shown(ctx, b)
		for _, s := range shown {
			if samples := samplesOf(s); !others[s.Metric.Hash()].IsEmpty() {
				end = max(end, samples[len(samples)-1].T)
			}
		}
		return err
	})
	return end, err
}

// takeOver returns the series that foreign history has left open at the unit's first time after it.
func (f *filler) takeOver(ctx context.Context, first int64) (open eval.SeriesSet, _ error) {
	err := f.once(ctx, first-1, func(b *batch) error {
		shown, err := f.output.shown(ctx, b)
		open = setOf(shown)
		return err
	})
	maps.DeleteFunc(open, func(_ uint64, series labels.Labels) bool { return len(f.output.namesakeGrids(series)) > 0 })
	return open, err
}

// handOver ends the open series that the foreign history from firstForeign on does not carry on. next is their next own time.
func (f *filler) handOver(ctx context.Context, open eval.SeriesSet, next, firstForeign, pace int64) error {
	if len(open) == 0 || !f.writes {
		return nil
	}
	return f.once(ctx, next, func(b *batch) error {
		end := next
		var carried eval.SeriesSet
		if firstForeign-next < pace {
			stored, err := f.output.samples(ctx, b, Stretch{From: firstForeign, To: firstForeign + pace})
			if err != nil {
				return err
			}
			end = firstForeign
			carried = setOf(stored)
		}
		var w writes
		for hash, series := range open {
			if carried[hash].IsEmpty() {
				w.MarkStale(series, end)
			}
		}
		return f.write(ctx, b.times(), &w)
	})
}
