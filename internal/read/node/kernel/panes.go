package kernel

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

const (
	// minPanedReach is the shortest window for which panes are much cheaper than the samples.
	minPanedReach  = 6 * 3_600_000
	panesPerWindow = 32
	// minPanedSamples is the fewest samples in a window for which panes are worth their memory.
	minPanedSamples = 1024
	// bandMargin is the share of a window's samples that a band reaches to each side of the quantile.
	bandMargin = 0.02
)

// Panes makes quantile_over_time over a long window cheap to repeat, and keeps it exact. Each
// series has a narrow band of values around its last quantile, and a partial.Tally of each pane,
// which is a fixed stretch of time. A step then reads only the samples at the two ends of its
// window. If the quantile has left the band, the step reads the whole window and sets a new one.
//
// A pane is kept only once its series has a later sample. Any write into it is then a rewrite,
// which the shard lists, so Panes keeps itself right. It is safe for concurrent use.
type Panes struct {
	metric string
	q      float64
	length int64 // pane i holds the times in [i*length, (i+1)*length)
	bytes  atomic.Int64

	mu       sync.Mutex
	shard    *store.Shard
	pos      cluster.Position        // rewrites up to here have been applied
	series   map[uint64]*panedSeries // by label hash, since a series' handle can change
	prunedAt int64                   // the first pane in use at the last prune
}

type panedSeries struct {
	labels  labels.Labels
	seen    int64 // the time of some sample, as new as is known
	band    partial.Band
	panes   map[int64]*partial.Tally // nil while there is no band
	charged int64
}

// NewPanes returns empty panes for l on one shard, or nil if l cannot use any.
func NewPanes(l *leaf.Leaf) *Panes {
	if l.Reach < minPanedReach {
		return nil
	}
	p, err := Compile(l)
	if err != nil || p.inner != nil || p.window.call == nil || p.window.call.Func.Name != "quantile_over_time" {
		return nil
	}
	q := p.window.call.params[0]
	if !(q >= 0 && q <= 1) {
		return nil
	}
	return &Panes{metric: l.Metric(), q: q, length: l.Reach / panesPerWindow}
}

// Bytes estimates the memory of p, which may be nil.
func (p *Panes) Bytes() int64 {
	if p == nil {
		return 0
	}
	return p.bytes.Load()
}

// EvalWith is Eval, but may use and fill panes that were made for the runner's leaf. They may be nil.
func (r *Runner) EvalWith(p *Panes, sh *store.Shard, s store.Series, g leaf.Grid) (*partial.Steps, error) {
	if p == nil || g.N == 0 || (g.N > 1 && g.Step > p.length) { // Steps so far apart would seldom share a band.
		return r.Eval(sh, s, g)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.followLocked(sh)
	s = s.With(sh.Labels(s)) // A handle for one read would hide what has been written since it was selected.
	oldest := g.Start - r.program.reach
	p.pruneLocked(oldest)

	r.beginSeries(g)
	r.SamplesRead = 0
	newest := sh.Newest(nil, []store.Series{s})[0] // first, so that no window misses a sample up to it
	ps := p.seriesLocked(sh.Labels(s))
	defer p.chargeLocked(ps)
	ps.seen = max(ps.seen, newest)
	maps.DeleteFunc(ps.panes, func(i int64, _ *partial.Tally) bool { return i < p.paneOf(oldest)-1 })
	for i := range g.N {
		ok, err := r.tallyWindow(p, ps, s, g.At(i))
		if ok {
			r.steps.V[i], ok = r.tally.Quantile(ps.band, p.q)
		}
		if err == nil && !ok {
			err = r.evalSteps(sh, s, leaf.Instant(g.At(i)), i)
			r.setBand(p, ps)
		}
		if err != nil {
			return nil, err
		}
	}
	return r.finish(sh, &s)
}

// setBand starts a series' panes afresh, from the whole window that has just been loaded.
func (r *Runner) setBand(p *Panes, ps *panedSeries) {
	f := &r.frame
	if n := len(r.samples.T); n > 0 {
		ps.seen = max(ps.seen, r.samples.T[n-1])
	}
	f.numbers = slices.DeleteFunc(append(f.numbers[:0], r.samples.V...), partial.IsAbsent)
	ps.panes = nil
	if len(f.numbers) >= minPanedSamples && len(r.samples.H) == 0 {
		ps.band, ps.panes = partial.BandAround(p.q, bandMargin, f.numbers), map[int64]*partial.Tally{}
	}
}

// tallyWindow makes r.tally that of the window at t, and builds the panes that are missing. It
// returns false if there is no band, or the window has histograms or no values.
func (r *Runner) tallyWindow(p *Panes, ps *panedSeries, s store.Series, t int64) (ok bool, err error) {
	start := max(t-r.program.reach+1, p.shard.Floor())
	if ps.panes == nil || ps.seen < start {
		return false, nil
	}
	uncut := max(start, p.shard.Floor()+p.shard.FloorReach())
	from, to := p.paneOf(uncut-1)+1, p.paneOf(min(t, ps.seen)+1)
	if from >= to {
		return false, nil
	}
	for i := from; i < to; i++ {
		if ps.panes[i] == nil {
			r.tally.Reset()
			if ok, err := r.tallySamples(p.shard, s, ps.band, i*p.length, (i+1)*p.length-1); !ok {
				return false, err
			}
			ps.panes[i] = r.tally.Clone()
		}
	}
	r.tally.Reset()
	for i := from; i < to; i++ {
		r.tally.Merge(ps.panes[i])
	}
	for _, end := range [...][2]int64{{start, from*p.length - 1}, {to * p.length, t}} {
		if ok, err := r.tallySamples(p.shard, s, ps.band, end[0], end[1]); !ok {
			return false, err
		}
	}
	return r.tally.Count() > 0, nil
}

// tallySamples adds the samples in [mint, maxt] to r.tally, if all are floats.
func (r *Runner) tallySamples(sh *store.Shard, s store.Series, b partial.Band, mint, maxt int64) (bool, error) {
	if err := r.read(sh, s, mint, maxt, false, false); err != nil || len(r.samples.H) > 0 {
		return false, err
	}
	r.SamplesRead += int64(len(r.samples.V))
	r.tally.Add(b, r.samples.V)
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
		isWritten := func(i int64, _ *partial.Tally) bool { return i*p.length <= w.MaxT && w.MinT < (i+1)*p.length }
		if w.Any {
			for _, ps := range p.series {
				maps.DeleteFunc(ps.panes, isWritten)
			}
		} else if ps := p.series[sh.Labels(w.Series).Hash()]; ps != nil {
			maps.DeleteFunc(ps.panes, isWritten)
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
	ps = &panedSeries{labels: lset, seen: math.MinInt64}
	p.series[hash] = ps
	return ps
}

func (p *Panes) chargeLocked(ps *panedSeries) {
	const perSeries, perPane = 200, 32 // with the maps' own memory
	n := int64(perSeries)
	for _, pane := range ps.panes {
		n += int64(perPane + pane.Bytes())
	}
	p.bytes.Add(n - ps.charged)
	ps.charged = n
}
