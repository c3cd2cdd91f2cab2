package summary

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
)

// Control gives the map and the applied plan, either of which is nil until known.
type Control interface {
	Map() *cluster.Map
	Plan() *plan.Plan
	// Changed returns a channel that is closed at the next change of either.
	Changed() <-chan struct{}
}

// Shards gives the node's replicas.
type Shards interface {
	// Held returns the open copy of a shard, or nil. A reload gives a new pointer.
	Held(cluster.ShardID) *store.Shard
	// Damaged reports a replica that must be replaced.
	Damaged(cluster.ShardID, error)
}

// Config is what a Keeper needs.
type Config struct {
	Self    cluster.ID
	Control Control
	Shards  Shards
	Budget  int64            // bytes for all summaries; 0 is no limit
	Now     func() time.Time // the default is time.Now
	Cores   *sched.Cores     // by default the process'
	// BackfillLimit is for tests of young summaries. If set, backfill goes only this far back
	// from where a summary went live: 0 turns it off. It is asked again every few seconds.
	BackfillLimit func() time.Duration
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

const (
	tick = time.Second
	// pollEvery is the longest time between visits to a feed, which bounds what piles up in it.
	pollEvery = 5_000
	// recruitEvery is how long a tick's upkeep runs before it takes another core.
	recruitEvery = 10 * time.Millisecond
)

// Keeper keeps one node's summaries. It is safe for concurrent use.
type Keeper struct {
	cfg      Config
	state    atomic.Pointer[state]
	bytes    atomic.Int64
	lastRead atomic.Int64 // of any summary
	helpers  helpers
	warmer   warmer
	metrics  *metrics
	stop     context.CancelFunc
	running  sync.WaitGroup

	// tickMu is held for a whole tick, so that one goroutine at a time reviews or compacts any part.
	tickMu    sync.Mutex
	seq       uint64
	evictions map[plan.ID]eviction
	accounted int64 // when upkeep was last accounted

	reportMu sync.Mutex
	reported *state // at the last call of Holdings
}

// New starts keeping summaries. The caller must call Close.
func New(cfg Config) *Keeper {
	k := newKeeper(cfg)
	ctx, stop := context.WithCancel(context.Background())
	k.stop = stop
	k.running.Go(func() { k.run(ctx) })
	k.startWarmers(ctx)
	return k
}

// newKeeper returns a keeper with no background work.
func newKeeper(cfg Config) *Keeper {
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	if cfg.Budget <= 0 {
		cfg.Budget = math.MaxInt64 / 2
	}
	cfg.Cores = cmp.Or(cfg.Cores, sched.Process())
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	k := &Keeper{cfg: cfg, evictions: map[plan.ID]eviction{}, reported: &state{}}
	k.helpers.cores, k.helpers.each = cfg.Cores, membersPerHelper
	k.warmer.wake = make(chan struct{}, 1)
	k.state.Store(newState(cfg.Now().UnixMilli()))
	k.metrics = newMetrics(cfg.Registerer, k)
	return k
}

// Close stops the background work and waits for it.
func (k *Keeper) Close() {
	k.stop()
	for _, s := range k.state.Load().summaries {
		s.gone.Store(true) // ends running backfills
	}
	k.running.Wait()
}

func (k *Keeper) run(ctx context.Context) {
	ticker := pulse.NewTicker(tick)
	defer ticker.Stop()
	for {
		changed := k.cfg.Control.Changed()
		k.tick(ctx)
		select {
		case <-changed:
		case <-ticker.C:
			ticker.Next()
		case <-ctx.Done():
			return
		}
	}
}

// tick follows the plan, the map and the budget, and then does the upkeep that is due.
func (k *Keeper) tick(ctx context.Context) {
	k.tickMu.Lock()
	defer k.tickMu.Unlock()
	began := time.Now()
	st := k.reconcile()
	k.visitDue(ctx, st)
	k.accountUpkeep(st)
	k.warmer.signal()
	k.metrics.upkeep.Observe(time.Since(began).Seconds())
}

// visitDue visits feeds shard by shard. It adds a worker for as long as work is left, up to half the cores.
func (k *Keeper) visitDue(ctx context.Context, st *state) {
	now := st.clock.Load()
	var next atomic.Int64
	work := func(between func()) {
		w := k.cfg.Cores.Begin(sched.Upkeep)
		defer w.End()
		var parts []*part
		for i := int(next.Add(1)) - 1; i < len(st.feeds) && ctx.Err() == nil; i = int(next.Add(1)) - 1 {
			if f := st.feeds[i]; f.due.Load() <= now {
				parts = f.snapshot(parts[:0])
				k.visit(ctx, w, f, parts, now)
				between()
			}
		}
	}
	var helpers sync.WaitGroup
	more, since := k.cfg.Cores.Count()/2-1, time.Now()
	work(func() {
		if more > 0 && time.Since(since) > recruitEvery {
			more, since = more-1, since.Add(recruitEvery)
			helpers.Go(func() { work(func() {}) })
		}
	})
	helpers.Wait()
}

func (k *Keeper) visit(ctx context.Context, w *sched.Worker, f *feed, parts []*part, now int64) {
	due := now + pollEvery - (now+f.phase)%pollEvery
	var shared *memo
	if len(parts) > 1 {
		shared = newMemo(f)
		defer shared.release()
	}
	for _, p := range parts {
		if p.hasNews.Load() {
			p.absorb()
		}
		if p.due.Load() <= now {
			k.upkeep(p, shared)
			_ = w.Pause(ctx) // It fails only when the keeper stops.
		}
		k.queuePart(p)
		due = min(due, p.due.Load())
	}
	f.due.Store(due)
}

func (k *Keeper) upkeep(p *part, shared *memo) {
	if p.failed() {
		if next := p.feed.replace(p); next != nil {
			k.check(next, next.start(shared))
		}
		return
	}
	err := p.lookFurther()
	if err == nil {
		err = p.seal(shared)
	}
	k.check(p, err)
}

// check gives up a part whose background work met an error.
func (k *Keeper) check(p *part, err error) {
	if err == nil {
		return
	}
	p.fail()
	if errors.Is(err, store.ErrClosed) {
		return
	}
	k.cfg.Logger.Warn("a summary lost its coverage of a shard", "summary", p.summary.id, "shard", p.feed.shard.id, "err", err)
	if errors.Is(err, store.ErrCorrupt) {
		k.cfg.Shards.Damaged(p.feed.shard.id, err)
	}
}

// accountUpkeep turns the time spent on each summary into a rate, once a minute.
func (k *Keeper) accountUpkeep(st *state) {
	const minute = 60_000
	now := st.clock.Load()
	elapsed := now - k.accounted
	if elapsed >= 0 && elapsed < minute {
		return
	}
	k.accounted = now
	for _, s := range st.summaries {
		s.upkeep.Store(s.busy.Swap(0) * minute / max(elapsed, minute))
	}
}
