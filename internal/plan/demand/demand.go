// Package demand turns a gateway's queries into one bounded digest a second, so that the controller's load depends on
// the number of gateways and not on the number of misses. It decides what counts as a repeat, which window a request
// needs, and when many texts that differ in their matchers are cheaper as one lifted shape. It has no I/O of its own.
package demand

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/bounded"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/wire"
)

const (
	// MaxDigestBytes bounds the needs in one digest. Those that do not fit wait their turn.
	MaxDigestBytes = 1 << 20
	// maxHits bounds the summaries in one digest.
	maxHits = 10_000
	// maxPending is how many repeated shapes can wait for a digest with exact counts.
	maxPending = 100_000
	// maxFirsts is how many shapes that this gateway has seen only once go into a digest as needs. The rest go as glimpses.
	maxFirsts = 500

	// costlyMiss is how many samples a dashboard's live panel must read to earn a summary at once. It will be refreshed,
	// and each exact refresh would visit all its series again.
	costlyMiss = 500_000

	maxBacklog       = 1 << 13
	maxDashboardName = 64
)

// Observation is one leaf of one query.
type Observation struct {
	Leaf           *leaf.Leaf
	Grid           leaf.Grid // the whole range, also if a cache supplied part of it
	Request        leaf.Grid // the times of the query, from which offset, @ and subqueries make Grid
	Course         leaf.Course
	Summary        plan.ID // the one that answered; 0 is a miss
	Samples        int64   // raw samples read
	Series, Groups int64   // series selected and groups returned; 0 if the query was refused
	Dashboard      string
	Slow           bool // it is still running, so its size is not known
	Proven         bool // the query has been repeating, and a new value of its parameter has made this leaf
	Recurring      bool // it is a loaded rule, whose times are known to follow the clock
	// Standby is set if the query did not read the leaf, but will if its parameter takes a new value. Summary is the one that would
	// answer. It is neither a hit nor a miss, and saves next to nothing.
	Standby bool
}

// Config is what a Table needs. The zero value counts every request as a need and lifts nothing.
type Config struct {
	Plan func() *plan.Plan // may return nil
	Now  func() time.Time
	// Skew is how far the nodes' clocks, with which windows move, are ahead of Now. It may be nil.
	Skew func() time.Duration
	// Level is the cluster's. If it is nil, that is the newest.
	Level func() level.Level
	// Memory bounds the heavy leaves in the table, in bytes. 0 is no limit.
	Memory int64
}

// Table counts one gateway's demand. It is safe for concurrent use.
type Table struct {
	cfg       Config
	toMeasure chan *template
	backlog   chan unmet // what found mu taken; only its holder receives

	mu        sync.Mutex
	seen      seen
	sent      sent
	templates *bounded.LRU[*template]
	sizes     *simplelru.LRU[string, measurement] // of lifted leaves, by sizeKey
	counts    *simplelru.LRU[string, int64]       // their series, by countKey
	pending   map[string]*pendingNeed
	queue     []*pendingNeed           // all of pending, in order of arrival
	heavy     int64                    // bytes in pending
	firsts    int                      // shapes in pending that were new when they arrived, since the last digest
	glimpses  map[Glimpse]*pendingNeed // for the next digest
	glimpsed  map[Glimpse]*pendingNeed // in the last

	hitsMu  sync.Mutex
	hits    map[plan.ID]*Hit
	totals  map[plan.ID]*total
	sweepAt int // so many totals

	watchedFrom atomic.Uint64 // the plan.ID from which on totals has all use, or 0
}

type pendingNeed struct {
	Need
	leaf     *leaf.Leaf
	template *template
	heavy    int64 // its bytes, if they count
}

// New returns an empty table.
func New(cfg Config) *Table {
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	own := cfg.Now
	if cfg.Skew != nil {
		cfg.Now = func() time.Time { return own().Add(cfg.Skew()) }
	}
	if cfg.Plan == nil {
		cfg.Plan = func() *plan.Plan { return nil }
	}
	if cfg.Level == nil {
		cfg.Level = func() level.Level { return level.Newest }
	}
	templates := bounded.New[*template](maxTemplates, cfg.Memory/2)
	sizes, _ := simplelru.NewLRU[string, measurement](maxTemplates, nil) // it fails only for a size below 1
	counts, _ := simplelru.NewLRU[string, int64](maxTemplates, nil)
	return &Table{
		cfg: cfg, toMeasure: make(chan *template, 1024), seen: newSeen(cfg.Memory), templates: templates, sizes: sizes, counts: counts,
		backlog: make(chan unmet, maxBacklog), pending: map[string]*pendingNeed{}, hits: map[plan.ID]*Hit{}, totals: map[plan.ID]*total{},
		glimpses: map[Glimpse]*pendingNeed{},
	}
}

// Record counts one request.
func (t *Table) Record(o Observation) {
	if o.Grid.N == 0 {
		return
	}
	now := t.cfg.Now().UnixMilli()
	windows := t.Windows(o.Request, o.Grid, o.Course, now)
	if o.Grid.N == 1 && o.Request.End() > now+liveInstant { // It may wait for its time to come, as an @ does.
		o.Course.Pinned = true
	}
	o.Dashboard = o.Dashboard[:min(len(o.Dashboard), maxDashboardName)]
	u := unmet{Observation: o, windows: windows, at: now}
	if o.Summary != 0 {
		var answered *plan.Summary
		if p := t.cfg.Plan(); p != nil {
			answered = p.Get(o.Summary)
		}
		t.hit(o, answered, now)
		u.by = answered
		if u.suited() && (!o.Course.Pinned || answered.Window.Until != 0) {
			return
		}
	}
	// In a storm there is a queue at the lock, in which the other queries should not have to stand.
	if !t.mu.TryLock() {
		select {
		case t.backlog <- u:
			return
		default:
			t.mu.Lock()
		}
	}
	defer t.mu.Unlock()
	t.count(u)
	t.catchUp(16)
}

func (t *Table) hit(o Observation, answered *plan.Summary, now int64) {
	breadth := Breadth{Variants: math.MaxUint64, Series: o.Series}
	if answered != nil && len(answered.Leaf.Matchers) < len(o.Leaf.Matchers) {
		breadth.Variants = 1 << (xxhash.Sum64String(o.Leaf.Key()) % 64)
	}
	t.hitsMu.Lock()
	defer t.hitsMu.Unlock()
	hit := t.hits[o.Summary]
	if hit == nil {
		hit = &Hit{ID: o.Summary}
		t.hits[o.Summary] = hit
	}
	use, work, sum := Use{Requests: 1, Dashboards: []string{o.Dashboard}}, savedWork(o, answered == nil || answered.Window.OnGrid(o.Grid)), t.totalOfLocked(o.Summary, now)
	if o.Standby {
		use.Requests = 0
	}
	hit.Add(use)
	sum.Add(use)
	hit.Work = hit.Work + work
	sum.work = sum.work + work
	hit.Widen(breadth)
}

// unmet is a request that the plan does not serve, or not well.
type unmet struct {
	Observation
	windows []plan.Window
	at      int64
	by      *plan.Summary // that answered it, or nil
}

// fitted reports whether the summary that answered was made for its leaf, and is there to stay.
func (u unmet) fitted() bool {
	return u.by != nil && u.by.State == plan.Active && u.by.Leaf.Fits(u.Leaf)
}

// suited reports whether that summary's window is also the one that the request would get, or as good.
func (u unmet) suited() bool {
	if !u.fitted() {
		return false
	}
	w := u.by.Window
	return w.Contains(u.windows[0]) || w.Contains(u.windows[len(u.windows)-1]) || w == fixedWindow(u.Grid)
}

// catchUp counts at most n requests of the backlog. The caller holds mu.
func (t *Table) catchUp(n int) {
	for range min(n, len(t.backlog)) {
		t.count(<-t.backlog)
	}
}

// count turns a request into needs. One request seldom shows whether its times stay or slide, so it counts toward both
// windows, and what has answered it says which of them has been earned already.
func (t *Table) count(u unmet) {
	o, now := u.Observation, u.at
	fixed, sliding := u.windows[0], u.windows[len(u.windows)-1]
	if fixed.Until == 0 {
		fixed = fixedWindow(o.Grid)
	}
	end := o.Grid.End() + o.Course.After
	n := Need{
		Use:   Use{Requests: 1, Dashboards: []string{o.Dashboard}},
		First: end, Last: end, Series: o.Series, Groups: o.Groups,
	}
	if o.Summary == 0 && !o.Standby {
		n.Misses = 1
		t.seen.add(o.Leaf.Key(), now)
	}
	tm := t.template(o, sliding, now)
	want := func(w plan.Window, proven, doubtful bool) {
		n.Window = w
		n.Work = savedWork(o, w.Step > 0)
		n.Proven = proven
		n.Doubtful = doubtful
		n.Costly = w.Live() && o.Summary == 0 && o.Dashboard != "" && (o.Slow || o.Samples >= costlyMiss)
		t.need(o.Leaf, tm, n, now)
	}
	// remember counts toward the fixed window without asking for it, so that one request earns it if the times fall behind.
	remember := func() { t.seen.add(shapeKey(o.Leaf, fixed), now) }

	switch follows := followsClock(o.Request, o.Course, now); {
	case o.Recurring && !o.Course.Pinned:
		if sliding.Until == 0 && !u.fitted() {
			want(sliding, true, false)
		}
	case sliding.Until != 0: // it is too long to slide
		want(fixed, o.Proven, false)
	case o.Course.Pinned:
		if fixed.Until <= now+3*horizon { // time for three requests; the planner waits for the rest
			want(fixed, o.Proven, false)
		} else {
			remember()
		}
		if !u.suited() {
			want(sliding, o.Proven && sliding.Live(), !sliding.Live())
		}
	case sliding.Step == 0 && sliding.Span > 0:
		want(sliding, o.Proven || u.fitted(), false)
		remember()
	case follows:
		if o.Grid.N == 1 || !sliding.Live() {
			remember()
		}
		want(sliding, o.Proven, false)
	case u.fitted() && u.by.Window.Until != 0: // it has moved since it earned that one
		want(fixed, false, false)
		want(sliding, true, false)
	case u.fitted() && fixed.Until <= now: // it is about to slide out of that one
		if o.Grid.N == 1 && u.by.Window.OpenSpan() == plan.OpenWindow && t.movesOn(o.Leaf, fixed, sliding, now) {
			remember()
		} else {
			want(fixed, true, false)
		}
		want(sliding, false, true)
	case sliding.Live():
		want(sliding, o.Proven || u.fitted(), false)
	default:
		want(fixed, o.Proven, false)
		want(sliding, false, true)
	}
}

// movesOn notes an instant that is about to slide out of its summary. It reports whether the askers are likely to go on to a
// later time instead, as delayed rules do: the leaf has had other times of this age, and this time was not asked for two minutes ago.
func (t *Table) movesOn(l *leaf.Leaf, fixed, sliding plan.Window, now int64) bool {
	key := func(lag, at int64) string { return "aged " + shapeKey(l, plan.Window{Lag: lag, Until: at}) }
	ofThisAge := t.seen.add(key(sliding.Lag, 0), now)
	ofThisTime := t.seen.add(key(sliding.Lag, fixed.Until), now)
	return ofThisAge > ofThisTime && t.seen.count(key(sliding.Lag-2*minute, fixed.Until), now) == 0
}

// savedWork is what a summary saves one request. stored says that the summary has the request's times as steps.
func savedWork(o Observation, stored bool) int64 {
	const perRequest = 5000 // for a selection on each shard
	if o.Standby {
		return perRequest
	}
	return perRequest + Saved(o.Series, o.Grid.End()-o.Grid.Start, o.Leaf.Reach, stored)
}

// need counts n for l, or for the lifted leaf that stands for l.
func (t *Table) need(l *leaf.Leaf, tm *template, n Need, now int64) {
	if tm.covers(l) {
		l = tm.lifted
		n.Series = tm.size.Series
		n.Groups = tm.size.Groups
		n.Lifted = true
	} else if tm.refused && n.Window.Live() { // Its earlier misses went to the lifted leaf.
		n.Seen = int64(t.seen.count(l.Key(), now))
	}
	n.Key, n.Leaf = shapeKey(l, n.Window), len(l.Key())
	n.Seen = max(int64(t.seen.add(n.Key, now)), n.Seen)
	if p := t.pending[n.Key]; p != nil {
		p.Add(&n)
		return
	}
	if n.Seen == 1 {
		t.firsts++
	}
	var heavy int64
	if l.Bytes() >= bounded.Heavy {
		heavy = int64(l.Bytes())
		if t.cfg.Memory > 0 && t.heavy > t.cfg.Memory/2 {
			return // Its count is kept, and goes with a later request.
		}
	}
	n.Dashboards = slices.Clone(n.Dashboards)
	p := &pendingNeed{Need: n, leaf: l, template: tm, heavy: heavy}
	urgent := n.Costly || n.Proven
	switch {
	case n.Seen > 1 || urgent || t.firsts <= maxFirsts:
		t.enqueue(p)
	case heavy == 0 && len(t.glimpses) < maxGlimpses:
		t.glimpses[GlimpseOf(n.Key)] = p
	}
}

// enqueue takes a need whose shape is not pending.
func (t *Table) enqueue(p *pendingNeed) {
	if len(t.pending) < maxPending {
		t.pending[p.Key] = p
		t.queue = append(t.queue, p)
		t.heavy += p.heavy
	}
}

// Misses returns how often l has missed on this gateway in about the last five minutes.
func (t *Table) Misses(l *leaf.Leaf) int {
	return t.seen.count(l.Key(), t.cfg.Now().UnixMilli())
}

// Digest removes and returns as much of the counted demand as one digest holds, longest waiting first.
func (t *Table) Digest() Digest {
	t.noteFirstPlan()
	now := t.cfg.Now().UnixMilli()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.catchUp(maxBacklog)
	var d Digest
	queue, size := t.queue, 0
	t.queue = nil
	t.firsts = 0
	for _, p := range queue {
		if size >= MaxDigestBytes || p.template.holdsBack(now) {
			t.queue = append(t.queue, p)
			continue
		}
		delete(t.pending, p.Key)
		t.heavy -= p.heavy
		if p.leaf != p.template.lifted && p.template.covers(p.leaf) {
			t.need(p.leaf, p.template, p.Need, now) // it was lifted while it waited
			continue
		}
		d.Needs = append(d.Needs, &p.Need)
		size = size + len(p.Key) + 100
	}
	d.Glimpses = slices.Collect(maps.Keys(t.glimpses))
	t.glimpsed = t.glimpses
	t.glimpses = map[Glimpse]*pendingNeed{}
	t.sent.add(&d, now)
	t.hitsMu.Lock()
	defer t.hitsMu.Unlock()
	for id, hit := range t.hits {
		if len(d.Hits) == maxHits {
			break
		}
		d.Hits = append(d.Hits, hit)
		delete(t.hits, id)
	}
	return d
}

// Run measures the leaves that lifting would give, one at a time, until ctx ends. Without it nothing is lifted.
func (t *Table) Run(ctx context.Context, measure func(context.Context, *leaf.Leaf) (Size, error)) {
	for {
		select {
		case <-ctx.Done():
			return
		case tm := <-t.toMeasure:
			t.mu.Lock()
			l, now := tm.proposed, t.cfg.Now().UnixMilli()
			key := sizeKey(l)
			last, known := t.sizes.Get(key)
			t.mu.Unlock()
			var err error
			if !known || now-last.at > templateLife {
				last.at = now
				last.size, err = measure(ctx, l)
			}
			t.mu.Lock()
			tm.measured(last.size, err == nil, t.forbids(l))
			if err == nil {
				t.sizes.Add(key, last)
				t.counts.Add(countKey(l), last.size.Series)
			}
			t.mu.Unlock()
		}
	}
}

// sizeKey is the same for leaves of one Size. Measuring reads the whole of a metric, so all its expressions and windows share that.
func sizeKey(l *leaf.Leaf) string {
	like := leaf.Leaf{Matchers: l.Matchers, Op: leaf.Count, Grouping: l.Grouping, Without: l.Without}
	if l.Op.PerSeries() {
		like.Op = leaf.None
	}
	return bounded.Key(leaf.New(like).Key())
}

func countKey(l *leaf.Leaf) string { return bounded.Key(string(wire.AppendMatchers(nil, l.Matchers))) }

// forbids reports whether no texts may be lifted to l, since an operator has forbidden one of them.
func (t *Table) forbids(l *leaf.Leaf) bool {
	p := t.cfg.Plan()
	return p != nil && p.Policy.Touches(l)
}
