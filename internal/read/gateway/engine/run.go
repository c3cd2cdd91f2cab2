package engine

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/cache"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/gateway/notes"
	"harborline.example/tidemark/internal/read/gateway/timing"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/read/shared/split"
	"harborline.example/tidemark/internal/sched"
)

// A run is one evaluation of a request, under one map and one plan.
type run struct {
	e      *Engine
	q      *query
	req    Request
	memory account

	arrived   time.Time
	dashboard string
	ticket    sched.Ticket
	worked    time.Duration // by the busiest node of each round
	fetched   int64         // bytes of large replies
	onWide    func()

	now   time.Time
	m     *cluster.Map
	p     *plan.Plan
	want  leaf.Grid
	reads []gather.Read // with Cover set for want
	tried int           // the steps of the last evaluation

	narrowing *split.Narrowing // or nil

	lenient  bool        // the raw samples are not read, so the warning about conflicting counter resets is looked for apart
	unjoined bool        // no join is sent to the shards
	reuse    *cacheReuse // for the next attempt, if the last took too much from the cache

	marks       []*markTable // if lenient, and single series do not tell whether marks collide
	marksHeld   account
	marksUnused bool // They can collide above the leaves, which only another evaluation shows.
	unmarked    bool // The marks took too much memory or time, so the answer may lack that warning.

	// These are for a range that is evaluated in slices. The maps are by leaf.
	turn    *sched.Worker
	loaded  func()  // lets the next query fill the same cache entry
	kept    account // the results so far
	ceiling int     // the widest slice to try, or 0
	fixed   map[int]partial.Result
	misses  map[int]miss
}

// An outcome is a Result with what the demand table needs.
type outcome struct {
	Result
	q            *query // as it was split in the end
	sources      []cache.Source
	unsketchable []bool
	uneven       error // an unevenFloors, or nil
	delegated    bool  // It comes from the query's home, and has no sources.
}

// A pass is the query evaluated on the end of the wanted range, or on all of it.
type pass struct {
	cache.Tail
	value   parser.Value
	notes   annotations.Annotations
	raised  notes.Ledger // what arose above the leaves
	version uint64
	answers []gather.Answer
	keys    map[int]int // by leaf, the series of its join's info side, if the shards did that join
	raw     *rawStorage

	narrowed *split.Narrowing // nil if every leaf was read whole

	cancellation *partial.Cancellation // of the sums above the leaves; nil if it cannot matter

	madeLabels int // the most bytes of labels that the query makes for one series of a count_values

	windows []*partial.Window // by leaf; nil for one that has none
}

// patched reports whether some of p's leaves have values from the old entry's windows.
func (p *pass) patched() bool { return slices.ContainsFunc(p.windows, (*partial.Window).Patched) }

func (p *pass) result(part int) split.Outcome { return &p.answers[part].Result }

func (r *run) cacheable() bool {
	if r.req.reachesExpired || r.narrowing != nil {
		return false
	}
	return !r.req.Exact && !r.lenient && !r.e.cfg.NoCache && r.q.kept && r.q.Stepwise() && len(r.q.Parts) > 0 && r.want.N >= cache.MinSteps
}

func (r *run) key() cache.Key {
	key := cache.KeyOf(r.m.Cluster, r.req.Query, r.want, r.req.Lookback)
	key.Tenants = r.req.scope
	key.Mode = uint8(r.q.mode)
	key.Route = r.e.releases.stamp(r.m)
	for _, part := range r.q.Parts {
		key.Route = key.Route.With(r.m.Directory().StampOf(part.Leaf.Matchers))
	}
	return key
}

func (r *run) answerOnce(ctx context.Context) (*outcome, error) {
	timing.Of(ctx).Lap(timing.Queue)
	answer := r.answerUncached
	if r.cacheable() {
		answer = r.answerCached
	}
	out, err := answer(ctx)
	if out != nil && out.uneven != nil {
		return nil, out.uneven
	}
	return out, err
}

func (r *run) answerUncached(ctx context.Context) (*outcome, error) {
	p, err := r.evaluate(ctx, 0, nil)
	if err == nil && r.lenient {
		err = r.findCollisions(ctx, p)
	}
	if err != nil {
		return nil, err
	}
	return r.report(p, 0), nil
}

// begin fixes the map and the plan, and finds each leaf's candidates. A query with no selector needs neither.
func (r *run) begin(ctx context.Context) (err error) {
	r.want = gridOf(r.req)
	if err := r.e.compile(ctx, r.q, r.req); err != nil {
		return err
	}
	if len(r.q.Parts) > 0 {
		if r.m, r.p, err = r.e.gatherer.Cluster(ctx); err != nil {
			return err
		}
		r.e.countGateways(r.m)
	} else {
		r.p = r.e.cfg.Source.Plan()
		if r.p == nil {
			r.p = plan.Empty()
		}
	}
	r.now = r.e.cfg.Now()
	if q := r.steeredEarlier(); q != nil {
		r.q = q
		r.lenient = true
	}
	r.reads = make([]gather.Read, len(r.q.Parts))
	for i, part := range r.q.Parts {
		rd := &r.reads[i]
		rd.Leaf = part.Leaf
		if r.req.NoSketch {
			rd.Leaf = part.Leaf.Exact()
		}
		rd.Use = part.Use
		rd.Rests = part.Rests
		rd.Cover, _ = part.Grids(r.want)
		rd.Floor = r.floorFor(rd)
		if r.req.Exact || needsStepsAboveFloor(rd) {
			continue
		}
		rd.Candidates = r.p.Candidates(rd.Leaf, rd.Cover, r.e.onNodes(r.now))
		rd.HadSummary = r.hadSummary(i)
		rd.Series = r.q.leaves[i].size.Load()
	}
	r.narrowing = nil
	r.narrowing = r.chooseNarrowing()
	return nil
}

// answerCached takes the first steps from the cache if it can. It guesses how many still hold, and learns from the
// same replies that bring the other steps whether they do.
func (r *run) answerCached(ctx context.Context) (*outcome, error) {
	key, h := r.key(), r.reuse
	r.reuse = nil
	if h == nil || h.route != key.Route {
		h = &cacheReuse{entry: r.cached(ctx, key)}
		if r.worthDelegating(h.entry) {
			if out := r.delegate(ctx, key, h.entry); out != nil {
				return out, nil
			}
		}
		h.keep = r.guess(h.entry)
		timing.Of(ctx).Lap(timing.Cache)
	}
	old, keep, from := h.entry, max(h.keep, 0), h.entry
	if h.retries >= maxReuseRetries || (keep == 0 && !r.mayPatchAll(old)) {
		keep, from = 0, nil
	}
	p, err := r.evaluate(ctx, keep, from)
	if err != nil {
		r.storeBeginning(key, old, keep, p)
		return nil, err
	}
	for i := 0; from != nil && i < len(r.q.Parts); i++ {
		r.e.lateness.Observe(r.q.Parts[i].Leaf.Metric(), old.Read, p.answers[i].Oldest, r.now)
	}
	if from == nil || (keep == 0 && (!p.patched() || old.Fits(&p.Tail))) {
		entry := cache.New(&p.Tail)
		r.store(key, old, entry, [...]string{"miss", "discarded"}[min(h.retries, 1)])
		return r.reportCached(p, 0, entry), nil
	}
	if !old.Fits(&p.Tail) {
		r.reuse = &cacheReuse{entry: old, route: key.Route, retries: maxReuseRetries}
		return nil, newSources
	}
	if holds := old.Check(r.want, &p.Tail); holds < keep {
		r.reuse = &cacheReuse{entry: old, route: key.Route, keep: holds - 1, retries: h.retries + 1} // One more step, since writes go on meanwhile.
		return nil, newSources
	}
	entry := old.Extend(r.want, &p.Tail)
	p.value, p.Sources, p.ErrorBound = r.valueOf(entry), entry.Sources, entry.ErrorBound
	r.store(key, old, entry, [maxReuseRetries]string{"hit", "longer_tail"}[h.retries])
	return r.reportCached(p, keep, entry), nil
}

func (r *run) valueOf(e *cache.Entry) parser.Value {
	if r.req.TakesView {
		return e.View(r.want)
	}
	return e.Matrix(r.want)
}

func (r *run) reportCached(p *pass, cachedSteps int, entry *cache.Entry) *outcome {
	out := r.report(p, cachedSteps)
	if r.req.delegated {
		out.entry = entry
		out.key = r.key()
	}
	return out
}

// A cacheReuse is how many steps an attempt takes from a cache entry, after so many earlier hopes were dashed.
type cacheReuse struct {
	entry         *cache.Entry
	route         cluster.RouteStamp // of its key
	keep, retries int
}

// maxReuseRetries are tried before the whole range is evaluated.
const maxReuseRetries = 2

// mayPatchAll reports whether an entry, which may be nil, is of use although late samples reach the whole range.
func (r *run) mayPatchAll(old *cache.Entry) bool {
	if old == nil || r.want.Start < old.Grid.Start || r.want.Start > old.Grid.End() || r.changedSince(old.Read, old.Sources) > r.want.Start {
		return false
	}
	for i, s := range old.Sources {
		if r.worthWindow(i, s, r.want.N) || (s.Bands != nil && s.Series*int64(r.want.N) >= leastBanded) {
			return true
		}
	}
	return false
}

// storeBeginning keeps the slices, if any, of a request that ran out of time or was refused. The next goes on from there.
func (r *run) storeBeginning(key cache.Key, old *cache.Entry, keep int, p *pass) {
	if p == nil {
		return
	}
	done := r.want.Slice(0, keep+p.Grid.N)
	if keep == 0 {
		r.store(key, old, cache.New(&p.Tail), "unfinished")
	} else if old.Check(done, &p.Tail) >= keep {
		r.store(key, old, old.Extend(done, &p.Tail), "unfinished")
	}
}

// guess returns how many steps to hope for from an entry, which may be nil.
func (r *run) guess(old *cache.Entry) int {
	if old == nil {
		return 0
	}
	return old.Guess(r.want, r.changedSince(old.Read, old.Sources), r.overlap())
}

// overlap returns how many steps two parts of the range must share, if they are evaluated apart. A subquery also runs at
// times that lie between its windows, where it can fail or warn.
func (r *run) overlap() int {
	if r.q.HasSubquery {
		return 1
	}
	return 0
}

// spareValues cost the nodes less than a frame.
const spareValues = 4000

// changedSince guesses the first step that the writes since a read have touched. If it has the sources of that read, it errs
// toward more steps as far as those are cheap, since a second round is not.
func (r *run) changedSince(read time.Time, sources []cache.Source) int64 {
	changed := r.expectedChange(read, r.now)
	if sources == nil {
		return changed
	}
	cheap := changed - min(spareValues/max(cache.StepCost(sources), 1), int64(r.want.N))*r.want.Step
	return min(changed, max(cheap, r.e.lateness.OldestOfAny(read, r.now)))
}

// expectedChange guesses the first step that the writes between two times touch.
func (r *run) expectedChange(from, to time.Time) int64 {
	changed := int64(math.MaxInt64)
	for _, part := range r.q.Parts {
		changed = min(changed, r.e.lateness.Oldest(part.Leaf.Metric(), from, to)+part.Delay())
	}
	return changed
}

// A window keeps spareSteps more than the next refresh is expected to read.
const spareSteps = 2

// store replaces old, unless that is a live view and entry is a look at the past.
func (r *run) store(key cache.Key, old, entry *cache.Entry, use string) {
	r.e.cacheUses.WithLabelValues(use).Inc()
	if old.Outranks(entry, r.now) {
		return
	}
	if old != nil { // The next refresh is expected after as long as this one came.
		entry.Shorten(r.expectedChange(r.now, r.now.Add(r.now.Sub(old.Read))) - int64(spareSteps+r.overlap())*r.want.Step)
	}
	atHome := false
	if r.exchanges(entry) {
		atHome = r.e.exchange.IsHome(r.m, key)
		r.e.exchange.Leave(r.m, key, entry)
	}
	r.e.results.Put(key, entry, atHome, r.now)
}

// evaluateOn runs the query on some of the wanted steps, all at once.
func (r *run) evaluateOn(ctx context.Context, g leaf.Grid, old *cache.Entry) (*pass, error) {
	r.memory.release()
	p := &pass{Tail: cache.Tail{Read: r.now, Began: time.Now(), Grid: g, TimedFrom: math.MaxInt64}, version: r.p.Version}
	for i, part := range r.q.Parts {
		rd := &r.reads[i]
		rd.Grid, _ = part.Grids(g)
		// A leaf of samples has no Cover if the range is too long, and is then not read for a slice either.
		if _, known := r.fixed[i]; (known && rd.Grid == rd.Cover) || rd.Cover.N == 0 {
			rd.Grid.N = 0
		}
		rd.Bands, rd.Remember = r.bandsOf(i, old), r.cacheable() && !r.memory.inTurn
		rd.Since = nil
		rd.Mark = (gather.Mark{})
		rd.Kept = nil
		rd.Window = nil
		if old != nil {
			rd.Since = old.Sources[i].Positions
			rd.SinceAt = old.Began
			rd.Mark, _ = old.Sources[i].Mark.(gather.Mark)
		}
	}
	if len(r.reads) > 0 {
		if err := r.read(ctx, p, old); err != nil {
			return nil, err
		}
	}
	r.reuseFixed(p)
	if slices.ContainsFunc(p.answers, func(a gather.Answer) bool { return a.Result.MayCollide }) || !r.q.Holds(p.result) ||
		(!r.lenient && r.q.MayLackResets(p.result)) {
		return nil, wrongSplit
	}
	r.describe(p)
	if p.Grid.N == 0 {
		return p, nil
	}
	if err := r.above(ctx, p); err != nil {
		if r.q.Assumes() && fault.KindOf(err) == fault.KindOther && ctx.Err() == nil {
			return nil, wrongSplit
		}
		return nil, err
	}
	if r.unsure(p) {
		return nil, wrongSplit
	}
	p.Matrix, _ = p.value.(promql.Matrix)
	if err := r.judgeRaw(p); err != nil {
		return nil, err
	}
	return p, nil
}

// describe fills in what the cache needs to know of the leaves.
func (r *run) describe(p *pass) {
	p.Changed = math.MaxInt64
	p.Sources = make([]cache.Source, len(p.answers))
	for i := range p.answers {
		a, part := &p.answers[i], r.q.Parts[i]
		p.Sources[i] = cache.Source{Positions: a.Positions, Mark: a.Mark, FloorSum: a.FloorSum, Bands: a.Result.Bands, Series: a.Series, Groups: int64(a.Result.Len())}
		// A summary has the groups from before a join, which are at least one for each key.
		p.Sources[i].Groups = max(p.Sources[i].Groups, int64(p.keys[i]))
		if p.narrowed != nil && p.narrowed.Part == i {
			r.q.leaves[i].narrowed.Store(a.Series)
			p.Sources[i].Series, _ = r.sizeOf(i) // A summary would hold the whole leaf.
			p.Sources[i].Groups = max(p.Sources[i].Series*p.Sources[i].Groups/max(a.Series, 1), 1)
		} else if r.reads[i].Grid.N > 0 {
			r.q.leaves[i].size.Store(max(a.Series, 1))
			r.e.breadths.note(part.Leaf, a.Series)
		}
		p.Sources[i].Window = p.windows[i]
		if p.windows[i].Patched() {
			r.e.patches.Inc()
		}
		if m, ok := r.misses[i]; ok {
			a.Miss, a.Unsketchable = m.Miss, a.Unsketchable || m.unsketchable
		}
		if a.Summary != nil {
			p.Sources[i].Summary = a.Summary.ID
		}
		p.ErrorBound = max(p.ErrorBound, a.Result.ErrorBound)
		// A sample touches no step before its own time plus the leaf's offsets.
		p.Changed = min(p.Changed, min(max(a.Oldest, -4*maxTime), 4*maxTime)+part.Delay()-int64(r.overlap())*r.want.Step)
		head, _ := part.Grids(r.want.Slice(-cache.HeadSteps, r.want.N))
		p.NearFloor = p.NearFloor || head.Start-part.Leaf.Reach < a.Floor+shardapi.FloorReach
	}
}

// judgeRaw extends the read rule to the shards that raw samples came from, which the engine chose while it ran.
func (r *run) judgeRaw(p *pass) error {
	if p.raw == nil {
		return nil
	}
	evidence := []gather.Evidence{{Applied: p.raw.applied}}
	for i := range p.answers {
		evidence = append(evidence, p.answers[i].Evidence)
	}
	w, broken := gather.Judge(p.version, evidence)
	p.version = w
	if len(broken) > 0 {
		for i := range r.reads {
			r.reads[i].Candidates = nil // The raw samples came from a node whose plan lacks one of them.
		}
		return newSources
	}
	return nil
}
