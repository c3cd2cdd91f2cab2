package history

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/eval"
)

const whyEdited = "an earlier form of the rule has recorded other series there; to replace that history, delete them first"

// result is one evaluation of a unit, by the hash of each series' labels.
type result map[uint64]sample

type sample struct {
	promql.Sample
	rule int // in the unit
}

func (r result) has(hash uint64) bool {
	_, ok := r[hash]
	return ok
}

// evaluate returns the result at each time of a batch. Of two twins with one series the first wins.
func (f *filler) evaluate(ctx context.Context, b *batch) ([]result, []eval.Recorded, error) {
	return f.evaluateAfter(ctx, b, make([]eval.Recorded, len(f.rules)))
}

// evaluateAfter goes on from each rule's outcome for the previous batch, so that the new outcomes have its stale markers.
func (f *filler) evaluateAfter(ctx context.Context, b *batch, before []eval.Recorded) ([]result, []eval.Recorded, error) {
	results := make([]result, b.N)
	for i := range results {
		results[i] = result{}
	}
	outcomes := make([]eval.Recorded, len(f.rules))
	for i, rule := range f.rules {
		e, task := f.views[rule].prepare(b)
		outcome, err := e.Record(ctx, task, before[i].After)
		if err != nil {
			return nil, nil, err
		}
		for _, series := range outcome.Output.Samples {
			hash := series.Metric.Hash()
			for _, s := range samplesOf(series) {
				if res := results[(s.T-b.First)/b.Step]; !res.has(hash) {
					res[hash] = sample{s, i}
				}
			}
		}
		outcome.Output.Samples = nil
		outcomes[i] = outcome
	}
	return results, outcomes, nil
}

// step is all that is known of one of a unit's own times.
type step struct {
	at       int64
	computed result
	ended    eval.SeriesSet // by the evaluation
	stored   eval.SeriesSet
	shared   map[uint64]bool // the stored series that a rule outside the unit may have written
	withheld map[uint64]bool // the computed series whose samples wait among the beginnings
}

// isOfAnotherForm reports whether the time has series that the rule does not give. Adding those that it gives could double a sum.
func (s step) isOfAnotherForm() bool {
	for hash := range s.stored {
		if !s.computed.has(hash) && !s.shared[hash] {
			return true
		}
	}
	return false
}

// open returns the unit's series that have a sample at the time, once it is filled.
func (s step) open() eval.SeriesSet {
	open := eval.SeriesSet{}
	if s.isOfAnotherForm() {
		maps.Copy(open, s.stored)
		maps.DeleteFunc(open, func(hash uint64, _ labels.Labels) bool { return s.shared[hash] })
		return open
	}
	for hash, sample := range s.computed {
		open[hash] = sample.Metric
	}
	return open
}

// complete adds what the time lacks. A time with only some of its series is completed, since a write may have been interrupted.
func (s step) complete(w *writes, previous step) {
	skipped := s.isOfAnotherForm()
	ended := s.ended
	if skipped || previous.isOfAnotherForm() { // The evaluation does not know what is open.
		ended = previous.open()
	}
	for hash, series := range ended {
		goesOn := !s.stored[hash].IsEmpty() || (!skipped && s.computed.has(hash))
		if !goesOn {
			w.MarkStale(series, s.at)
		}
	}
	for hash, sample := range s.computed {
		if !skipped && s.needs(hash) {
			w.add(hash, sample)
		}
	}
}

// storedSteps returns the time before a batch and then the batch's times, with what is stored at each.
func (f *filler) storedSteps(ctx context.Context, b *batch) ([]step, error) {
	times := Stretch{From: b.At(-1), To: b.Last()}
	shown, err := f.output.samples(ctx, b, times)
	if err != nil {
		return nil, err
	}
	written, err := f.written(ctx, b, times)
	steps := make([]step, b.N+1)
	for i := range steps {
		steps[i] = step{at: b.At(i - 1), ended: eval.SeriesSet{}, stored: eval.SeriesSet{}, shared: map[uint64]bool{}, withheld: map[uint64]bool{}}
	}
	for _, series := range slices.Concat(shown, written) {
		hash, namesakes := series.Metric.Hash(), f.output.namesakeGrids(series.Metric)
		for _, sample := range samplesOf(series) {
			s := steps[(sample.T-b.At(-1))/b.Step]
			if s.at != sample.T {
				continue
			}
			s.stored[hash] = series.Metric
			if namesakes.has(s.at) {
				s.shared[hash] = true
			}
		}
	}
	return steps, err
}

// fill stores what the unit's own times within a stretch lack. It returns the series of the last time.
func (f *filler) fill(ctx context.Context, s Stretch, followsForeign bool) (open eval.SeriesSet, _ error) {
	outcomes := make([]eval.Recorded, len(f.rules))
	if followsForeign {
		inherited, err := f.takeOver(ctx, s.on(f.grid).From)
		if err != nil {
			return nil, err
		}
		outcomes[0].After.Series = inherited
	}
	var last step
	var waiting beginnings
	err := f.sweep(ctx, f.grid, s, func(b *batch) error {
		results, next, err := f.evaluateAfter(ctx, b, outcomes)
		if err != nil {
			return err
		}
		steps, err := f.storedSteps(ctx, b)
		if err != nil {
			return err
		}
		if b.First < f.firstWhole(f.Floor(f.tenant())) {
			return fault.Invalid("the retention has overtaken the rule %q", f.rules[0].Name)
		}
		steps[0].computed = last.computed
		addEvaluations(steps[1:], b, results, next)
		stillWaiting := waiting.clone()
		due := f.followBeginnings(stillWaiting, steps, b.At(b.N) > s.To)
		if err := f.completeBeginnings(ctx, due); err != nil {
			return err
		}
		if err := f.completeAll(ctx, b, steps); err != nil {
			return err
		}
		waiting = stillWaiting
		f.noteFirst(b, steps[1:])
		for _, done := range steps[1:] {
			if len(done.computed) > 0 {
				f.labelled.own.add(Stretch{From: done.at, To: done.at}, b.Step)
			}
		}
		for i := range next {
			f.fills[i].count(b.Span, next[i].Tally)
			next[i].Output = eval.Output{}
		}
		outcomes = next
		last = steps[b.N]
		return nil
	})
	if err == nil && f.writes && last.at == f.grid.Latest(f.wanted.To) {
		f.edge = edgeOf(last, f.Now())
	}
	return last.open(), err
}

func addEvaluations(steps []step, b *batch, results []result, outcomes []eval.Recorded) {
	for i := range steps {
		steps[i].computed = results[i]
	}
	for _, outcome := range outcomes {
		for _, marker := range outcome.Output.Stale {
			steps[(marker.Floats[0].T-b.First)/b.Step].ended[marker.Metric.Hash()] = marker.Metric
		}
	}
}

// completeAll writes what the steps after the first lack. A filler that does not write notes those times instead.
func (f *filler) completeAll(ctx context.Context, b *batch, steps []step) error {
	var w writes
	for i, s := range steps[1:] {
		switch {
		case !s.lacksSeries():
		case s.isOfAnotherForm():
			f.noteAnotherForm(s.at)
		case !f.writes:
			f.noteLacking(s.at, len(s.stored) > 0)
		}
		if f.writes {
			s.complete(&w, steps[i])
		}
	}
	conflicts, err := f.tryWrite(ctx, b.times(), &w)
	if len(conflicts) == 0 {
		return err
	}
	return f.writeDisplaced(ctx, b, steps)
}

// needs reports whether a computed series is to be added now.
func (s step) needs(hash uint64) bool { return s.stored[hash].IsEmpty() && !s.withheld[hash] }

func (s step) lacksSeries() bool {
	for hash := range s.computed {
		if s.needs(hash) {
			return true
		}
	}
	return false
}

func (f *filler) noteAnotherForm(at int64) {
	f.leftOut.add(Stretch{at, at, whyEdited}, f.grid.Interval)
	f.lacking.add(Stretch{From: at, To: at}, f.grid.Interval)
}

// noteLacking takes a live result for complete, although samples that came late may give more series by now.
func (f *filler) noteLacking(at int64, hasOthers bool) {
	wasLive := hasOthers && at+f.group.Offset > f.group.Since
	if !wasLive {
		f.lacking.add(Stretch{From: at, To: at + f.rules[0].KeepFiringFor}, f.grid.Interval)
	}
}

// writes collects the samples and markers of one request.
type writes struct {
	eval.Output
	rules  []int // for each of Samples
	places map[ruleSeries]int
}

type ruleSeries struct {
	rule int
	hash uint64
}

func (w *writes) add(hash uint64, s sample) {
	if w.places == nil {
		w.places = map[ruleSeries]int{}
	}
	place, ok := w.places[ruleSeries{s.rule, hash}]
	if !ok {
		place = len(w.Samples)
		w.places[ruleSeries{s.rule, hash}] = place
		w.Samples = append(w.Samples, promql.Series{Metric: s.Metric})
		w.rules = append(w.rules, s.rule)
	}
	appendSample(&w.Samples[place], s.Sample)
}

// write reports rejected samples as errors of their rules.
func (f *filler) write(ctx context.Context, times Stretch, w *writes) error {
	conflicts, err := f.tryWrite(ctx, times, w)
	f.reject(w, conflicts, eval.ErrConflict)
	return err
}

// tryWrite returns the place in w.Samples of each sample whose time was taken. A marker that meets a sample is not needed.
func (f *filler) tryWrite(ctx context.Context, times Stretch, w *writes) (conflicts []int, _ error) {
	if w.Len() == 0 {
		return nil, nil
	}
	rejected, err := f.store(ctx, slices.Concat(w.Samples, w.Stale))
	if err != nil && fault.KindOf(err) != fault.KindInvalid {
		return nil, err
	}
	for i, s := range w.Samples {
		f.fills[w.rules[i]].Samples += len(s.Floats) + len(s.Histograms)
	}
	var places []int
	for _, i := range rejected {
		if i < len(w.Samples) {
			places = append(places, i)
			f.fills[w.rules[i]].Samples--
		}
	}
	if err == nil || errors.Is(err, eval.ErrConflict) {
		return places, nil
	}
	f.fail(err)
	f.reject(w, places, err)
	f.lacking.add(times, f.grid.Interval)
	return nil, nil
}

func (f *filler) reject(w *writes, places []int, why error) {
	for _, place := range places {
		rule := w.rules[place]
		f.fills[rule].Rejected++
		f.fills[rule].fail(why)
	}
}
