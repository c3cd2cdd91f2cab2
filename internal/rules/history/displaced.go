package history

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
)

// displacement is how long after its time a result is stored if a stale marker has that time, as when an earlier evaluation
// lacked its inputs, and no repair covers it. Backfills and backtests read a displaced result at its own time.
const displacement = 1

// putBack returns a series in which each displaced result has taken its marker's place, and the times of those.
func putBack(s promql.Series, own grids) (_ promql.Series, times []int64) {
	var samples []promql.Sample
	for _, sample := range samplesOf(s) {
		at, n := sample.T-displacement, len(samples)
		isTaken := n > 0 && samples[n-1].T == at
		if !own.has(at) || isMarker(sample) || (isTaken && !isMarker(samples[n-1])) {
			samples = append(samples, sample)
			continue
		}
		if isTaken {
			n--
		}
		sample.T = at
		samples = append(samples[:n], sample)
		times = append(times, at)
	}
	if len(times) == 0 {
		return s, nil
	}
	restored := promql.Series{Metric: s.Metric}
	for _, sample := range samples {
		appendSample(&restored, sample)
	}
	return restored, times
}

func isMarker(s promql.Sample) bool {
	return value.IsStaleNaN(s.F) || (s.H != nil && value.IsStaleNaN(s.H.Sum))
}

// writeDisplaced stores the results that a batch still lacks after a write has met conflicts.
func (f *filler) writeDisplaced(ctx context.Context, b *batch, steps []step) error {
	now, err := f.storedSteps(ctx, b)
	if err != nil {
		return err
	}
	var w writes
	for i, s := range steps[1:] {
		if s.isOfAnotherForm() {
			continue
		}
		for hash, sample := range s.computed {
			if s.needs(hash) && now[i+1].stored[hash].IsEmpty() && !f.leavesToRepair(s.at) {
				f.noteDisplaced(s.at)
				sample.T += displacement
				w.add(hash, sample)
			}
		}
	}
	return f.write(ctx, b.times(), &w)
}

// writeOrDisplace stores some samples, which are in order. Those whose times are taken are displaced.
func (f *filler) writeOrDisplace(ctx context.Context, samples []sample) error {
	times := Stretch{From: samples[0].T, To: samples[len(samples)-1].T}
	var first, second writes
	for i, s := range samples {
		first.add(uint64(i), s) // Each has a place of its own.
	}
	conflicts, err := f.tryWrite(ctx, times, &first)
	if err != nil {
		return err
	}
	for _, i := range conflicts {
		s := samples[i]
		if f.leavesToRepair(s.T) {
			continue
		}
		f.noteDisplaced(s.T)
		s.T += displacement
		second.add(uint64(i), s)
	}
	return f.write(ctx, times, &second)
}

func (u *unit) noteDisplaced(at int64) {
	if !u.displaced.has(at) {
		u.displaced.add(Stretch{From: at, To: at}, u.grid.Interval)
	}
}

// displacedIn returns the inputs that have displaced results where a batch reads them.
func (u *unit) displacedIn(b *batch) (inputs []*unit) {
	for _, rd := range u.reads {
		window := Stretch{From: rd.Start, To: rd.End}
		if !rd.Pinned {
			window = Stretch{From: b.First + rd.Start, To: b.Last() + rd.End}
		}
		for _, source := range rd.sources {
			if slices.ContainsFunc(source.displaced, func(s Stretch) bool { return !s.within(window).isEmpty() }) {
				inputs = append(inputs, source)
			}
		}
	}
	return inputs
}
