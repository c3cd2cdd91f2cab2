package engine

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/split"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/tenant"
)

const (
	// A split is dozens of small objects, which every garbage collection visits. After splitIdle those visits have cost more than
	// splitting the text again. Behind a load balancer, most texts come to one gateway less often than that.
	splitIdle = 40 * time.Second
	// A split of over heavySplit bytes, as with long regular expressions, is too slow to make again. It stays with its record.
	heavySplit = 32 << 10
)

type splitKey struct {
	scope        tenant.Scope
	everyReplica bool
	onlySamples  bool
	viewed       string
	mode         split.Mode
	text         string
	lookback     int64
	step         int64 // only if the text has been split for another, and that is ByStep
	scale        int
	instant      bool
}

// A record is what this gateway has learned about one way to split a text. It outlasts the split itself.
type record struct {
	scope     tenant.Scope
	leaves    []leafRecord
	history   *sched.History
	lastAsked atomic.Int64  // in milliseconds, and not with Exact
	lastNoted atomic.Int64  // when Config.NoteRead was told of it, in milliseconds
	notedFor  atomic.Uint64 // a hash of the dashboard that Config.NoteDashboard was last told of
	fetched   atomic.Int64  // one more than the bytes of its last run's large replies, or 0
	refuted   atomic.Int64  // when the data last contradicted what its mode assumes, in milliseconds
	width     atomic.Int64  // the most steps that are expected to fit in memory; 0 until some have not
	served    atomic.Uint64 // the nameOf the last values of its parameters that summaries of their own answered
	noStandby atomic.Bool   // its samples are too many for one
	mode      split.Mode
	onlyStep  int64  // the one step that it holds for, or 0 if it holds for all
	shape     uint64 // of its selectors
	kept      bool   // its results are worth caching
	heavy     *query // nil unless the split is over heavySplit
}

type leafRecord struct {
	lastHit    atomic.Int64  // when a summary last answered, in milliseconds
	lastSource atomic.Uint64 // the summary of the last answer, or 0
	size       atomic.Int64  // the series that it last read
	narrowed   atomic.Int64  // those that it last read for the keys of another side
	windows    servedWindows
}

// split returns a request's query, with the record that its text has or a new one.
func (e *Engine) split(req Request, mode split.Mode) (*query, error) {
	times := split.Times{Start: req.Start, End: req.End, Step: req.Step, Lookback: req.Lookback, OnlySamples: req.onlySamples}
	if view, ok := req.Visible.(PartialView); ok {
		times.OfMetrics = view.Metrics()
	}
	key := splitKey{
		scope: req.scope, onlySamples: req.onlySamples, mode: mode, text: req.Query, lookback: req.Lookback,
		scale: times.Scale(), instant: req.Step == 0, everyReplica: req.EveryReplica, viewed: strings.Join(times.OfMetrics, "\xff"),
	}
	now := e.cfg.Now()
	known := e.records.Get(key, now)
	if known != nil && known.onlyStep != 0 && known.onlyStep != req.Step {
		key.step = req.Step
		known = e.records.Get(key, now)
	}
	if known != nil && known.heavy != nil {
		return known.heavy, nil
	}
	if q := e.splits.Get(known, now); q != nil {
		return q, nil
	}
	if err := e.screen(req, mode, known); err != nil {
		return nil, err
	}
	q, bytes, err := e.parse(req, mode, times)
	if err != nil {
		return nil, err
	}
	if known != nil && len(known.leaves) != len(q.Parts) {
		known = nil
	}
	q.record = known
	if known == nil {
		q.record = e.newRecord(req, mode, q.Query)
	}
	switch {
	case !q.kept || q.Contextual:
	case known != nil:
		e.splits.Put(known, q, bytes, now)
	case bytes > heavySplit:
		q.heavy = q
		e.records.Put(key, q.record, bytes, now)
	default:
		e.splits.Put(q.record, q, bytes, now)
		e.records.Put(key, q.record, int64(512+len(req.Query)+128*len(q.Parts)), now)
	}
	return q, nil
}

// screen may refuse a client's query before it is parsed, unless this gateway has answered it before. known may be nil.
func (e *Engine) screen(req Request, mode split.Mode, known *record) error {
	hasRun := mode != split.Bold || (known != nil && known.fetched.Load() != 0)
	if hasRun || !req.Streamed || (req.Rule && e.admission.JudgesAsRule(req.scope)) {
		return nil
	}
	err := e.admission.Screen(req.scope, req.Query, scoped(req.scope, req.Dashboard))
	if err == nil {
		return nil
	}
	if !req.Exact && !e.unparsed.add(req, e.onNodes(e.cfg.Now())) {
		return nil // Its admission may still refuse it.
	}
	e.shed.WithLabelValues(sched.Fresh.String()).Inc()
	return err
}

// parse returns a query with no record, and about how much memory it takes.
func (e *Engine) parse(req Request, mode split.Mode, times split.Times) (*query, int64, error) {
	p := e.parser
	if req.EveryReplica {
		p = everyReplicaParser{p}
	}
	s, err := mode.SplitFor(req.scope, p, req.Query, times)
	if err != nil {
		return nil, 0, err
	}
	q := &query{Query: s}
	bytes := 1024 + 20*len(req.Query)
	for _, part := range s.Parts {
		bytes += max(part.Leaf.Bytes()-1024, 0)
		if part.Asked != part.Leaf {
			bytes += 1024 + part.Asked.Bytes()
		}
		q.exprs = append(q.exprs, part.Asked.Expr())
	}
	return q, int64(bytes), nil
}

func (e *Engine) newRecord(req Request, mode split.Mode, s *split.Query) *record {
	r := &record{scope: req.scope, mode: mode, leaves: make([]leafRecord, len(s.Parts))}
	if s.ByStep {
		r.onlyStep = req.Step
	}
	for _, part := range s.Parts {
		r.shape = r.shape*31 + gather.SelectorShape(part.Leaf)
	}
	r.history, r.kept = e.admission.Meet(sched.KeyOf(req.scope, req.Query), scoped(req.scope, req.Dashboard), r.shape)
	r.kept = r.kept || e.sightings.again(req.Query)
	return r
}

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
