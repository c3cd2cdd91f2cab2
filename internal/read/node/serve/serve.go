// Package serve answers gateways' reads on a node: leaves from summaries or by
// the exact path, raw samples, and look-ups.
//
// A shard is in an answer only if it was in sync before the read, and peers have confirmed that
// since the request came or the gateway will by the news or by witnesses. The plan version and each shard's position are taken
// before the read, so the data is at least as new as the answer says. Nothing is
// answered until the node has caught up with the plan.
//
// A small read runs at once, on the goroutine that received it. A large one takes
// turns by its class, spreads over the free cores, stops when it is cancelled and
// has a memory limit. No read is refused for load: every reply tells the pressure,
// and gateways admit queries by it. This is the node's side of the read path.
package serve

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/contain"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/pattern/compiler"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/kernel"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/moves"
	"harborline.example/tidemark/internal/tenant"
)

// Shards lends the node's replicas for reading.
type Shards interface {
	// BeginRead returns false if the replica is not in sync or has no lease.
	BeginRead(cluster.ShardID) (sh *store.Shard, ticket uint64, ok bool)
	// EndRead reports whether what was read since BeginRead may be used.
	EndRead(id cluster.ShardID, ticket uint64) bool
	// Damaged reports a replica that must be replaced.
	Damaged(cluster.ShardID, error)
}

// Plans gives the applied plan, or nil until the node has caught up.
type Plans interface {
	Plan() *plan.Plan
}

// SummaryReader folds one shard's part of a summary into t, if it is covered.
// It sets a's Status, From and To, and changes t only if the status is OK.
type SummaryReader = func(ctx context.Context, t *partial.Table, sh *store.Shard, a *shardapi.Attest) (scan.Cost, error)

// ErrSummaryLost is inside the error of a SummaryReader whose shard has just lost its coverage. Another replica may answer.
var ErrSummaryLost = errors.New("the summary is lost here")

// Summaries holds the node's summaries.
type Summaries interface {
	// Reader returns nil if the read's summary is not held or does not serve its leaf.
	Reader(*shardapi.Read) SummaryReader
}

// Config is what a Service needs.
type Config struct {
	Shards    Shards
	Peers     Peers // nil if the shards have no other copy
	Plans     Plans
	Summaries Summaries // nil if the node keeps none
	// Lags, if set, reports whether Shards.BeginRead might wait.
	Lags func(cluster.ShardID) bool
	// BeginProbe, if set, stands in for Shards.BeginRead where a read asks only whether a shard answers.
	BeginProbe func(cluster.ShardID) (sh *store.Shard, ticket uint64, ok bool)
	// Started is since when this process has had the data folder to itself. The default is now.
	Started time.Time
	// Map, if set, gives the cluster's map, or nil.
	Map func() *cluster.Map
	// Memory bounds the results of all running queries, in bytes; one query may have half. The default is 1 GiB.
	Memory int64
	// Budget is the process', which may have less than Memory to spare. It may be nil.
	Budget *memory.Budget
	// QueryLimit, if set, returns what one query may have on a node that is nearly full of series. It must be quick.
	QueryLimit func() int64
	Cores      *sched.Cores // by default the process'
	// OnRead, if set, is told what each shard's part of a read has cost. The metric is empty unless the read is a leaf of one.
	OnRead func(shard cluster.ShardID, metric string, worked time.Duration)
	// CPU, if set, returns the node's cluster.Effort.CPU.
	CPU        func() int64
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

const (
	cachedLeaves  = 1 << 14
	maxCachedLeaf = 8 << 10 // bytes
)

// Service answers reads. It is safe for concurrent use.
type Service struct {
	cfg      Config
	memory   *readMemory
	leaves   *lru.Cache[string, *leaf.Leaf] // by key, since compiling a matcher can cost more than the read
	sighted  [cachedLeaves]atomic.Uint64    // hashes of keys that were not in leaves
	costs    readCosts
	scans    scans
	guard    *contain.Guard
	patterns *compiler.Compiler
	metrics  *metrics
}

// New returns a Service. It has no background work.
func New(cfg Config) *Service {
	if cfg.Memory <= 0 {
		cfg.Memory = 1 << 30
	}
	if cfg.Started.IsZero() {
		cfg.Started = time.Now()
	}
	cfg.Peers = cmp.Or[Peers](cfg.Peers, noPeers{})
	cfg.Cores = cmp.Or(cfg.Cores, sched.Process())
	if cfg.Map == nil {
		cfg.Map = func() *cluster.Map { return nil }
	}
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	leaves, _ := lru.New[string, *leaf.Leaf](cachedLeaves) // fails only for a size below 1
	s := &Service{cfg: cfg, memory: newMemory(cfg.Budget, cfg.Memory), leaves: leaves, guard: contain.NewGuard()}
	s.patterns = compiler.New(cfg.Cores, cfg.Budget)
	if cfg.QueryLimit != nil {
		s.memory.queryLimit = cfg.QueryLimit
	}
	s.metrics = newMetrics(cfg.Registerer, s)
	return s
}

// trust replaces a position by cluster.Nowhere if the gateway got it before this process started, since the data folder may
// have been restored meanwhile. Otherwise it returns the uptime for the reply. See shardapi.Uptime.
func (s *Service) trust(at *cluster.Position, age time.Duration) shardapi.Uptime {
	if *at == (cluster.Position{}) {
		return 0
	}
	uptime := time.Since(s.cfg.Started)
	if age >= uptime {
		*at = cluster.Nowhere()
		return 0
	}
	return shardapi.Uptime(uptime)
}

// Register makes srv answer the calls of package shardapi.
func (s *Service) Register(srv *rpc.Server) {
	srv.Handle(shardapi.ReadMethod, handler(s, func(r *shardapi.Request, b []byte) error { return r.DecodeWith(b, s.leafOf) }, (*query).read))
	srv.Handle(shardapi.SamplesMethod, handler(s, (*shardapi.SamplesRequest).Decode, (*query).samples))
	srv.Handle(shardapi.LookupMethod, handler(s, (*shardapi.LookupRequest).Decode, (*query).lookup))
	srv.Handle(shardapi.PageMethod, handler(s, (*shardapi.PageRequest).Decode, (*query).page))
	srv.Accept(shardapi.NewsMethod, s.news)
	srv.Accept(shardapi.PermitsMethod, s.tellPermits)
	srv.Handle(shardapi.RegistersMethod, s.registers)
	srv.Handle(shardapi.ChangesMethod, s.changes)
	srv.Handle(shardapi.ClockMethod, tellTime)
}

// handler keeps a query's memory until there is room for its reply.
func handler[Q any, A interface{ Append([]byte) []byte }](s *Service, decode func(*Q, []byte) error, answer func(*query, *Q) (A, error)) rpc.Handler {
	return func(ctx context.Context, b []byte) ([]byte, error) {
		var req Q
		if err := decode(&req, b); err != nil {
			// Unless the request is over a limit, a replica of another release may understand it.
			return nil, fault.New(cmp.Or(fault.KindOf(err), fault.KindRefused), "%w", err)
		}
		q := s.newQuery(ctx)
		defer q.held.release()
		resp, err := answer(q, &req)
		if err != nil {
			return nil, err
		}
		reply := resp.Append(make([]byte, 0, 1024))
		return reply, s.memory.holdReply(ctx, int64(len(reply)))
	}
}

func (s *Service) leafOf(key []byte) (*leaf.Leaf, error) {
	if l, ok := s.leaves.Get(string(key)); ok {
		return l, nil
	}
	l, err := leaf.Decode(key)
	if err != nil {
		return nil, err
	}
	// A gateway sends only what its own release can evaluate, so another replica may know the expression.
	if _, err := kernel.Compile(l); err != nil {
		return nil, fault.Refused("this node's release cannot evaluate the %w", err)
	}
	// A shared round's leaf, like a query that never repeats, is seen once and would only push others out.
	h := xxhash.Sum64(key)
	if len(key) <= maxCachedLeaf && l.Bytes() <= maxCachedLeaf && s.sighted[h%cachedLeaves].Swap(h) == h {
		s.leaves.Add(l.Key(), l)
	}
	return l, nil
}

// query is one request while it is being answered.
type query struct {
	*Service
	ctx     context.Context
	arrived time.Duration // by Peers.Now
	held    allowance
	class   sched.Class
	owner   tenant.Scope
	metric  string // of the leaf that is being read
	byNews  bool   // likewise, as in shardapi.Read
	isProbe bool   // likewise
	plan    *plan.Plan
	worker  *sched.Worker // of the goroutine that received it

	witnessed  bool             // as byNews
	permits    *cluster.Permits // that the reply tells, or nil
	confirming time.Duration    // for which it has waited for peers
}

func (s *Service) newQuery(ctx context.Context) *query {
	return &query{Service: s, ctx: ctx, arrived: s.cfg.Peers.Now(), held: allowance{memory: s.memory}}
}

// begin starts the work. Unless it fails, the caller must end q.worker. Fresh work can come in any amount, so even its first turn is queued.
func (q *query) begin(class sched.Class, owner tenant.ID, selectors ...[]*labels.Matcher) error {
	if err := q.patterns.Ready(q.ctx, owner.Scope(), class, selectors...); err != nil {
		return err
	}
	q.plan = q.cfg.Plans.Plan()
	if q.plan == nil {
		return fault.Refused("the node is still catching up with the plan; retry in a few seconds")
	}
	q.class = class
	q.owner = owner.Scope()
	q.held.open(q.owner)
	q.worker = q.cfg.Cores.BeginFor(q.owner, class)
	if class == sched.Fresh {
		return q.worker.Wait(q.ctx)
	}
	return nil
}

// compile readies a leaf's matchers once the work has begun. It holds no turn while it waits.
func (q *query) compile(l *leaf.Leaf) (err error) {
	if !pattern.IsCostly(l.Matchers) {
		return q.patterns.Ready(q.ctx, q.owner, q.class, l.Matchers)
	}
	q.worker.Block(func() { err = q.patterns.Ready(q.ctx, l.Tenant().Scope(), q.class, l.Matchers) })
	return err
}

// source is one shard that is open for a read.
type source struct {
	*store.Shard
	ticket    uint64
	byPeers   bool // they must confirm the read
	attest    *shardapi.Attest
	since     cluster.Position
	admission moves.ReadAdmission
	piece     *piece // or nil
	failed    error  // guarded by the job's lock while one runs
}

// attested runs read over those of the shards that can be read, and says which
// they were. Their data is merged, so if one is lost on the way, read is run
// again without it, and must then start afresh.
func (q *query) attested(asks []shardapi.Ask, route *routing, read func([]source) error) ([]shardapi.Attest, error) {
	defer q.tellCost(asks, q.worker.Worked())
	attests := make([]shardapi.Attest, len(asks))
	sources := make([]source, 0, len(asks))
	var byPeers []cluster.ShardID
	for i, ask := range asks {
		attests[i].ID = ask.ID
		sh, ticket, ok := q.beginRead(ask.ID)
		if !ok {
			continue
		}
		src := source{Shard: sh, ticket: ticket, byPeers: q.needsPeers(ask.ID, sh), attest: &attests[i], since: ask.Since}
		attests[i] = shardapi.Attest{ID: ask.ID, Status: shardapi.OK, Position: sh.Position(), Floor: sh.Floor()}
		if !q.admit(&src, route) {
			continue
		}
		sources = append(sources, src)
		if src.byPeers {
			byPeers = append(byPeers, ask.ID)
		}
	}
	q.cfg.Peers.Ask(q.arrived, byPeers...)
	for before := q.held.used.Load(); ; {
		err := read(sources)
		n := len(sources)
		q.awaitPeers(byPeers)
		var holds bool
		sources, holds = q.readmit(sources, route)
		sources = q.stillValid(sources)
		mustWait := errors.Is(err, errNodeFull)
		if err != nil && !isShardFault(err) && !mustWait {
			q.held.shrink(before)
			return nil, err
		}
		if len(sources) == n && holds && !mustWait {
			return attests, err
		}
		q.held.shrink(before)
		if mustWait {
			if err := q.awaitPlace(); err != nil {
				return nil, err
			}
		}
	}
}

// beginRead counts a backup's catching up as the writes' work, not as the query's.
func (q *query) beginRead(id cluster.ShardID) (sh *store.Shard, ticket uint64, ok bool) {
	if q.isProbe && q.cfg.BeginProbe != nil {
		return q.cfg.BeginProbe(id)
	}
	if q.cfg.Lags == nil || !q.cfg.Lags(id) {
		return q.cfg.Shards.BeginRead(id)
	}
	q.worker.Block(func() { sh, ticket, ok = q.cfg.Shards.BeginRead(id) })
	return sh, ticket, ok
}

// tellCost gives each shard an equal part of the work done since before.
func (q *query) tellCost(asks []shardapi.Ask, before time.Duration) {
	if q.cfg.OnRead == nil {
		return
	}
	worked := q.worker.Worked() - before
	for _, ask := range asks {
		q.cfg.OnRead(ask.ID, q.metric, worked/time.Duration(len(asks)))
	}
}

// stillValid returns the sources that were read without a fault and still have their leases.
func (q *query) stillValid(sources []source) []source {
	valid := sources[:0]
	for _, src := range sources {
		id := src.attest.ID
		if errors.Is(src.failed, store.ErrCorrupt) {
			q.cfg.Logger.Error("a read found damaged data", "shard", id, "err", src.failed)
			q.cfg.Shards.Damaged(id, src.failed)
		}
		confirmed := !src.byPeers || q.cfg.Peers.Confirmed(q.arrived, id)
		if src.failed == nil && confirmed && q.cfg.Shards.EndRead(id, src.ticket) {
			src.attest.Floor = src.Floor() // A sweep during the read has taken samples from it.
			valid = append(valid, src)
		} else {
			*src.attest = shardapi.Attest{ID: id, Status: shardapi.Unavailable}
		}
	}
	return valid
}

// isShardFault reports whether err is one replica's trouble, which another would not have.
func isShardFault(err error) bool {
	return errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrClosed) || errors.Is(err, ErrSummaryLost)
}

func asksOf(ids []cluster.ShardID) []shardapi.Ask {
	asks := make([]shardapi.Ask, len(ids))
	for i, id := range ids {
		asks[i].ID = id
	}
	return asks
}
