package kernel

import (
	"maps"
	"math"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/partial"
	"harborline.example/tidemark/internal/store"
)

const (
	// minPanedReach is the shortest window for which sketches are much cheaper than the samples.
	minPanedReach  = 6 * 3_600_000
	panesPerWindow = 32
	// minPanedSamples keeps a window exact while it is small.
	minPanedSamples = 2048
)

// Panes makes quantile_over_time over a long window cheap to repeat, at the price of an error of
// partial.QuantileBound. It keeps a sketch of each series for each pane, which is a fixed stretch
// of time. A step then reads only the samples at the two ends of its window.
//
// A pane is kept only once its series has a later sample. Any write into it is then a rewrite,
// which the shard lists, so Panes keeps itself right. It is safe for concurrent use.
type Panes struct {
	metric string
	length int64 // pane i holds the times in [i*length, (i+1)*length)
	bytes  atomic.Int64

	mu       sync.Mutex
	shard    *store.Shard
	pos      cluster.Position        // rewrites up to here have been applied
	series   map[uint64]*panedSeries // by label hash, since a series' handle can change
	prunedAt int64                   // the first pane in use at the last prune
}

type panedSeries struct {
	labels labels.Labels
	seen   int64            // the time of some sample, as new as is known
	panes  map[int64][]byte // encoded sketches
	// whole is the panes in [from, to), merged.
	whole    partial.Sketch
	from, to int64
	charged  int64
}

// NewPanes returns empty panes for l on one shard, or nil if l cannot use any.
func NewPanes(l *leaf.Leaf) *Panes {
	if !l.Sketch || l.Reach < minPanedReach || !partial.KeepsBound(l.Op) {
		return nil
	}
	p, err := Compile(l)
	if err != nil || len(p.stages) > 0 || p.inner != nil || p.window.call == nil || p.window.call.Func.Name != "quantile_over_time" {
		return nil
	}
	if q := p.window.call.params[0]; !(q >= 0 && q <= 1) {
		return nil
	}
	return &Panes{metric: l.Metric(), length: l.Reach / panesPerWindow}
}

// Bytes estimates the memory of p, which may be nil.
func (p *Panes) Bytes() int64 {
	if p == nil {
		return 0
	}
	return p.bytes.Load()
}

// EvalWith is Eval, but may use and fill panes that were made for the runner's leaf. They may be
// nil. Steps that come from sketches are marked, so that a table's result states the bound.
func (r *Runner) EvalWith(p *Panes, sh *store.Shard, s store.Series, g leaf.Grid) (*partial.Steps, error) {
	if p == nil || g.N == 0 {
		return r.Eval(sh, s, g)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.followLocked(sh)
	oldest := g.Start - r.program.reach
	p.pruneLocked(oldest)

	r.steps.Resize(g)
	r.SamplesRead = 0
	r.readNewest(sh, s)
	ps := p.seriesLocked(sh.Labels(s))
	defer p.chargeLocked(ps)
	ps.seen = max(ps.seen, r.Newest)
	maps.DeleteFunc(ps.panes, func(i int64, _ []byte) bool { return i < p.paneOf(oldest)-1 })
	for i := range g.N {
		v, ok, err := r.sketchStep(p, ps, s, g.At(i))
		switch {
		case err != nil:
			return nil, err
		case ok:
			r.steps.V[i] = v
			r.steps.MarkApproximate(i)
		default:
			if err := r.evalSteps(sh, s, leaf.Instant(g.At(i)), i); err != nil {
				return nil, err
			}
			if n := len(r.samples.T); n > 0 {
				ps.seen = max(ps.seen, r.samples.T[n-1])
			}
		}
	}
	return &r.steps, nil
}

// sketchStep returns false if the step at t must be exact: its window has few samples or some
// histograms, or the sketch cannot keep its bound.
func (r *Runner) sketchStep(p *Panes, ps *panedSeries, s store.Series, t int64) (v float64, ok bool, err error) {
	start := max(t-r.program.reach+1, p.shard.Floor())
	if ps.seen < start {
		return 0, false, nil
	}
	from, to := p.paneOf(start-1)+1, p.paneOf(min(t, ps.seen)+1)
	if from >= to {
		return 0, false, nil
	}
	if ok, err = r.mergePanes(p, ps, s, from, to); !ok || ps.whole.Count() < minPanedSamples {
		return 0, false, err
	}
	r.sketch = append(r.sketch[:0], ps.whole...)
	for _, end := range [...][2]int64{{start, from*p.length - 1}, {to * p.length, t}} {
		if ok, err = r.sketchSamples(p.shard, s, end[0], end[1]); !ok {
			return 0, false, err
		}
	}
	v, unbounded := r.sketch.Quantile(r.program.window.call.params[0])
	return v, unbounded == nil, nil
}

// mergePanes makes ps.whole the panes in [from, to), and builds those that are missing.
func (r *Runner) mergePanes(p *Panes, ps *panedSeries, s store.Series, from, to int64) (bool, error) {
	if ps.from == from && ps.to == to {
		return true, nil
	}
	ps.whole, ps.from, ps.to = ps.whole[:0], 0, 0
	for i := from; i < to; i++ {
		if ps.panes[i] == nil {
			r.sketch = r.sketch[:0]
			if ok, err := r.sketchSamples(p.shard, s, i*p.length, (i+1)*p.length-1); !ok {
				return false, err
			}
			ps.panes[i] = r.sketch.Pack()
		}
		ps.whole.MergePacked(ps.panes[i])
	}
	ps.from, ps.to = from, to
	return true, nil
}

// sketchSamples adds the samples in [mint, maxt] to r.sketch, if all are floats.
func (r *Runner) sketchSamples(sh *store.Shard, s store.Series, mint, maxt int64) (bool, error) {
	if err := sh.Load(s, mint, maxt, &r.samples); err != nil || len(r.samples.H) > 0 {
		return false, err
	}
	r.SamplesRead += int64(len(r.samples.V))
	for _, v := range r.samples.V {
		if !partial.IsAbsent(v) {
			r.sketch.Add(v)
		}
	}
	return true, nil
}

func (p *Panes) paneOf(t int64) int64 { return (t - leaf.Mod(t, p.length)) / p.length }

// followLocked forgets the panes that have been written to.
func (p *Panes) followLocked(sh *store.Shard) {
	pos := sh.Position()
	if sh == p.shard && pos == p.pos {
		return
	}
	rewrites, ok := sh.Rewrites(nil, p.metric, p.pos)
	if !ok || sh != p.shard {
		p.shard, p.series = sh, map[uint64]*panedSeries{}
		p.bytes.Store(0)
	}
	for _, w := range rewrites {
		if ps := p.series[sh.Labels(w.Series).Hash()]; ps != nil {
			maps.DeleteFunc(ps.panes, func(i int64, _ []byte) bool { return i*p.length <= w.MaxT && w.MinT < (i+1)*p.length })
			ps.from, ps.to = 0, 0
		}
	}
	p.pos = pos
}

// pruneLocked forgets, about once a pane, the series that ended before oldest.
func (p *Panes) pruneLocked(oldest int64) {
	if first := p.paneOf(oldest); first > p.prunedAt {
		p.prunedAt = first
		maps.DeleteFunc(p.series, func(_ uint64, ps *panedSeries) bool {
			if ps.seen < oldest {
				p.bytes.Add(-ps.charged)
			}
			return ps.seen < oldest
		})
	}
}

func (p *Panes) seriesLocked(lset labels.Labels) *panedSeries {
	hash := lset.Hash()
	ps := p.series[hash]
	if ps != nil && labels.Equal(ps.labels, lset) {
		return ps
	}
	if ps != nil {
		p.bytes.Add(-ps.charged)
	}
	ps = &panedSeries{labels: lset, seen: math.MinInt64, panes: map[int64][]byte{}}
	p.series[hash] = ps
	return ps
}

func (p *Panes) chargeLocked(ps *panedSeries) {
	const perSeries, perPane = 200, 56 // with the maps' own memory
	n := int64(perSeries + ps.whole.Bytes())
	for _, pane := range ps.panes {
		n += int64(perPane + cap(pane))
	}
	p.bytes.Add(n - ps.charged)
	ps.charged = n
}
