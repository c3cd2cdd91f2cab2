// Package serve answers gateways' reads on a node: leaves from summaries or by
// the exact path, raw samples, and look-ups.
//
// A shard is in an answer only if it was in sync before the read and still had
// its lease afterwards. The plan version and each shard's position are taken
// before the read, so the data is at least as new as the answer says. Nothing is
// answered until the node has caught up with the plan.
//
// A small read runs on the goroutine that received it. A large one spreads over
// the cores, stops when it is cancelled and has a memory limit. Exact reads
// share three quarters of the cores, small ones first, and long ones take turns
// on those that the machine has spare. Summary reads queue only while the brake
// is on, which also slows the exact ones and, if their queue lasts, sheds them sooner.
package serve

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/partial"
	"harborline.example/tidemark/internal/read/scan"
	"harborline.example/tidemark/internal/read/shardapi"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/spare"
	"harborline.example/tidemark/internal/store"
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

// Summaries holds the node's summaries.
type Summaries interface {
	// Reader returns nil if the read's summary is not held or does not serve its leaf.
	Reader(*shardapi.Read) SummaryReader
}

// Config is what a Service needs.
type Config struct {
	Shards    Shards
	Plans     Plans
	Summaries Summaries // nil if the node keeps none
	// Memory bounds the results of all running queries, in bytes; one query may have half. The default is 1 GiB.
	Memory     int64
	Cores      int          // the default is GOMAXPROCS
	Spare      *spare.Cores // shared with warm-up; by default the service has its own
	Brake      *spare.Brake // may be nil
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

const (
	cachedLeaves  = 1 << 14
	maxCachedLeaf = 4 << 10 // bytes of key
)

// Service answers reads. It is safe for concurrent use.
type Service struct {
	cfg     Config
	gate    *gate
	door    *spare.Door // for summary reads, while the brake is on
	crew    crew
	memory  *memory
	leaves  *lru.Cache[string, *leaf.Leaf] // by key, since compiling a matcher can cost more than the read
	sighted [cachedLeaves]atomic.Uint64    // hashes of keys that were not in leaves
	metrics *metrics
}

// New returns a Service. It has no background work.
func New(cfg Config) *Service {
	if cfg.Memory <= 0 {
		cfg.Memory = 1 << 30
	}
	if cfg.Cores <= 0 {
		cfg.Cores = runtime.GOMAXPROCS(0)
	}
	if cfg.Spare == nil {
		cfg.Spare = spare.New(cfg.Cores)
	}
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	leaves, _ := lru.New[string, *leaf.Leaf](cachedLeaves) // fails only for a size below 1
	s := &Service{cfg: cfg, gate: newGate(cfg.Cores), memory: &memory{limit: cfg.Memory}, leaves: leaves}
	s.gate.brake, s.door = cfg.Brake, spare.NewDoor(cfg.Brake, spare.SummaryReads.Times())
	s.metrics = newMetrics(cfg.Registerer, s)
	return s
}

// Register makes srv answer the calls of package shardapi.
func (s *Service) Register(srv *rpc.Server) {
	srv.Handle(shardapi.ReadMethod, handler(func(r *shardapi.Request, b []byte) error { return r.DecodeWith(b, s.leafOf) }, s.Read))
	srv.Handle(shardapi.SamplesMethod, handler((*shardapi.SamplesRequest).Decode, s.Samples))
	srv.Handle(shardapi.LookupMethod, handler((*shardapi.LookupRequest).Decode, s.Lookup))
}

func handler[Q any, A interface{ Append([]byte) []byte }](
	decode func(*Q, []byte) error, answer func(context.Context, *Q) (A, error),
) func(context.Context, []byte) ([]byte, error) {
	return func(ctx context.Context, b []byte) ([]byte, error) {
		var req Q
		if err := decode(&req, b); err != nil {
			return nil, fault.Invalid("%w", err)
		}
		resp, err := answer(ctx, &req)
		if err != nil {
			return nil, err
		}
		return resp.Append(make([]byte, 0, 1024)), nil
	}
}

func (s *Service) leafOf(key []byte) (*leaf.Leaf, error) {
	if l, ok := s.leaves.Get(string(key)); ok {
		return l, nil
	}
	l, err := leaf.Decode(key)
	// A shared round's leaf, like a query that never repeats, is seen once and would only push others out.
	h := xxhash.Sum64(key)
	if err == nil && len(key) <= maxCachedLeaf && s.sighted[h%cachedLeaves].Swap(h) == h {
		s.leaves.Add(l.Key(), l)
	}
	return l, err
}

// query is one request while it is being answered.
type query struct {
	*Service
	ctx   context.Context
	class shardapi.Class
	plan  *plan.Plan
	held  allowance
	turn  *turn // nil until the query needs the exact path

	arrived time.Time     // at the exact path
	waited  time.Duration // by the goroutine that received it, for a core
	hadTurn atomic.Bool   // among the long reads
}

// begin starts a query. Unless it fails, the caller must call end.
func (s *Service) begin(ctx context.Context, class shardapi.Class) (*query, error) {
	s.cfg.Brake.NoteRead()
	p := s.cfg.Plans.Plan()
	if p == nil {
		return nil, fault.Refused("the node is still catching up with the plan; retry in a few seconds")
	}
	return &query{Service: s, ctx: ctx, class: class, plan: p, held: allowance{memory: s.memory}}, nil
}

func (q *query) end() {
	q.held.shrink(0)
	if q.turn != nil {
		q.turn.leave()
	}
}

// admit asks to use the exact path, unless the query already may.
func (q *query) admit() (err error) {
	if q.turn != nil {
		return nil
	}
	q.arrived = time.Now()
	if q.turn, err = q.gate.admit(q.class); err != nil {
		q.metrics.shed.WithLabelValues(q.class.String()).Inc()
	}
	return err
}

// source is one shard that is open for a read.
type source struct {
	*store.Shard
	ticket uint64
	attest *shardapi.Attest
	since  cluster.Position
	failed error // guarded by the job's lock while one runs
}

// attested runs read over those of the shards that can be read, and says which
// they were. Their data is merged, so if one is lost on the way, read is run
// again without it, and must then start afresh.
func (q *query) attested(asks []shardapi.Ask, read func([]source) error) ([]shardapi.Attest, error) {
	attests := make([]shardapi.Attest, len(asks))
	sources := make([]source, 0, len(asks))
	for i, ask := range asks {
		attests[i].ID = ask.ID
		if sh, ticket, ok := q.cfg.Shards.BeginRead(ask.ID); ok {
			attests[i] = shardapi.Attest{ID: ask.ID, Status: shardapi.OK, Position: sh.Position(), Floor: sh.Floor()}
			sources = append(sources, source{Shard: sh, ticket: ticket, attest: &attests[i], since: ask.Since})
		}
	}
	for before := q.held.used.Load(); ; {
		err := read(sources)
		n := len(sources)
		sources = q.stillValid(sources)
		mustWait := q.class == shardapi.Displaced && errors.Is(err, errNodeFull)
		if err != nil && !isShardFault(err) && !mustWait {
			q.held.shrink(before)
			return nil, err
		}
		if len(sources) == n && !mustWait {
			return attests, err
		}
		q.held.shrink(before)
		if mustWait {
			if err := q.held.awaitRoom(q.ctx); err != nil {
				return nil, err
			}
		}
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
		if src.failed == nil && q.cfg.Shards.EndRead(id, src.ticket) {
			valid = append(valid, src)
		} else {
			*src.attest = shardapi.Attest{ID: id, Status: shardapi.Unavailable}
		}
	}
	return valid
}

// isShardFault reports whether err is one replica's trouble, which another would not have.
func isShardFault(err error) bool {
	return errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrClosed)
}

func asksOf(ids []cluster.ShardID) []shardapi.Ask {
	asks := make([]shardapi.Ask, len(ids))
	for i, id := range ids {
		asks[i].ID = id
	}
	return asks
}
