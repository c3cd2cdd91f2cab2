package summary

import (
	"context"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/kernel"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/yield"
)

// scratch is one goroutine's buffers while it works on one feed.
type scratch struct {
	store *store.Shard
	now   int64
	read  int64 // raw samples
	// of is the summary that the work at hand is for, or nil. A panic is blamed on it.
	of *summary

	// Background work has a worker, which waits for its turns. A read only gives way.
	worker *sched.Worker
	ctx    context.Context
	clock  yield.Clock

	runner  *kernel.Runner // nil until needed
	program *kernel.Program
	builder labels.ScratchBuilder
	group   labels.Labels // in the builder's memory
	samples store.Samples
	bins    partial.Bins

	// These are for one batch.
	batch, numbers, asked, rows []int32
	rest, places, unready       []int32
	ids                         []store.ID
	pulses                      []store.Pulse
	progress                    []progress
	columns                     []*stepValues
	histograms                  []knownHistogram
	one                         partial.Steps
	missing                     []missing
	missingIDs                  []store.ID // parallel to missing
	series                      []store.Series
	labels                      []labels.Labels
	values, evaluated           []float64

	// These are for one read.
	groups, picked, late []int32
	// results maps the part's groups to those of the read's table. Entries with another stamp are void.
	results []result
	stamp   uint64
}

type result struct {
	stamp uint64
	group int32 // or -1 if the filter has selected it, and it has no row yet
}

var scratches = sync.Pool{New: func() any { return &scratch{samples: store.WithoutBuckets()} }}

func newScratch(f *feed) *scratch {
	sc := scratches.Get().(*scratch)
	sc.store, sc.now, sc.read, sc.clock = f.shard.store, f.clock.Load(), 0, yield.Clock{}
	sc.stamp++
	return sc
}

// pacedScratch is newScratch for background work.
func pacedScratch(ctx context.Context, f *feed, w *sched.Worker) *scratch {
	sc := newScratch(f)
	sc.ctx = ctx
	sc.worker = w
	return sc
}

func (sc *scratch) releaseRunner() {
	if sc.runner != nil {
		sc.runner.Release()
	}
	sc.runner = nil
	sc.program = nil
}

func (sc *scratch) release() {
	sc.releaseRunner()
	sc.store = nil
	sc.worker = nil
	sc.ctx = nil
	sc.of = nil
	clear(sc.columns[:cap(sc.columns)])
	sc.histograms = nil
	scratches.Put(sc)
}

// pause lets other work have the core. Background work must hold no lock that a read needs.
func (sc *scratch) pause() {
	if sc.worker == nil {
		sc.clock.Tick()
		return
	}
	_ = sc.worker.Pause(sc.ctx) // It fails only once the keeper closes, which ends the work soon.
}

// whileWanted returns what a slow selection calls between its slices. It ends that once wanted is false or the keeper closes.
func (sc *scratch) whileWanted(wanted func() bool) func() error {
	return func() error {
		if !wanted() || (sc.ctx != nil && sc.ctx.Err() != nil) {
			return errFeedLost
		}
		return nil
	}
}

func (sc *scratch) runnerOf(s *summary) *kernel.Runner {
	if sc.program != s.program {
		sc.releaseRunner()
		sc.runner, sc.program = s.program.Runner(), s.program
		sc.runner.Charge(s.limitRunner())
	}
	return sc.runner
}

// evalEach visits the values of some series, in order, on a part of g outside which they have none. sketches may be nil.
func (sc *scratch) evalEach(s *summary, sketches *kernel.Panes, series []store.Series, g leaf.Grid, visit func(i int, steps *partial.Steps)) error {
	r := sc.runnerOf(s)
	if sketches == nil {
		r.Trim = true
		defer func() { r.Trim = false }()
		return r.EvalEach(sc.store, series, g, func(i int, steps *partial.Steps) {
			sc.read += r.SamplesRead
			visit(i, steps)
		})
	}
	for i := range series {
		steps, err := r.EvalWith(sketches, sc.store, series[i], g)
		if err != nil {
			return err
		}
		sc.read += r.SamplesRead
		visit(i, steps)
	}
	return nil
}

// evalMissing is evalFloats for sc.missing. labelsOf is nil if the summary's name can stand for their labels.
func (sc *scratch) evalMissing(s *summary, sketches *kernel.Panes, g leaf.Grid, labelsOf func(i int) labels.Labels, odd func(i int, steps *partial.Steps)) ([]float64, error) {
	sc.series = sc.series[:0]
	for i, id := range sc.missingIDs {
		lset := s.name
		if labelsOf != nil {
			lset = labelsOf(i)
		}
		sc.series = append(sc.series, id.With(lset))
	}
	return sc.evalFloats(s, sketches, sc.series, g, odd)
}

// evalFloats returns the values of some series on g, one series after another, until the next call. Those that are not plain
// floats go to odd instead.
func (sc *scratch) evalFloats(s *summary, sketches *kernel.Panes, series []store.Series, g leaf.Grid, odd func(i int, steps *partial.Steps)) ([]float64, error) {
	sc.evaluated = resize(sc.evaluated, len(series)*g.N)
	if sketches == nil {
		r := sc.runnerOf(s)
		err := r.EvalInto(sc.store, series, g, sc.evaluated, odd)
		sc.read += r.SamplesRead
		return sc.evaluated, err
	}
	return sc.evaluated, sc.evalEach(s, sketches, series, g, func(i int, steps *partial.Steps) {
		if steps.Plain() {
			copy(sc.evaluated[i*g.N:], steps.V)
		} else {
			odd(i, steps)
		}
	})
}
