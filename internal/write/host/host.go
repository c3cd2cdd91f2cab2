// Package host runs the replication protocol on a node: it gives package replica a clock, sockets, the write-ahead log
// and the store, and it checkpoints, sweeps and copies shards.
//
// A write that it answers as Committed is on the disk of every in-sync replica. A read between a BeginRead and an EndRead that
// both succeed has seen every write that was answered so before it began, if clocks keep time, and whatever they do if it was
// Confirmed in between. The Host is the store's only writer, and the only one to open, drop or import its shards.
//
// Nothing that blocks is done under Host.mu, so heartbeats and leases go on while the disk or the store is busy.
package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/contain"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/keys"
	"harborline.example/tidemark/internal/write/quota"
	"harborline.example/tidemark/internal/write/replica"
	"harborline.example/tidemark/internal/write/wal"
)

// Control is the host's view of the controller, as member.Agent gives it.
type Control interface {
	Map() *cluster.Map
	Copies() int // of the newest map, even before Map returns one; 0 without any
	Changed() <-chan struct{}
	Refresh()        // does not block
	Connected() bool // a leading controller has answered lately
	Propose(ctx context.Context, proposals []cluster.Proposal) error
}

// DefaultMaxLogBytes is the default of Config.MaxLogBytes.
const DefaultMaxLogBytes = 512 << 20

// Config configures a Host.
type Config struct {
	ID          cluster.ID
	Self        cluster.Member // if set, the host is silent while the map has another process in its place
	Dir         string         // for the write-ahead log alone
	LedgerFile  string         // for what the series limit has learned; empty for none
	SealFile    string         // for Seal
	BallastFile string         // see ballast; empty for none
	Store       *store.Store
	Control     Control
	Server      *rpc.Server
	Pool        *rpc.Pool

	// MaxSeries is the limit of package quota, or 0 for none. With Memory it is that of the empty node, and then follows the series' bytes.
	MaxSeries int64
	Memory    int64
	// Budget goes with Memory. It counts the shards, and tells of the heap that nobody has counted. It may be nil.
	Budget *memory.Budget
	// Cores has the replay and the copies take their turns. The default has no other work.
	Cores *sched.Cores

	// A shard is checkpointed this often, and before its oldest entry is this far from the end of the log (see logLimit).
	// The defaults are 10 minutes and 512 MiB. If checkpoints fall so far behind that the log is three times that size,
	// writes are refused.
	CheckpointEvery time.Duration
	MaxLogBytes     int64
	// MaxUnflushedBytes lowers the log's limit, so that its samples take no more memory than this. The default is MaxLogBytes.
	MaxUnflushedBytes int64

	Sync     func(*os.File) error            // makes the log durable; default fdatasync
	Space    func(dir string) (Space, error) // of the disk, for tests
	Clock    func() time.Duration            // of leases, for tests
	LogClock func() time.Time                // by which the log ages, for tests
	// Seed loads a shard from a bucket. It is called only under a map that names one.
	Seed func(context.Context, Seeding) error
	// SavedCopies returns what the bucket has of a metric from before a grid, newest first. It too needs a map that names one.
	SavedCopies func(context.Context, *cluster.Map, *cluster.Grid) ([]SavedCopy, error)
	// Breakpoint, for tests, is called at moments of a move such as "sending-freeze" and "committed-last-load".
	// generation is the one that the move leads to, or 0 if the moment has no step.
	Breakpoint func(moment string, generation uint64)

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Host is a running node's write side.
type Host struct {
	cfg        Config
	guard      *contain.Guard // for what is done to a request before it is logged
	log        *wal.Log
	origin     time.Duration // of Config.Clock
	salt       uint32        // keeps the replicas of a shard from checkpointing together
	metrics    *metrics
	limit      logLimit
	capacity   capacity
	ballast    ballast
	series     seriesLimit
	ledger     ledgerFile
	slots      slots
	strain     strain
	relief     relief
	expiry     expiry
	exports    exports
	exemplars  exemplarRooms
	copies     copier
	gatherer   gatherer
	applier    applier
	slow       slowLogs
	arrivals   arrivals
	permits    permitList
	mover      mover
	objection  objection
	ticketBase uint64
	clock      *alarm    // for ticks
	reminder   *alarm    // for the gatherer
	frames     sync.Pool // of *replica.Frame
	resolvers  sync.Pool // of *keys.Resolver
	mergers    sync.Pool // of *merger
	memories   sync.Pool // of *callMemory

	checkpointLog rate.Sometimes // a full disk fails every shard
	unmappedAt    atomic.Int64   // a time.Duration
	appending     atomic.Int64   // since when the log has been busy, as a time.Duration, or 0
	forfeited     int64          // the last floor by which the upkeep loop has deleted files
	footprint     atomic.Pointer[cluster.Capacity]
	diskFailure   atomic.Pointer[diskFailure]
	redoFailure   atomic.Pointer[error]
	damages       atomic.Int64

	deferredWeight atomic.Int64 // of all slots
	unretired      atomic.Int64 // ended series whose entries are still to be logged

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	workReady, viewsReady, keysWanted chan struct{}
	// Turns at the two halves of a checkpoint. In one queue, none would be published until all that are due were written.
	capturing, publishing chan struct{}
	capturingLarge        chan struct{} // see inCapturingTurn
	removing              chan struct{} // turns at applying a deletion
	rollCall              rollCall

	mu       sync.Mutex
	node     *replica.Node
	m        *cluster.Map // as the node has it
	frame    []byte
	resolved []*call // to answer once mu is released
	outdated bool    // the node has asked for a newer map
	tickedAt time.Duration
	worked   bool // since then
}

// Start recovers the shards on disk, and then serves.
func Start(cfg Config) (*Host, error) {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	cfg.CheckpointEvery = cmp.Or(cfg.CheckpointEvery, 10*time.Minute)
	cfg.MaxLogBytes = cmp.Or(cfg.MaxLogBytes, DefaultMaxLogBytes)
	cfg.MaxUnflushedBytes = cmp.Or(cfg.MaxUnflushedBytes, cfg.MaxLogBytes)
	cfg.Cores = cmp.Or(cfg.Cores, sched.New(runtime.GOMAXPROCS(0)))
	if cfg.Space == nil {
		cfg.Space = spaceOf
	}
	if cfg.Clock == nil {
		cfg.Clock = uptime
	}
	h := &Host{
		cfg: cfg, origin: cfg.Clock() - time.Second, salt: rand.Uint32(), ticketBase: rand.Uint64() >> 1, copies: newCopier(cfg.Cores), mover: newMover(),
		workReady: make(chan struct{}, 1), viewsReady: make(chan struct{}, 1), keysWanted: make(chan struct{}, 1),
		capturing: make(chan struct{}, max(4, runtime.GOMAXPROCS(0)/2)), publishing: make(chan struct{}, 16),
		capturingLarge: make(chan struct{}, 1),
		removing:       make(chan struct{}, opensAtOnce),
	}
	h.resolvers.New = func() any { return new(keys.Resolver) }
	h.memories.New = func() any { return new(callMemory) }
	h.mergers.New = func() any { return new(merger) }
	h.applier.init(h)
	h.slow.init()
	h.limit.Store(cfg.MaxLogBytes)
	h.ballast.path = cfg.BallastFile
	h.checkpointLog.Interval = checkpointRetry
	h.ledger = ledgerFile{path: cfg.LedgerFile, log: cfg.Logger}
	h.series.now = cfg.Store.Now
	h.series.ledger = quota.Restore(cfg.MaxSeries, h.ledger.load())
	h.series.setRoom(quota.FixedRoom(cfg.MaxSeries))
	h.relief.wanted = make(chan struct{}, 1)
	if cfg.Memory > 0 {
		h.series.meter = newMemoryMeter(cfg, &h.slots, h.relief.wanted)
	}
	if cfg.MaxSeries > 0 {
		h.slots.limit = &h.series
	}
	h.ctx, h.stop = context.WithCancel(context.Background())
	found, err := h.recover()
	if err != nil {
		h.stop()
		h.series.meter.close()
		return nil, fmt.Errorf("recover the shards of %s: %w", cfg.ID, err)
	}
	for _, a := range []**alarm{&h.clock, &h.reminder} {
		if *a, err = newAlarm(); err != nil {
			return nil, errors.Join(err, h.Close())
		}
		context.AfterFunc(h.ctx, (*a).close)
	}
	h.node = replica.New(replica.Config{ID: cfg.ID, Env: env{h}, Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Found: found, Seals: h.loadSeals()})
	h.metrics = newMetrics(h)
	h.series.refused = h.metrics.refusedSeries
	h.series.review(h.slots.held(), runtime.GOMAXPROCS(0))
	h.series.endRecovery()
	h.series.tick()
	h.measureFootprint()

	h.guard = contain.NewGuard()
	h.guard.Register(cfg.Registerer, "write")
	h.gatherer.submit = h.submit
	h.gatherer.remind = h.reminder.set
	cfg.Server.Receive(frameMethod, h.receive)
	cfg.Server.Watch(frameMethod, h.watch)
	cfg.Server.Receive(refusalsMethod, h.hearRefusals)
	cfg.Server.Receive(ceilingMethod, h.hearFullness)
	cfg.Server.Receive(shortMethod, func(id []byte) { h.capacity.noteShort(cluster.ID(id), h.now()) })
	for _, m := range []rpc.Method{batch.WriteMethod, batch.PhasedMethod, loadMethod} {
		cfg.Server.Accept(m, func(req []byte, answer func([]byte, error)) { h.write(req, m == batch.PhasedMethod, answer) })
	}
	cfg.Server.Handle(batch.RelayMethod, h.relay)
	cfg.Server.Handle(batch.PrepareMethod, h.prepareDeletion)
	cfg.Server.Handle(batch.TicketMethod, h.giveTicket)
	cfg.Server.Handle(sliceMethod, h.serveSlice)
	cfg.Server.Handle(countMethod, h.serveCount)
	cfg.Server.Handle(warmMethod, h.serveWarm)
	cfg.Server.Handle(wholeMethod, h.serveWhole)
	cfg.Server.Handle(exportMethod, h.serveExport)
	cfg.Server.Handle(chunkMethod, h.serveChunk)
	for _, loop := range []func(){h.runMaps, h.runClock, h.runGatherer, h.runDisk, h.runProposals, h.runUpkeep, h.runRelief, h.runSpares, h.runRedos, h.runMoves, h.runReviews, h.runKeys} {
		h.running.Go(loop)
	}
	return h, nil
}

// Close stops the host as a crash would. Call Leave first to spare the peers the wait. It leaves the store open.
func (h *Host) Close() error {
	h.mu.Lock()
	h.stop()
	h.mu.Unlock()
	for _, s := range h.slots.all() {
		s.permit.Store(nil)
	}
	h.permits.changes.Add(1)
	h.running.Wait()
	h.series.meter.close()
	h.exports.close()
	return h.log.Close()
}

// BeginRead returns a shard to read, and a ticket for EndRead. It fails if this replica may be missing a committed write.
// On a backup it first applies the entries that are deferred.
func (h *Host) BeginRead(id cluster.ShardID) (*store.Shard, uint64, bool) {
	_, ticket, ok := h.BeginProbe(id)
	if !ok {
		return nil, 0, false
	}
	s := h.slots.find(id)
	s.deferred.noteRead(h.now())
	h.catchUp(s)
	sh := s.held.Load()
	return sh, ticket, sh != nil
}

// BeginProbe is BeginRead for a caller that uses no sample, so the shard may lack deferred entries. It never waits. Gateways probe
// every shard every few seconds, which would otherwise keep all backups from letting their samples rest.
func (h *Host) BeginProbe(id cluster.ShardID) (*store.Shard, uint64, bool) {
	s := h.slots.find(id)
	if s == nil {
		return nil, 0, false
	}
	p := s.permit.Load()
	if p == nil || !p.Valid(h.now()) {
		return nil, 0, false
	}
	sh := s.held.Load()
	return sh, p.Ticket, sh != nil
}

// MayRead reports whether BeginRead would succeed. It never waits.
func (h *Host) MayRead(id cluster.ShardID) bool {
	_, _, ok := h.BeginProbe(id)
	return ok
}

// EndRead reports whether what was read since BeginRead may be used.
func (h *Host) EndRead(id cluster.ShardID, ticket uint64) bool {
	for s := h.slots.find(id); s != nil; {
		p := s.permit.Load()
		if p == nil || p.Ticket != ticket {
			break
		}
		valid := p.Valid(h.now())
		if s.permit.Load() == p {
			return valid
		}
	}
	return false
}

// Held returns the open copy of a shard, or nil. It may lack acknowledged writes, even on a replica that is in sync.
// A reload gives a new pointer.
func (h *Host) Held(id cluster.ShardID) *store.Shard {
	if s := h.slots.find(id); s != nil {
		return s.held.Load()
	}
	return nil
}

// Damaged reports unreadable data in a shard. The shard is replaced from a peer, if it has one.
func (h *Host) Damaged(id cluster.ShardID, err error) {
	s := h.slots.find(id)
	if s == nil {
		return
	}
	if sh := s.held.Load(); s.reported.Swap(sh) != sh {
		h.noteDamage("a shard is damaged, and will be replaced from a peer if it has one", "shard", id, "err", err)
	}
	h.step(func(n *replica.Node) { n.Damaged(id) })
}

// Loads returns the live series of each shard that this node leads. It waits for no shard.
func (h *Host) Loads() map[cluster.ShardID]int64 {
	loads := map[cluster.ShardID]int64{}
	for _, s := range h.led() {
		if sh := s.held.Load(); sh != nil {
			loads[s.id] = sh.SeriesCount()
		}
	}
	return loads
}

func (h *Host) led() (led []*slot) {
	h.step(func(n *replica.Node) {
		for _, s := range h.slots.all() {
			if n.Leads(s.id) {
				led = append(led, s)
			}
		}
	})
	return led
}

func (h *Host) now() time.Duration { return h.cfg.Clock() - h.origin }
