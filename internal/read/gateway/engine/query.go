package engine

import (
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/split"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/tenant"
)

type splitKey struct {
	scope        tenant.Scope
	everyReplica bool
	onlySamples  bool
	mode         split.Mode
	text         string
	lookback     int64
	step         int64 // only if the text has been split for another, and that is ByStep
	scale        int
	instant      bool
}

// A query is a split, with what this gateway has learned about its leaves.
type query struct {
	*split.Query
	exprs []string // the leaves as PromQL
	// lastHit is when a summary last answered each leaf, in milliseconds.
	lastHit    []atomic.Int64
	lastSource []atomic.Uint64 // the summary of each leaf's last answer, or 0
	windows    []servedWindows // by leaf
	lastAsked  atomic.Int64    // in milliseconds, and not with Exact
	lastNoted  atomic.Int64    // when Config.NoteRead was told of it, in milliseconds
	history    *sched.History
	fetched    atomic.Int64   // one more than the bytes of its last run's large replies, or 0
	sizes      []atomic.Int64 // the series that each leaf last read; only for a query with joins
	refuted    atomic.Int64   // when the data last contradicted what its mode assumes, in milliseconds
	width      atomic.Int64   // the most steps that are expected to fit in memory; 0 until some have not
	served     atomic.Uint64  // the nameOf the last values of its parameters that summaries of their own answered
	noStandby  atomic.Bool    // its samples are too many for one
	mode       split.Mode
	step       int64  // that it was split for
	shape      uint64 // of its selectors
	kept       bool   // its results are worth caching
}

// prepare checks a request, fills in its defaults and splits its query.
func (e *Engine) prepare(req Request) (*query, Request, error) {
	if req.Step == 0 {
		req.Start = req.End
	}
	req.Exact = req.Exact || req.EveryReplica || strings.Contains(req.Query, batch.StreamsMatcher)
	if req.Lookback <= 0 {
		req.Lookback = DefaultLookback
	}
	switch {
	case req.Step < 0 || req.End < req.Start:
		return nil, req, fault.Invalid("a range needs a positive step, and an end that is not before its start")
	case req.Start < -maxTime || max(req.End, req.Step, req.Lookback) > maxTime:
		return nil, req, fault.Invalid("a time, the step or the lookback is out of range")
	case req.Step > 0 && (req.End-req.Start)/req.Step > MaxPoints:
		return nil, req, fault.Invalid("the range has more than %d steps; use a longer step", MaxPoints)
	}
	q, err := e.split(req, split.Bold)
	for err == nil && q.refuted.Load() != 0 && e.cfg.Now().UnixMilli()-q.refuted.Load() < cautiousFor.Milliseconds() {
		q, err = e.split(req, q.mode+1)
	}
	if err != nil {
		return nil, req, err
	}
	return q, req, q.check(req)
}

func (e *Engine) split(req Request, mode split.Mode) (*query, error) {
	times := split.Times{Start: req.Start, End: req.End, Step: req.Step, Lookback: req.Lookback, OnlySamples: req.onlySamples}
	key, now := splitKey{scope: req.scope, onlySamples: req.onlySamples, mode: mode, text: req.Query, lookback: req.Lookback, scale: times.Scale(), instant: req.Step == 0, everyReplica: req.EveryReplica}, e.cfg.Now()
	q := e.splits.Get(key, now)
	if q != nil && q.ByStep && q.step != req.Step {
		key.step = req.Step
		q = e.splits.Get(key, now)
	}
	if q != nil {
		return q, nil
	}
	if req.Streamed && !req.Rule && mode == split.Bold { // A client's query, which has not been admitted yet.
		if err := e.admission.Screen(req.Query, req.Dashboard); err != nil {
			e.shed.WithLabelValues(sched.Fresh.String()).Inc()
			return nil, err
		}
	}
	p := e.parser
	if req.EveryReplica {
		p = everyReplicaParser{p}
	}
	s, err := mode.SplitFor(req.scope, p, req.Query, times)
	if err != nil {
		return nil, err
	}
	q = &query{Query: s, mode: mode, step: req.Step, lastHit: make([]atomic.Int64, len(s.Parts)), lastSource: make([]atomic.Uint64, len(s.Parts))}
	q.windows = make([]servedWindows, len(s.Parts))
	if len(s.Joins) > 0 {
		q.sizes = make([]atomic.Int64, len(s.Parts))
	}
	bytes := 1024 + 20*len(req.Query)
	for _, part := range s.Parts {
		bytes += max(part.Leaf.Bytes()-1024, 0)
		if part.Asked != part.Leaf {
			bytes += 1024 + part.Asked.Bytes()
		}
		q.exprs = append(q.exprs, part.Asked.Expr())
		q.shape = q.shape*31 + gather.SelectorShape(part.Leaf)
	}
	q.history, q.kept = e.admission.Meet(scoped(req.scope, req.Dashboard), q.shape)
	q.kept = q.kept || e.sightings.again(req.Query)
	if q.kept && !s.Contextual {
		e.splits.Put(key, q, int64(bytes), now)
	}
	return q, nil
}

func (q *query) check(req Request) error {
	if t := q.Above.Type(); req.Step > 0 && t != parser.ValueTypeVector && t != parser.ValueTypeScalar {
		return fault.Invalid("invalid expression type %q for range query, must be Scalar or instant Vector", parser.DocumentedType(t))
	}
	root := gridOf(req)
	if n := q.SubquerySteps(root); n > MaxSubquerySteps {
		return fault.Limit("a subquery would take %d steps; the limit is %d", n, MaxSubquerySteps)
	}
	for _, part := range q.Parts {
		if g, _ := part.Grids(root); g.Start < -2*maxTime || g.Start > 2*maxTime {
			return fault.Invalid("the time of an @ modifier is out of range")
		}
	}
	return nil
}

func gridOf(req Request) leaf.Grid { return leaf.Between(req.Start, req.End, req.Step) }

// sightings has tags of a storm's texts. Those enter the caches only at their second sight, so that texts which never repeat
// push nothing out.
type sightings [1 << 16]atomic.Uint32

// again notes a text in two slots, so that two which take turns do not keep each other out.
func (s *sightings) again(text string) bool {
	h := xxhash.Sum64String(text)
	a, b, tag := &s[uint16(h)], &s[uint16(h>>16)], uint32(h>>32)
	inA, inB := a.Swap(tag) == tag, b.Swap(tag) == tag
	return inA || inB
}
