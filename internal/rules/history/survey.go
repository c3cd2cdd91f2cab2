package history

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

// survey finds a unit's foreign samples: those at other times than its own. A Prometheus has recorded them, or a group with
// another name or interval.
type survey struct {
	foreign  stretches
	own      stretches // where it has samples at its own times
	shortest int64     // the least time between two samples of a series
	recent   map[uint64]lastSample
}

// lastSample is a series' latest sample so far.
type lastSample struct {
	at      int64
	foreign bool
	regular bool // The series has had two foreign samples one interval apart.
}

// pace returns the interval of the foreign evaluations, if that seems longer than the unit's.
func (s *survey) pace(interval int64) int64 {
	if s.shortest <= ruleset.Lookback {
		return max(s.shortest, interval)
	}
	return interval
}

// survey also fills the evaluations that single foreign series have missed.
func (f *filler) survey(ctx context.Context, within Stretch) (*survey, error) {
	s := &survey{shortest: latest, recent: map[uint64]lastSample{}}
	margin := 2 * max(ruleset.Lookback, f.grid.Interval)
	surveyed := int64(earliest)
	missed := map[int64][]uint64{} // series by time
	return s, f.sweep(ctx, f.grid, Stretch{From: within.From - margin, To: within.To + margin}, func(b *batch) error {
		if b.Last() > surveyed {
			if err := f.surveyPart(ctx, b, s, Stretch{From: max(b.At(-1), surveyed) + 1, To: b.Last()}, missed); err != nil {
				return err
			}
			surveyed = b.Last()
			maps.DeleteFunc(s.recent, func(_ uint64, last lastSample) bool { return surveyed-last.at > ruleset.Lookback })
		}
		for at, series := range missed {
			isWhole := within.has(at) && !f.isNearBlocked(at)
			if f.writes && isWhole && s.foreign.has(at) {
				if err := f.fillMissed(ctx, at, series); err != nil {
					return err
				}
			}
			delete(missed, at)
		}
		return nil
	})
}

func (f *filler) surveyPart(ctx context.Context, b *batch, s *survey, part Stretch, missed map[int64][]uint64) error {
	stored, err := f.output.samples(ctx, b, part)
	if err != nil || len(stored) == 0 {
		return err
	}
	if err := f.notePaired(ctx, b); err != nil {
		return err
	}
	s.add(f.output, stored, missed)
	return nil
}

func (f *filler) isNearBlocked(at int64) bool {
	return f.blocked.has(f.grid.Latest(at)) || f.blocked.has(f.grid.After(at))
}

// add takes the next stored samples, and notes in missed where a regular series lacks one.
func (s *survey) add(o output, stored promql.Matrix, missed map[int64][]uint64) {
	interval := o.unit.grid.Interval
	var times []int64
	own := map[int64]bool{}
	for _, series := range stored {
		hash := series.Metric.Hash()
		loaded := append(o.namesakeGrids(series.Metric), o.unit.grid)
		last := s.recent[hash]
		for _, sample := range samplesOf(series) {
			next := lastSample{at: sample.T, foreign: !loaded.has(sample.T)}
			if next.foreign {
				times = append(times, sample.T)
			} else {
				own[sample.T] = true
			}
			if gap := next.at - last.at; next.foreign && last.foreign && gap <= ruleset.Lookback {
				s.shortest = min(s.shortest, gap)
				next.regular = last.regular || max(gap-interval, interval-gap) <= interval/10
				for at := last.at + interval; last.regular && at < next.at-interval/2; at += interval {
					missed[at] = append(missed[at], hash)
				}
			}
			last = next
		}
		s.recent[hash] = last
	}
	for _, at := range slices.Sorted(maps.Keys(own)) {
		s.own.add(Stretch{From: at, To: at}, maxLag+interval)
	}
	slices.Sort(times)
	for _, at := range times {
		s.foreign.add(Stretch{From: at, To: at}, s.pace(interval)*3/2)
	}
}

// fillMissed evaluates a foreign time for some series that have no sample there. One with a stale marker was evaluated, and is left.
func (f *filler) fillMissed(ctx context.Context, at int64, series []uint64) error {
	b := f.newBatch(schedule.Span{First: at, Step: f.grid.Interval, N: 1})
	shown, err := f.output.shown(ctx, b)
	if err != nil {
		return err
	}
	open := setOf(shown)
	if !slices.ContainsFunc(series, func(hash uint64) bool { return !open[hash].IsEmpty() }) {
		return nil
	}
	results, _, err := f.evaluate(ctx, b)
	if err != nil {
		return err
	}
	written, err := f.written(ctx, b, b.times())
	if err != nil {
		return err
	}
	for hash := range setOf(written) {
		delete(open, hash)
	}
	var w writes
	for _, hash := range series {
		if sample, ok := results[0][hash]; ok && !open[hash].IsEmpty() {
			w.add(hash, sample)
		}
	}
	return f.write(ctx, b.times(), &w)
}

func setOf(m promql.Matrix) eval.SeriesSet {
	set := make(eval.SeriesSet, len(m))
	for _, s := range m {
		set[s.Metric.Hash()] = s.Metric
	}
	return set
}
