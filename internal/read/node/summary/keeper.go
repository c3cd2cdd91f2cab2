package summary

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/contain"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/pattern/compiler"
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
	Upkeep  time.Duration    // the time in each minute that upkeep may take, on all cores together; 0 is no limit
	Spare   func() int64     // further bytes that they may use for now, or fewer if negative; it must be quick, and may be nil
	Process *memory.Budget   // may be nil
	Now     func() time.Time // the default is time.Now
	Cores   *sched.Cores     // by default the process'
	// OnWork, if set, is told what each piece of upkeep or warm-up has cost.
	OnWork func(shard cluster.ShardID, worked time.Duration)
	// SpillFile is a file for old stored steps, of up to SpillBytes. With none, all stay in memory, and none outlast the keeper.
	SpillFile  string
	SpillBytes int64
	// BackfillLimit is for tests of young summaries. If set, backfill goes only this far back
	// from where a summary went live: 0 turns it off. It is asked again every few seconds.
	BackfillLimit func() time.Duration
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

const tick = time.Second

// Keeper keeps one node's summaries. It is safe for concurrent use.
type Keeper struct {
	cfg        Config
	state      atomic.Pointer[state]
	bytes      account
	spare      atomic.Int64
	examined   atomic.Int64 // the sum of visit.examined
	batch      int
	helpers    helpers
	warmer     warmer
	slowWarmer warmer
	slowTime   allowance
	share      timeShare
	runs       *memory.Pool // bytes of the runs of backfill that are under way
	saving     *memory.Pool
	savings    savings
	saver      saver
	spillFile  *spillFile
	interner   interner
	opened     int64
	guard      *contain.Guard
	metrics    *metrics
	stop       context.CancelFunc
	running    sync.WaitGroup

	// tickMu is held for a whole tick, so that one goroutine at a time reviews or compacts any part.
	tickMu    sync.Mutex
	seq       uint64
	evictions map[plan.ID]eviction
	compiling compilations
	fitted    int64 // when the summaries were last within their limit
	replaying bool  // at the last tick a shard awaited its replay
	lastMap   *cluster.Map
	warmIDs   []cluster.ShardID // in that map
	resumeAt  int               // the place in the feeds at which the last upkeep gave way to a plan version

	reportMu   sync.Mutex
	relieved   int64  // the time of the last call of Relieve
	reliefOwes uint64 // the newest summary when those calls began
	reported   *state // at the last call of Holdings
}

// New starts keeping summaries. The caller must call Close.
func New(cfg Config) *Keeper {
	k := newKeeper(cfg)
	ctx, stop := context.WithCancel(context.Background())
	k.stop = stop
	k.running.Go(func() { k.run(ctx) })
	k.startWarmers(ctx)
	saving, stopSaving := context.WithCancel(ctx)
	k.saver.stop = stopSaving
	k.running.Go(func() { k.saveNowAndThen(saving) })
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
	k := &Keeper{cfg: cfg, batch: batchSize, evictions: map[plan.ID]eviction{}, reported: &state{}}
	k.guard = contain.NewGuard()
	k.compiling.compiler = compiler.New(cfg.Cores, cfg.Process)
	k.share.perMinute = cfg.Upkeep
	k.helpers.cores = cfg.Cores
	k.helpers.each = stripsPerHelper
	k.bytes = newAccount(k)
	k.saving = cfg.Process.Pool("summaries", memory.Insistent())
	k.runs = cfg.Process.Pool("backfill", memory.Existing(4*runBytesOf(cfg.Budget)))
	k.warmer.wake, k.slowWarmer.wake = make(chan struct{}, 1), make(chan struct{}, 1)
	k.state.Store(newState(cfg.Now().UnixMilli()))
	k.opened = cfg.Now().UnixMilli()
	if cfg.SpillFile != "" {
		k.openFile()
	}
	k.metrics = newMetrics(cfg.Registerer, k)
	return k
}

func (k *Keeper) openFile() {
	var err error
	k.spillFile, err = openSpillFile(k.cfg.SpillFile, k.cfg.SpillBytes)
	if err != nil {
		k.cfg.Logger.Warn("summaries keep all their steps in memory", "err", err)
		return
	}
	k.saver.indexed, err = k.savings.open(k.spillFile)
	if err != nil {
		k.cfg.Logger.Warn("computing all summaries again", "err", err)
		_ = k.spillFile.file.Truncate(0) // If it fails, the next start finds the same fault.
		return
	}
	k.cfg.Logger.Info("found saved summaries", "count", len(k.savings.parts), "meaning", meaning())
}

// Close stops the background work and waits for it.
func (k *Keeper) Close() {
	k.stop()
	for _, fam := range k.state.Load().families {
		for _, s := range fam.summaries {
			s.gone.Store(true) // ends running backfills
		}
	}
	k.running.Wait()
	k.compiling.keepOnly(nil)
	k.bytes.pool.Set(0)     // The process may outlive the keeper.
	_ = k.spillFile.close() // It is a cache.
}

func (k *Keeper) run(ctx context.Context) {
	ticker := pulse.NewTicker(tick)
	defer ticker.Stop()
	for {
		changed := k.cfg.Control.Changed()
		var again <-chan time.Time
		k.workOnAll(func() { k.tick(ctx) })
		if k.replaying {
			again = time.After(replayPoll)
		}
		select {
		case <-again:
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
	k.followSpare()
	st := k.reconcile()
	k.interner.age(st.clock.Load())
	k.visitDue(ctx, st)
	st.accountUpkeep()
	k.spillFile.trim()
	if st.clock.Load()-k.opened > savedFor {
		k.savings.close()
	}
	k.warmer.signal()
	k.slowWarmer.signal()
	k.metrics.upkeep.Observe(time.Since(began).Seconds())
}
