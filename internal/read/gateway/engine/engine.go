package engine

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"golang.org/x/time/rate"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/contain"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/inspect/running"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/pattern/compiler"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/read/gateway/cache"
	"harborline.example/tidemark/internal/read/gateway/exchange"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/gateway/timing"
	"harborline.example/tidemark/internal/read/shared/split"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/tenant"
)

const (
	// DefaultLookback is how far back an instant selector looks, in milliseconds, unless the request says.
	DefaultLookback = 5 * 60_000
	// DefaultMemory is the default of Config.Memory.
	DefaultMemory = 4 << 30
	// MaxPoints is the most intervals between the steps of a range, as in Prometheus.
	MaxPoints = 11_000
	// MaxSubquerySteps is the most steps that one subquery may take over a whole range.
	MaxSubquerySteps = 2_000_000
	// maxTime bounds times and steps, in milliseconds, so that sums of a few of them cannot overflow.
	maxTime = 1 << 58
)

// Source is a member's knowledge of the cluster, as member.Agent has it.
type Source = gather.Source

// Config is what an Engine needs. Source and Pool are required.
type Config struct {
	Source Source
	Pool   gather.Caller
	Demand *demand.Table // is told of every leaf of every query that is not Exact
	Cores  *sched.Cores  // by default the process'
	Now    func() time.Time
	// Tenants says whose series a request may read.
	Tenants tenant.Source
	// Floor returns the time before which a tenant's samples are past its own retention. It may be nil.
	Floor func(tenant.ID) int64
	// AwaitFloors returns once Floor knows every tenant's, or fails. It may be nil.
	// If they may be outdated, it returns a check for after each read.
	AwaitFloors func(context.Context) (recheck func() error, _ error)
	// NoteRead is told of stored selectors, and of the labels that their results keep. It may be nil.
	NoteRead func(ms []*labels.Matcher, kept []string, keepsAll bool)
	// NoteDashboard is told too, if a dashboard has asked. It may be nil.
	NoteDashboard func(dashboard string, ms []*labels.Matcher)
	// OnSmallRead is as in gather.Config.
	OnSmallRead func(sched.Class, time.Duration)
	// Skew is how far the nodes' clocks, with which the windows of summaries move, are ahead of Now. It may be nil.
	Skew func() time.Duration
	// InDoubt returns, in order, the shards whose answers get a warning that they may be stale. It may be nil.
	InDoubt func() []cluster.ShardID
	// Memory is in bytes. Running queries may take half of it, those that have queued a quarter more, and cached
	// results a quarter. One query may hold a quarter at a time.
	Memory   int64
	Budget   *memory.Budget // the process', which may have less than Memory to spare; it may be nil
	NoCache  bool           // turns the result cache off, to measure what it earns
	Timeout  time.Duration  // how long a query waits out a failover; 0 means gather.DefaultTimeout
	HotReads int            // reads a second from which a summary's queries share rounds; 0 means gather.DefaultHotReads
	Syntax   parser.Options // the zero value is Prometheus' default
	// Exchange is how to share cached results with other gateways. New fills in what Config already says.
	Exchange exchange.Config

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Engine answers queries and look-ups. It has no background work.
type Engine struct {
	cfg      Config
	parser   parser.Parser
	promql   *promql.Engine
	gatherer *gather.Gatherer
	contain  func(work func()) error // for work outside a request

	records        *cache.LRU[splitKey, *record]
	splits         *cache.LRU[*record, *query]
	results        *cache.Results
	drift          *cache.LRU[driftKey, *drift]
	owners         *cache.LRU[ownerKey, plan.Owner]
	lateness       *cache.Lateness
	exchange       *exchange.Exchange
	rounds         [64]cache.Rounds[Request, *outcome] // by the hash of the text, so that few queries share a lock
	admission      *sched.Admission
	patterns       *compiler.Compiler
	sightings      sightings
	releases       releases
	unparsed       *unparsed
	looks          *rate.Limiter               // of slow queries for their summaries
	counted        atomic.Pointer[cluster.Map] // the last map whose gateways the caches were told of
	running        *memory.Pool                // what queries have been charged
	large          largeQueue
	widest         int // the most steps to evaluate at once, however little memory they take
	breadths       breadths
	joinClasses    joinClasses
	leastExchanged int64
	leastDelegated int64
	leastPatched   int64
	leastGain      int64 // for which a join is sent to the shards

	answers, cacheUses, evaluations, shed    *prometheus.CounterVec
	sharedRounds, overtaken, patches         prometheus.Counter
	queued, slices, sentJoins, narrowedJoins prometheus.Counter
}

// New returns an Engine.
func New(cfg Config) *Engine {
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	if cfg.InDoubt == nil {
		cfg.InDoubt = func() []cluster.ShardID { return nil }
	}
	if cfg.Memory == 0 {
		cfg.Memory = DefaultMemory
	}
	if cfg.Demand == nil {
		cfg.Demand = demand.New(demand.Config{Now: cfg.Now, Skew: cfg.Skew})
	}
	guard := contain.NewGuard()
	guard.Register(cfg.Registerer, "gateway")
	contained := guard.With(cfg.Logger)
	e := &Engine{
		contain: contained,
		cfg:     cfg,
		parser:  parser.NewParser(cfg.Syntax),
		gatherer: gather.New(gather.Config{
			Source: cfg.Source, Pool: cfg.Pool, Timeout: cfg.Timeout, HotReads: cfg.HotReads, Contain: contained, Registerer: cfg.Registerer,
			OnSmallRead: cfg.OnSmallRead,
		}),
		splits:         cache.NewBriefLRU[*record, *query](cfg.Memory/64, splitIdle, func(r *record) tenant.Scope { return r.scope }).Within(cfg.Budget, "parsed queries"),
		records:        cache.NewLRU[splitKey, *record](cfg.Memory/16, func(k splitKey) tenant.Scope { return k.scope }).Within(cfg.Budget, "parsed queries"),
		results:        cache.NewResults(cfg.Memory / 4).Within(cfg.Budget),
		drift:          cache.NewLRU[driftKey, *drift](cfg.Memory/256, func(k driftKey) tenant.Scope { return k.scope }).Within(cfg.Budget, "parsed queries"),
		owners:         cache.NewLRU[ownerKey, plan.Owner](cfg.Memory/256, func(k ownerKey) tenant.Scope { return k.scope }).Within(cfg.Budget, "parsed queries"),
		unparsed:       newUnparsed(),
		lateness:       cache.NewLateness(),
		leastDelegated: leastDelegated,
		leastPatched:   leastPatched,
		leastExchanged: leastExchanged,
		admission:      sched.NewAdmission(cmp.Or(cfg.Cores, sched.Process()), int(cfg.Memory/openBytes), cfg.Now),
		patterns:       compiler.New(cmp.Or(cfg.Cores, sched.Process()), cfg.Budget),
		looks:          rate.NewLimiter(maxLooks, maxLooks),
		large:          largeQueue{turns: sched.New(largeTurns), unsent: answerPool(cfg), brief: answerPool(cfg), pages: pagePool(cfg)},
		running:        cfg.Budget.Pool("queries", memory.Limits{Sure: cfg.Memory / 16}),
		widest:         math.MaxInt,
		leastGain:      secondRoundCost,
		promql: promql.NewEngine(promql.EngineOpts{
			Logger: cfg.Logger, MaxSamples: int(cfg.Memory / 4 / pointBytes), Timeout: math.MaxInt64, // The caller's context sets the timeout.
			Parser: pattern.Parser(parser.NewParser(parser.Options{})), EnableAtModifier: true, EnableNegativeOffset: true,
			NoStepSubqueryIntervalFn: func(int64) int64 { return split.SubqueryStep },
		}),
	}
	x := cfg.Exchange
	x.Pool = cfg.Pool
	x.Results = e.results
	x.Answer = e.answerFor
	x.Now = cfg.Now
	x.Registerer = cfg.Registerer
	x.Contain = contained
	e.exchange = exchange.New(x)
	e.register(promauto.With(cfg.Registerer))
	return e
}

func (e *Engine) register(f promauto.Factory) {
	counter := func(name, help, label string) *prometheus.CounterVec {
		return f.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	e.answers = counter("tidemark_engine_answers_total", "Queries answered, by path.", "path")
	e.cacheUses = counter("tidemark_engine_cache_requests_total",
		"Cacheable range queries: a hit, a hit that needed a longer tail, a discarded entry, or a miss.", "result")
	e.patches = f.NewCounter(prometheus.CounterOpts{
		Name: "tidemark_engine_patches_total", Help: "Leaves of which a refresh read only the new steps, and the groups with late series.",
	})
	e.evaluations = counter("tidemark_engine_evaluations_total",
		"Evaluations above the leaves, by evaluator: none for a query that is one leaf, columns, or prometheus.", "evaluator")
	e.sharedRounds = f.NewCounter(prometheus.CounterOpts{
		Name: "tidemark_engine_shared_queries_total", Help: "Queries that shared the evaluation of an identical one.",
	})
	e.shed = counter("tidemark_engine_shed_queries_total", "Queries that this gateway refused for overload.", "class")
	e.overtaken = f.NewCounter(prometheus.CounterOpts{
		Name: "tidemark_engine_overtaken_queries_total", Help: "Slow queries that left the exact path because their summaries became ready.",
	})
	e.queued = f.NewCounter(prometheus.CounterOpts{
		Name: "tidemark_engine_queued_queries_total", Help: "Queries that took turns because they did not fit in memory, alone or beside others.",
	})
	e.narrowedJoins = f.NewCounter(prometheus.CounterOpts{
		Name: "tidemark_engine_narrowed_joins_total", Help: "Joins whose large side was read only for the keys of the small one.",
	})
	e.sentJoins = f.NewCounter(prometheus.CounterOpts{
		Name: "tidemark_engine_shard_joins_total", Help: "Joins whose info side was sent to the shards.",
	})
	e.slices = f.NewCounter(prometheus.CounterOpts{
		Name: "tidemark_engine_slices_total", Help: "Slices of time in which ranges were evaluated that did not fit in memory whole.",
	})
	f.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_engine_cache_bytes", Help: "Memory held by cached results."},
		func() float64 { return float64(e.results.Bytes()) })
}

// Query answers a PromQL query.
func (e *Engine) Query(ctx context.Context, asked Request) (*Result, error) {
	for {
		res, err := e.tryQuery(ctx, asked)
		uneven, isUneven := errors.AsType[unevenFloors](err)
		if !isUneven {
			return res, err
		}
		asked.commonFloor = uneven.highest
	}
}

func (e *Engine) tryQuery(ctx context.Context, asked Request) (*Result, error) {
	q, req, err := e.prepareFor(ctx, asked)
	if err == nil {
		err = e.compile(ctx, q, req)
	}
	if err != nil {
		return nil, err
	}
	if req.reachesExpired {
		if res, err := e.answerAcrossFloor(ctx, asked, req); res != nil || err != nil {
			return res, err
		}
	}
	req.forbidden = req.forbidden || (!req.Exact && e.forbids(req))
	timing.Of(ctx).Lap(timing.Parse)
	e.noteReads(ctx, q, req)
	if len(q.Parameters) > 0 && !req.reachesExpired {
		if res, err := e.answerSettled(ctx, q, &req); err != nil {
			return nil, err
		} else if res != nil {
			e.warnIfInDoubt(q, res)
			return res, e.holdAnswer(ctx, req, res)
		}
	}
	return e.answer(ctx, q, req)
}

// compile readies the regular expressions of a query's leaves.
func (e *Engine) compile(ctx context.Context, q *query, req Request) error {
	for _, part := range q.Parts {
		if err := e.patterns.Ready(ctx, req.scope, sched.Fresh, part.Leaf.Matchers); err != nil {
			return err
		}
	}
	return nil
}

// answer runs a query as it is split, and counts it as demand.
func (e *Engine) answer(ctx context.Context, q *query, req Request) (*Result, error) {
	dashboard := req.Dashboard
	req.Dashboard = ""
	r := run{e: e, q: q, req: req, memory: account{e: e}, dashboard: dashboard, arrived: time.Now()}
	out, err := r.answer(ctx)
	if out != nil {
		q = out.q
	}
	// A query that was refused, timed out or passed a limit still shows demand, and a summary is its cure. One that was stopped does not.
	// A delegated one has shown it at its home.
	kind := fault.KindOf(err)
	if !req.Exact && (out == nil || !out.delegated) && (err == nil || kind == fault.KindRefused || kind == fault.KindLimit || (ctx.Err() != nil && !errors.Is(context.Cause(ctx), running.ErrStopped))) {
		e.recordDemand(q, req, out, dashboard, kind == fault.KindLimit)
	}
	if err != nil {
		return nil, err
	}
	if !req.delegated {
		e.answers.WithLabelValues(out.Trace.Path).Inc()
	}
	res := out.Result
	res.Class = r.ticket.Class
	e.warnIfInDoubt(q, &res)
	return &res, nil
}

// onNodes returns what the nodes' clocks show at a time, in milliseconds.
func (e *Engine) onNodes(t time.Time) int64 {
	if e.cfg.Skew != nil {
		t = t.Add(e.cfg.Skew())
	}
	return t.UnixMilli()
}

func (e *Engine) countGateways(m *cluster.Map) {
	if e.counted.Load() == m {
		return
	}
	e.counted.Store(m)
	n := m.CountLive(cluster.Gateway)
	e.records.ShareLoad(n)
	e.results.ShareLoad(n)
}

func (e *Engine) recordDemand(q *query, req Request, out *outcome, dashboard string, tooLarge bool) {
	root := cmp.Or(req.whole, gridOf(req))
	requests := 1 + e.unparsed.take(req, e.onNodes(e.cfg.Now()))
	for i, part := range q.Parts {
		if out == nil && part.Leaf.Slow() { // Its summary would match the same series again and again, while others wait to warm.
			continue
		}
		if tooLarge && part.Leaf.Op.PerSeries() { // A summary would return as much.
			continue
		}
		o := demand.Observation{Leaf: part.Leaf, Request: root, Course: q.Course(part, root), Dashboard: dashboard, Proven: req.proven, Recurring: req.Recurring}
		if req.NoSketch {
			o.Leaf = o.Leaf.Exact()
		}
		o.Grid, _ = part.Grids(root)
		if out != nil {
			s := out.sources[i]
			if out.unsketchable[i] && s.Summary == 0 {
				o.Leaf = o.Leaf.Exact()
			}
			o.Summary = s.Summary
			o.Series = s.Series
			o.Groups = s.Groups
			o.Samples = out.Trace.Leaves[i].Samples
		}
		for range requests {
			e.record(req, o)
		}
	}
}
