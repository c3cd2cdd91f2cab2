package kernel

import (
	"context"
	"errors"
	"sync"

	"github.com/prometheus/common/model"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

// Runner evaluates one Program, series after series, in buffers that it reuses.
type Runner struct {
	// SamplesRead is how many samples the last Eval decoded. A window that block headers settle counts as one.
	SamplesRead int64
	// SeriesRead is how many of the series in a visit had a sample in range.
	SeriesRead int64
	// Trim lets EvalEach give the steps of only that part of its grid which the series' samples reach.
	Trim bool
	// Floor, unless it is 0, hides the samples before that time.
	Floor int64
	// Inner, unless it is nil, keeps the middle of long windows for the next runner. It must be of one program and one shard.
	Inner *store.Inner
	// KeepsEdge is as in store.TotalsReader.
	KeepsEdge bool

	program  *Program
	inner    *Runner // of a subquery, once it has been needed
	steps    partial.Steps
	reader   store.StripReader
	strips   store.StripList
	lanes    lanes
	atEnds   atEnds
	tallies  [totalsStrips]stripTally
	totals   *store.TotalsReader // nil until needed
	out      []lane.Row
	rows     partial.Rows
	samples  store.Samples
	memo     store.Memo
	spare    store.Spare
	capacity capacity
	stats    store.Stats
	frame    frame
	stock    stock
	tally    partial.Tally

	// For a leaf over several metrics: the last one's name, and what a rate of it raises.
	metric, notCounter string
}

var runners = sync.Pool{New: func() any {
	r := new(Runner)
	r.samples.Memo = &r.memo
	r.samples.Spare = &r.spare
	r.samples.Admit, r.samples.AdmitLen = r.capacity.admit, r.capacity.admitLen
	return r
}}

// Runner returns a runner for one goroutine, which should Release it.
func (p *Program) Runner() *Runner {
	r := runners.Get().(*Runner)
	r.program = p
	return r
}

// Within makes r look at ctx now and then while it works on one long series, and fail once that has ended. It holds no
// lock when it does.
func (r *Runner) Within(ctx context.Context) { r.frame.ctx = ctx }

// retained raises the start of a read to the floor.
func (r *Runner) retained(mint int64) int64 {
	if r.Floor == 0 {
		return mint
	}
	return max(mint, r.Floor)
}

// Release gives up r and the steps that it returned.
func (r *Runner) Release() {
	if r.inner != nil {
		r.inner.Release()
	}
	r.program = nil
	r.inner = nil
	r.Trim = false
	r.Floor = 0
	r.Inner = nil
	r.KeepsEdge = false
	r.frame.ctx = nil
	r.frame.err = nil
	if r.capacity.charged > store.SliceBytes { // Its lists still point at histograms that nobody is charged for.
		return
	}
	if cap(r.steps.V) > 2*MaxRowSteps { // Nobody is charged for the pool either.
		return
	}
	r.capacity = capacity{}
	runners.Put(r)
}

const (
	// A function of the newest samples first looks back tailReach for each that it needs, and then
	// tailGrowth times further until it has them. That saves decoding the whole lookback.
	tailReach  = 8000
	tailGrowth = 8

	// loadCost is the price of starting a load, as the milliseconds of 4 s samples that it could
	// have decoded instead. With longer gaps between windows, each step loads its own.
	loadCost = 40 * 60_000
)

// Eval returns the values of s on g. They are valid until the next call.
func (r *Runner) Eval(sh *store.Shard, s store.Series, g leaf.Grid) (*partial.Steps, error) {
	r.beginSeries(g)
	r.SamplesRead = 0
	if err := r.evalWindows(sh, s, g); err != nil {
		return nil, err
	}
	return r.finish(sh, &s)
}

// finish turns the window function's values into the expression's.
func (r *Runner) finish(sh *store.Shard, s *store.Series) (*partial.Steps, error) {
	p := r.program
	if p.doubtsName() {
		r.noteNotCounter(sh, *s)
	}
	for i := range p.stages {
		if err := r.apply(&p.stages[i]); err != nil {
			return nil, err
		}
	}
	return &r.steps, nil
}

func (r *Runner) evalWindows(sh *store.Shard, s store.Series, g leaf.Grid) error {
	p := r.program
	switch {
	case g.N == 0:
		return nil
	case p.inner != nil:
		return r.evalSubquery(sh, s, g)
	case p.prefersStats(g):
		return r.evalStats(sh, s, g)
	case g.N == 1 || g.Step-p.reach < loadCost:
		return r.evalSteps(sh, s, g, 0)
	}
	for i := range g.N {
		if err := r.evalSteps(sh, s, leaf.Instant(g.At(i)), i); err != nil {
			return err
		}
	}
	return nil
}

// evalSteps writes the window function's values on g to the steps from first on.
func (r *Runner) evalSteps(sh *store.Shard, s store.Series, g leaf.Grid, first int) error {
	p := r.program
	halves := g.End()-g.Start > p.reach
	err := r.load(sh, s, g, halves)
	if errors.Is(err, errDivide) && halves {
		if err := r.evalSteps(sh, s, g.Slice(0, g.N/2), first); err != nil {
			return err
		}
		return r.evalSteps(sh, s, g.Slice(g.N/2, g.N), first+g.N/2)
	} else if errors.Is(err, errDivide) {
		err = r.loadThinned(sh, s, g)
	}
	if err != nil {
		return err
	}
	return r.runWindow(sh, s, g, first)
}

// frameSamples readies the frame for r.samples, with its results going to the steps from first on.
func (r *Runner) frameSamples(g leaf.Grid, first int) {
	p, f := r.program, &r.frame
	f.grid, f.reach, f.window = g, p.reach, &p.window
	f.t = r.samples.T
	f.v = r.samples.V
	f.out = r.steps.V[first : first+g.N]
	f.rising = r.samples.Rising
	f.spend(len(f.t))
}

// runWindow is evalSteps once the samples are at hand.
func (r *Runner) runWindow(sh *store.Shard, s store.Series, g leaf.Grid, first int) error {
	p, f := r.program, &r.frame
	r.frameSamples(g, first)
	switch {
	case len(f.t) == 0:
		f.fillAbsent()
	case p.window.keeps:
		r.keepSamples(first)
	case p.window.call == nil:
		p.window.kernel(f)
		r.selectHistograms(first)
	case len(r.samples.H) > 0 || p.window.kernel == nil || !p.window.kernel(f):
		if err := r.evalStock(sh.Labels(s), first); err != nil {
			return err
		}
	}
	return r.capacity.takeErr(f.err)
}

func (r *Runner) load(sh *store.Shard, s store.Series, g leaf.Grid, halves bool) error {
	p := r.program
	reach := p.reach
	if p.window.tail > 0 && g.End()-g.Start < p.reach { // a long grid is not worth loading twice
		reach = min(reach, tailReach*int64(p.window.tail))
	}
	for ; ; reach = min(p.reach, reach*tailGrowth) {
		if err := r.read(sh, s, g.Start-reach+1, g.End(), halves, p.window.thins()); err != nil {
			return err
		}
		newest := r.samples.Newest
		if reach == p.reach || r.hasTail(g.Start) || (newest <= g.Start-p.reach && newest != store.Retired) {
			r.SamplesRead += int64(len(r.samples.T))
			return nil
		}
	}
}

// hasTail reports whether the loaded samples include all that the step at t needs.
func (r *Runner) hasTail(t int64) bool {
	w, found := &r.program.window, 0
	for i, at := range r.samples.T {
		if at > t || found == w.tail {
			break
		}
		// A stale marker settles a selector, but a window looks past it.
		if w.call == nil || !partial.IsAbsent(r.samples.V[i]) {
			found++
		}
	}
	return found == w.tail
}

// keepSamples makes each window of the frame the value of its step.
func (r *Runner) keepSamples(first int) {
	f := &r.frame
	f.findWindows()
	f.fillAbsent()
	for i, hi := range f.hi {
		if lo, h := f.lo[i], r.samples.H; lo < hi {
			if len(h) > 0 {
				h = h[lo:hi]
			}
			for _, sample := range h {
				if !r.capacity.addStep(sample) {
					return
				}
			}
			r.steps.SetSamples(first+i, f.t[lo:hi], f.v[lo:hi], h)
		}
	}
}

// selectHistograms completes a plain selector, whose kernel took only the floats.
func (r *Runner) selectHistograms(first int) {
	if len(r.samples.H) == 0 || !r.program.window.selects {
		return
	}
	for i, end := range r.frame.hi {
		if end > 0 && r.samples.H[end-1] != nil && !partial.IsAbsent(r.frame.out[i]) {
			r.steps.SetHistogram(first+i, r.samples.H[end-1])
			r.capacity.addStep(r.samples.H[end-1])
		}
	}
}

func (p *Program) doubtsName() bool {
	return p.window.counter != nil && (!p.named || p.notCounter != "")
}

// noteNotCounter raises Prometheus' doubt about a metric's name at the steps that have a float.
func (r *Runner) noteNotCounter(sh *store.Shard, s store.Series) {
	text := r.program.notCounter
	if !r.program.named {
		if metric := sh.Labels(s).Get(model.MetricNameLabel); metric != r.metric {
			r.metric, r.notCounter = metric, notCounterNote(metric)
		}
		text = r.notCounter
	}
	if text == "" {
		return
	}
	v, h := r.steps.V, r.steps.H
	for i := 0; i < len(v); i++ {
		start := i
		if len(h) == 0 {
			i = nextAbsent(v, i)
		}
		for i < len(h) && h[i] == nil && !partial.IsAbsent(v[i]) {
			i++
		}
		if start < i {
			r.steps.Annotate(text, start, i)
		}
	}
}
