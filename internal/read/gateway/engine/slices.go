package engine

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/cache"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/partial"
)

const (
	// leastWidth is the narrowest slice, in steps.
	leastWidth = 2
	// After a failure, the next slice is so many times narrower. It is cheap, and tells how wide the rest may be.
	narrowing = 16
	// Narrower slices spend most of their time on labels, so they may take nearly all of a query's limit to get so wide.
	goodWidth = 32
)

// mayFitInTurns reports whether a query that ended with err can succeed if it queues, and is evaluated in slices.
func (r *run) mayFitInTurns(err error) bool {
	return errors.Is(err, errFull) || (fault.KindOf(err) == fault.KindLimit && r.sliceable())
}

// sliceable reports whether slices of the range give the same answer in less memory.
func (r *run) sliceable() bool {
	if i, whole := r.q.PartOf(r.q.Above); whole && r.q.Parts[i].Leaf.Op == leaf.None {
		return false // The answer is all that it holds.
	}
	return r.want.N > leastWidth && !r.q.FromStart
}

// queue makes the run go on in turns and slices.
func (r *run) queue(ctx context.Context) (err error) {
	r.memory.release()
	if r.cacheable() {
		if r.loaded, err = r.e.large.load(ctx, r.key()); err != nil {
			return err
		}
	}
	r.memory.inTurn, r.kept, r.turn = true, account{e: r.e, inTurn: true}, r.e.large.turns.BeginFor(r.req.scope, r.ticket.Class)
	r.turn.End()
	r.e.queued.Inc()
	return r.begin(ctx) // The wait may have been long.
}

// width returns the most steps to evaluate at once.
func (r *run) width() int {
	if !r.sliceable() {
		return math.MaxInt
	}
	if learned := int(r.q.width.Load()); learned > 0 {
		return min(learned, r.e.widest)
	}
	return r.e.widest
}

// narrow notes that so many steps did not fit. Only the failure tells of a node's limit, so no later slice comes near it.
func (r *run) narrow(failed int) {
	r.ceiling = max(failed/2, leastWidth)
	r.q.width.Store(int64(max(failed/narrowing, leastWidth)))
}

// widen notes what a slice took, and aims the next at half of a query's limit. Part of the cost is for each series and
// not for each step, so this errs on the narrow side, and the more so the narrower the slice was.
func (r *run) widen(steps int, bytes int64) {
	within := func(capacity int64) int64 { return int64(steps) * capacity / max(bytes, 1) }
	fits := min(max(within(r.memory.limit()/2), min(within(r.memory.limit()/8*7), goodWidth)), 2*MaxPoints)
	if r.ceiling > 0 {
		fits = min(fits, int64(r.ceiling))
	}
	if old := r.q.width.Load(); old > 0 && (int64(steps) >= old || fits > old) {
		r.q.width.Store(max(fits, leastWidth))
	}
}

// evaluate runs the query on the wanted steps after the first skip. old, if set, is what to report changes since.
// With an error it may return a pass of the first of those steps, which is right as far as it goes.
func (r *run) evaluate(ctx context.Context, skip int, old *cache.Entry) (*pass, error) {
	g := r.want.Slice(skip, r.want.N)
	r.tried = g.N
	if !r.memory.inTurn {
		if g.N > r.width() {
			return nil, tooWide
		}
		return r.evaluateOn(ctx, g, old)
	}
	return r.evaluateInSlices(ctx, g, old)
}

// evaluateInSlices keeps nothing of a slice but its result. Each leaf has one source in all slices, which attests the
// whole range in each, and the read rule is applied to all the replies together.
func (r *run) evaluateInSlices(ctx context.Context, g leaf.Grid, old *cache.Entry) (*pass, error) {
	r.kept.release()
	if r.q.Pinned {
		r.fixed = map[int]partial.Result{}
	}
	var all *pass
	var results []promql.Matrix
	for done, pinned := 0, 0; all == nil || done < g.N; {
		shared := min(done, r.overlap())
		p, err := r.nextSlice(ctx, g.Slice(done-shared, g.N), old)
		if err == nil && all == nil && p.Grid.N == g.N {
			return p, nil
		}
		if err == nil {
			p.skip(shared)
			was := pinned
			pinned = r.fixedBytes()
			err = r.kept.charge(2*answerBytes(p.Matrix) + pinned - was + p.raised.Bytes()) // the answer once more for joining them
		}
		if err == nil {
			err = r.judgeSlice(all, p)
		}
		if err != nil {
			if all == nil || (fault.KindOf(err) != fault.KindRefused && ctx.Err() == nil) {
				return nil, err
			}
			return r.conclude(all, results), err
		}
		r.e.slices.Inc()
		all, results, done = all.followedBy(p), append(results, p.Matrix), done+p.Grid.N
	}
	return r.conclude(all, results), nil
}

// nextSlice waits for a turn, and evaluates as many of the first steps of g as fit.
func (r *run) nextSlice(ctx context.Context, g leaf.Grid, old *cache.Entry) (*pass, error) {
	r.turn.Expect(max(r.ticket.Cost-r.turn.Worked(), 0))
	if err := r.turn.Wait(ctx); err != nil {
		return nil, err
	}
	defer func() { r.turn.End(); r.worked = max(r.worked, r.turn.Worked()) }()
	defer r.memory.release()
	for {
		steps := min(g.N, r.width())
		p, err := r.evaluateOn(ctx, g.Slice(0, steps), old)
		if err == nil {
			r.widen(steps, r.memory.peak)
		}
		if steps <= leastWidth || !r.sliceable() || !r.mayFitInTurns(err) {
			return p, err
		}
		r.narrow(steps)
		if g.Start == r.want.Start {
			clear(r.fixed) // The next try may have other sources.
		}
	}
}

// skip drops the first steps of a pass.
func (p *pass) skip(steps int) {
	if steps == 0 {
		return
	}
	p.Grid = p.Grid.Slice(steps, p.Grid.N)
	for i := range p.Matrix {
		s := &p.Matrix[i]
		s.Floats = slices.DeleteFunc(s.Floats, func(at promql.FPoint) bool { return at.T < p.Grid.Start })
		s.Histograms = slices.DeleteFunc(s.Histograms, func(at promql.HPoint) bool { return at.T < p.Grid.Start })
	}
	p.Matrix = slices.DeleteFunc(p.Matrix, func(s promql.Series) bool { return len(s.Floats)+len(s.Histograms) == 0 })
}

func (r *run) fixedBytes() (bytes int) {
	for _, res := range r.fixed {
		bytes += answerBytes(res.Matrix)
	}
	return bytes
}

func answerBytes(m promql.Matrix) (bytes int) {
	for _, s := range m {
		bytes += 64 + int(s.Metric.ByteSize()) + pointBytes*len(s.Floats)
		for _, p := range s.Histograms {
			bytes += pointBytes + p.H.Size()
		}
	}
	return bytes
}

// judgeSlice holds each leaf to the source that it had in p. It returns newSources unless p may follow all, which is nil
// for the first slice.
func (r *run) judgeSlice(all, p *pass) (err error) {
	evidence := make([]gather.Evidence, len(p.answers))
	for i := range p.answers {
		a, rd := &p.answers[i], &r.reads[i]
		evidence[i] = a.Evidence
		if all != nil && all.answers[i].Summary != a.Summary {
			err = newSources
		}
		rd.Candidates = from(rd.Candidates, a.Summary)
		if a.Miss.Summary != nil {
			r.missed(i, a)
		}
	}
	if all == nil || err != nil {
		return err
	}
	_, broken := gather.Judge(min(all.version, p.version), evidence)
	for _, i := range broken {
		err = newSources
		r.reads[i].Candidates = r.reads[i].Candidates[1:]
	}
	return err
}

// from returns the candidates from s on, or none if s is nil.
func from(candidates []*plan.Summary, s *plan.Summary) []*plan.Summary {
	if s == nil {
		return nil
	}
	return candidates[slices.Index(candidates, s):]
}

// A miss is what is known of the candidates that a leaf no longer tries.
type miss struct {
	gather.Miss
	unsketchable bool
}

func (r *run) missed(i int, a *gather.Answer) {
	if r.misses == nil {
		r.misses = map[int]miss{}
	}
	r.misses[i] = miss{a.Miss, a.Unsketchable || r.misses[i].unsketchable}
}

// followedBy extends a pass, which may be nil, by the next slice. It leaves out the results, and drops the leaves' series and samples.
func (p *pass) followedBy(next *pass) *pass {
	for i := range next.answers {
		next.answers[i].Result = partial.Result{Notes: next.answers[i].Result.Notes}
	}
	if next.raw != nil {
		next.raw.held = nil
	}
	if p == nil {
		return next
	}
	p.Grid.N += next.Grid.N
	p.version = min(p.version, next.version)
	p.ErrorBound = max(p.ErrorBound, next.ErrorBound)
	p.NearFloor = p.NearFloor || next.NearFloor
	p.Changed = min(p.Changed, next.Changed)
	p.TimedFrom = min(p.TimedFrom, next.TimedFrom)
	p.raised.Append(next.raised)
	for i := range p.answers {
		a, b, s := &p.answers[i], &next.answers[i], &p.Sources[i]
		a.From = max(a.From, b.From)
		a.To = min(a.To, b.To)
		a.Oldest = min(a.Oldest, b.Oldest)
		a.Floor = max(a.Floor, b.Floor)
		a.Floors = a.Floors.With(b.Floors)
		a.Suspects = a.Suspects.With(b.Suspects...)
		a.Result.Notes.Merge(b.Result.Notes)
		a.Series = max(a.Series, b.Series)
		a.Samples = a.Samples + b.Samples
		s.Series = a.Series
		s.Groups = max(s.Groups, next.Sources[i].Groups)
		if b.FloorSum != s.FloorSum {
			s.FloorSum = math.MaxInt64 // The slices saw different floors, so it must equal neither.
		}
		for k, at := range b.Positions {
			s.Positions[k] = earlier(s.Positions[k], at)
		}
	}
	p.raw = p.raw.followedBy(next.raw)
	return p
}

// earlier returns a position that both reads reflect. Of two epochs, either may be a branch of the log that was cut off.
func earlier(a, b cluster.Position) cluster.Position {
	if a.Epoch != b.Epoch {
		return cluster.Nowhere() // The zero position is that of a shard that was not read
	}
	return cluster.Position{Epoch: a.Epoch, Index: min(a.Index, b.Index)}
}

func (r *run) conclude(all *pass, results []promql.Matrix) *pass {
	all.Matrix = concatenated(results)
	all.value = all.Matrix
	r.annotate(all)
	return all
}

// reuseFixed gives every slice the same result of a leaf whose times do not depend on the slice, as under an @. Read
// again, it would cost more, and a topk at the live edge could choose other series halfway.
func (r *run) reuseFixed(p *pass) {
	if r.fixed == nil || p.Grid == r.want {
		return
	}
	for i, part := range r.q.Parts {
		res := &p.answers[i].Result
		if read, _ := part.Grids(p.Grid); read != r.reads[i].Cover {
			continue
		}
		if _, known := r.fixed[i]; !known {
			r.fixed[i] = *res
		}
		*res = r.fixed[i]
		res.Matrix = slices.Clone(res.Matrix) // Its times are about to be shifted.
		for k, s := range res.Matrix {
			res.Matrix[k].Floats, res.Matrix[k].Histograms = slices.Clone(s.Floats), slices.Clone(s.Histograms)
		}
	}
}
