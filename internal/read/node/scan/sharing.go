package scan

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
)

const (
	// minSharedSteps is the fewest steps that are quicker to hand over than to evaluate again.
	minSharedSteps = 32
	// maxParts bounds the batches that a shared scan keeps. From half of that, those in front let the last catch up.
	maxParts = 16
)

// Sharing lets scans of one shard that run at the same time evaluate each series once, as the panels of a dashboard that
// is opened do. They must have the same per-series expression and grid, and may differ in aggregation and in a matcher.
//
// Each scan still selects its own series and fills its own table, and none ever waits for another. It takes a series' steps
// only if their evaluation began after it joined, on a handle equal to its own, so they are what it could have computed
// itself. The zero value is ready, and safe for concurrent use.
type Sharing struct {
	// Shared counts the series whose steps a scan has taken from another.
	Shared atomic.Int64

	mu  sync.Mutex
	all map[scanKey][]*sharedScan
}

type scanKey struct {
	sh             *store.Shard
	class          sched.Class
	metric, series string
	reach          int64
	grid           leaf.Grid
}

type sharedScan struct {
	scanKey
	matchers []*labels.Matcher // of the first sharer

	mu      sync.Mutex
	sharers []*Sharer // changed under the lock of Sharing too
	joins   int
	parts   []*part
	spare   []*part
	index   map[uint64]*entry // by the hash of the series
}

// A part is the series of one batch that a sharer evaluates for the others too.
type part struct {
	owner    *Sharer
	joins    int    // of the shared scan, before the evaluation began
	last     uint64 // the place of its last series
	done     bool   // after which it does not change
	readers  int
	entries  []entry
	values   []float64 // which its owner fills without the lock
	capacity int       // their capacity
}

type entry struct {
	series  store.Handle
	part    *part
	plain   bool // it has been evaluated, and the rest says all of the result
	grid    leaf.Grid
	values  []float64
	samples int64
}

// A Sharer is one scan of one shard. It is safe for the workers of that scan, of which one at a time may select.
type Sharer struct {
	// Charge, if set, is asked for the memory that native histograms take during a call of Series, which then gives it back.
	Charge func(more int64) error

	sel    *store.Selection
	all    *Sharing
	c      *sharedScan // nil if the scan shares nothing
	worker *sched.Worker
	number int // among the joins

	// These are guarded by the shared scan's lock.
	front   uint64         // the place that its selection has reached
	place   uint64         // it needs no series before this, unless it has just been given them
	pending []store.Series // that other sharers were evaluating
}

// Join must come after the shard was opened for the read, and be followed by Leave. worker is one of the scan's. With a nil
// cs the scan shares nothing.
func (cs *Sharing) Join(sh *store.Shard, l *leaf.Leaf, g leaf.Grid, class sched.Class, worker *sched.Worker) *Sharer {
	r := &Sharer{all: cs, worker: worker}
	if cs == nil || g.N < minSharedSteps || l.Metric() == "" {
		return r
	}
	key := scanKey{sh, class, l.Metric(), l.Series, l.Reach, g}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if i := slices.IndexFunc(cs.all[key], func(c *sharedScan) bool { return alike(c.matchers, l.Matchers) }); i >= 0 {
		r.c = cs.all[key][i]
	} else {
		if cs.all == nil {
			cs.all = map[scanKey][]*sharedScan{}
		}
		r.c = &sharedScan{scanKey: key, matchers: l.Matchers}
		cs.all[key] = append(cs.all[key], r.c)
	}
	r.c.mu.Lock()
	defer r.c.mu.Unlock()
	r.c.joins++
	r.number, r.c.sharers = r.c.joins, append(r.c.sharers, r)
	return r
}

// alike guesses whether two selectors have many series in common: each has at most one matcher of its own, and those
// do not ask for two values of one label.
func alike(a, b []*labels.Matcher) bool {
	own := func(a, b []*labels.Matcher) []*labels.Matcher {
		return slices.DeleteFunc(slices.Clone(a), func(m *labels.Matcher) bool {
			return slices.ContainsFunc(b, func(o *labels.Matcher) bool { return m.Name == o.Name && m.Type == o.Type && m.Value == o.Value })
		})
	}
	x := own(a, b)
	y := own(b, a)
	if len(x) != 1 || len(y) != 1 {
		return len(x)+len(y) <= 1
	}
	return len(a) > 2 && (x[0].Name != y[0].Name || x[0].Type != labels.MatchEqual || y[0].Type != labels.MatchEqual)
}

// Leave ends the scan.
func (r *Sharer) Leave() {
	c, cs := r.c, r.all
	if c == nil {
		return
	}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	r.giveUp()
	c.sharers = slices.DeleteFunc(c.sharers, func(o *Sharer) bool { return o == r })
	if len(c.sharers) > 0 {
		return
	}
	cs.all[c.scanKey] = slices.DeleteFunc(cs.all[c.scanKey], func(o *sharedScan) bool { return o == c })
	if len(cs.all[c.scanKey]) == 0 {
		delete(cs.all, c.scanKey)
	}
}

// Start makes r give out a selection from its beginning.
func (r *Sharer) Start(sel *store.Selection) *Sharer {
	r.sel = sel
	if r.c != nil {
		r.c.mu.Lock()
		defer r.c.mu.Unlock()
		r.giveUp()
	}
	return r
}

// giveUp drops what r has begun, none of which a worker may have. The caller holds the shared scan's lock.
func (r *Sharer) giveUp() {
	r.front = 0
	r.place = 0
	r.pending = nil
	for _, p := range r.c.parts {
		p.done = p.done || p.owner == r
	}
}

// Left is that of the selection.
func (r *Sharer) Left() int { return r.sel.Left() }

// Next is that of the selection, but puts off the series that another sharer is evaluating.
func (r *Sharer) Next(dst []store.Series, most int) (_ []store.Series, err error) {
	had := len(dst)
	for more := true; more && len(dst) == had && err == nil; {
		dst, err = r.sel.Next(dst, most)
		more = len(dst) > had
		if r.c != nil && err == nil {
			dst = append(dst[:had], r.take(dst[had:], most)...)
		}
	}
	return dst, err
}

// take returns the series to work on, in place of a batch that is empty only at the end of the selection.
func (r *Sharer) take(batch []store.Series, most int) []store.Series {
	c := r.c
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(batch) == 0 {
		n := min(most, len(r.pending))
		batch = append(batch, r.pending[:n]...)
		r.pending = r.pending[n:]
		if n == 0 {
			r.front = math.MaxUint64
			r.place = math.MaxUint64
		}
		return batch
	}
	r.front, r.place = batch[0].Place(), batch[0].Place()
	if len(r.pending) > 0 {
		r.place = r.pending[0].Place()
	}
	if len(c.sharers) == 1 && len(c.parts)+len(r.pending) == 0 {
		return batch
	}
	c.dropPassed()
	busy := func(e *entry) bool { return e != nil && !e.part.done && e.part.owner != r }
	ready := 0
	for ready < min(most, len(r.pending)) && !busy(r.find(&r.pending[ready])) {
		ready++
	}
	mine, out := r.newPart(batch), batch[:0]
	for i := range batch {
		s := &batch[i]
		if busy(r.find(s)) {
			r.pending = append(r.pending, *s)
			continue
		}
		if mine != nil && c.index[s.Hash()] == nil {
			mine.entries = append(mine.entries, entry{series: s.Handle(), part: mine})
			c.index[s.Hash()] = &mine.entries[len(mine.entries)-1]
		}
		out = append(out, *s)
	}
	if mine != nil && len(mine.entries) == 0 {
		c.parts, c.spare = c.parts[:len(c.parts)-1], append(c.spare, mine)
	}
	out, r.pending = append(out, r.pending[:ready]...), slices.Delete(r.pending, 0, ready)
	return out
}

// find returns the entry of a series that r may use once it is done, or nil. The caller holds the shared scan's lock.
func (r *Sharer) find(s *store.Series) *entry {
	if e := r.c.index[s.Hash()]; e != nil && e.part.joins >= r.number && e.series == s.Handle() {
		return e
	}
	return nil
}

// newPart returns room for a batch, or nil if there is none or no sharer is left to come by. The caller holds the shared scan's lock.
func (r *Sharer) newPart(batch []store.Series) (p *part) {
	c, last := r.c, batch[len(batch)-1].Place()
	if len(c.parts) == maxParts || !slices.ContainsFunc(c.sharers, func(o *Sharer) bool { return o != r && o.front <= last }) {
		return nil
	}
	p = new(part)
	if len(c.spare) > 0 {
		p = c.spare[len(c.spare)-1]
		c.spare = c.spare[:len(c.spare)-1]
	}
	if c.index == nil {
		c.index = map[uint64]*entry{}
	}
	*p = part{owner: r, joins: c.joins, last: last, entries: slices.Grow(p.entries[:0], len(batch)), values: slices.Grow(p.values[:0], len(batch)*c.grid.N)}
	p.capacity, c.parts = cap(p.values), append(c.parts, p)
	return p
}

// dropPassed frees the parts that no sharer is left to use. The caller holds mu.
func (c *sharedScan) dropPassed() {
	c.parts = slices.DeleteFunc(c.parts, func(p *part) bool {
		mayUse := func(r *Sharer) bool { return r != p.owner && r.number <= p.joins && r.place <= p.last }
		if !p.done || p.readers > 0 || slices.ContainsFunc(c.sharers, mayUse) {
			return false
		}
		for i := range p.entries {
			delete(c.index, p.entries[i].series.Hash())
		}
		c.spare = append(c.spare, p)
		return true
	})
}

// Bytes adds r's share of the shared scan's memory to that of its selection.
func (r *Sharer) Bytes() int64 {
	n := r.sel.Bytes()
	if c := r.c; c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, p := range slices.Concat(c.parts, c.spare) {
			n += int64(8 * p.capacity / len(c.sharers))
		}
	}
	return n
}

// Awaited returns a worker that should have its turns before r's, since r is far ahead of its scan, or nil.
func (r *Sharer) Awaited() *sched.Worker {
	if r.c == nil {
		return nil
	}
	r.c.mu.Lock()
	defer r.c.mu.Unlock()
	last := slices.MinFunc(r.c.sharers, func(a, b *Sharer) int { return cmp.Compare(a.front, b.front) })
	if len(r.c.parts) >= maxParts/2 && last.front < r.front {
		return last.worker
	}
	return nil
}

// A load is what a shared scan has for one batch. Its entries are parallel to the series, and nil for those that it lacks.
type load struct {
	sharer  *Sharer
	entries []*entry
	own     *part // whose entries are still to be evaluated
}

// load must be followed by unload.
func (r *Sharer) load(series []store.Series) (l load) {
	if r == nil || r.c == nil {
		return l
	}
	r.c.mu.Lock()
	defer r.c.mu.Unlock()
	if len(r.c.parts) == 0 {
		return l
	}
	l.sharer, l.entries = r, make([]*entry, len(series))
	for i := range series {
		switch e := r.find(&series[i]); {
		case e == nil:
		case e.part.done && e.plain:
			e.part.readers++
			l.entries[i] = e
		case !e.part.done && e.part.owner == r && (l.own == nil || l.own == e.part):
			l.entries[i], l.own = e, e.part
		}
	}
	return l
}

func (l *load) unload() {
	if l.sharer == nil {
		return
	}
	l.sharer.c.mu.Lock()
	defer l.sharer.c.mu.Unlock()
	var shared int64
	for _, e := range l.entries {
		if e != nil && e.part != l.own {
			e.part.readers--
			shared++
		}
	}
	l.sharer.all.Shared.Add(shared)
	if l.own != nil {
		l.own.done = true
	}
}

// has returns the entry of series i if another sharer has evaluated it.
func (l *load) has(i int) *entry {
	if l.entries == nil || l.entries[i] == nil || l.entries[i].part == l.own {
		return nil
	}
	return l.entries[i]
}

// keep hands over the steps of series i, if that is wanted.
func (l *load) keep(i int, steps *partial.Steps, samples int64) {
	if l.own == nil || l.entries[i] == nil || !steps.Plain() {
		return
	}
	e, p := l.entries[i], l.own
	p.values = append(p.values, steps.V...)
	e.plain, e.grid, e.values, e.samples = true, steps.Grid, p.values[len(p.values)-len(steps.V):], samples
}
