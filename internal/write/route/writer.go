// Package route takes samples from a gateway's decoders to the shards' primaries.
//
// A decoder fills a Request, naming each series by a Key. Labels are built, validated
// and sent only for a series that is not known. In a keyed request it is the primary
// that knows (see Keyer). For OTLP, for loads, and below level.Grown, the Writer
// remembers which shard and ref a key stands for. Requests that wait together form a
// round, which sends one frame to each node and follows failovers until every
// entry has committed.
//
// Commit returns nil only when every sample is durable. After an error of
// fault.KindInvalid all the valid ones are. After any other error the sender
// must repeat the request, which is always safe.
package route

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/pattern/compiler"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/write/keys"
)

const (
	defaultMemory = 1 << 30
	// usefulMemory holds a second of what a gateway can take. More would only be a longer queue.
	usefulMemory = 512 << 20
	// minRequestLimit holds any sender's default batch.
	minRequestLimit = 16 << 20
	// defaultTimeout outlasts a failover and is half of Prometheus' timeout.
	defaultTimeout = 15 * time.Second
)

type (
	// Key is a hash of whatever a decoder has for a series' labels. One series may have several keys, but two must not share one.
	Key = keys.Key
	// Hasher makes keys.
	Hasher = keys.Hasher
)

// Source supplies the cluster map. All its maps are of one cluster.
type Source interface {
	Map() *cluster.Map        // nil until known
	Changed() <-chan struct{} // closed at the next change
	Refresh()                 // hints that the map is stale, without blocking
}

// Caller is the part of rpc.Pool that a Writer uses.
type Caller interface {
	Start(addr string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) (cancel func())
}

// Config holds what a Writer needs. Only Source and Pool are required.
type Config struct {
	// Tenants says whose series a request may write or delete.
	Tenants tenant.Source
	Quotas  Quotas // may be nil
	Drops   Drops  // may be nil
	// Backlog paces old samples. It may be nil.
	Backlog *sched.Backlog
	Source  Source
	Pool    Caller
	// Memory, 1 GiB by default, bounds the bytes that requests in progress hold, as does usefulMemory.
	// Small ones may have a quarter more. The table of known series may take twice Memory.
	Memory int64
	// Budget is the process', which may have less than Memory to spare. It may be nil.
	Budget *memory.Budget
	// Timeout is how long a request waits for memory and for its shards before
	// it is refused; 15 s by default.
	Timeout time.Duration
	// AckedFile keeps how far writes were acknowledged, across restarts.
	AckedFile string
	// DeletionsDir keeps where deletions have committed, likewise.
	DeletionsDir string
	// Self is this gateway. If it is set, the others get copies of what DeletionsDir keeps.
	Self cluster.ID
	// ReplicaLabels is this gateway's --replica-label.
	ReplicaLabels []string
	// ScratchDir is where a request may keep a file while it lasts; the system's folder for that by default.
	ScratchDir string
	// Now is the machine's clock, and AgreedNow the nodes'. Either may be wrong, so a sample's time is refused for good only by both.
	Now, AgreedNow func() time.Time
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// Writer is safe for concurrent use.
type Writer struct {
	cfg         Config
	started     time.Time
	foundFormer atomic.Bool // a shard has had an OTLP series under the name that an earlier release gave it
	metrics     metrics
	hasher      Hasher
	shares      shares
	memory      *memory.Pool
	spare       *memory.Pool // for small requests while memory is full; no one waits for it
	overdraft   *memory.Pool // for requests that must grow and cannot step aside
	window      window       // of series that are under way with their labels
	aside       *memory.Pool // bytes held by requests that have given back their shares
	heldBack    atomic.Int64 // bytes held by requests that wait for Config.Backlog
	uploadQueue uploadQueue
	hungCalls   atomic.Int32 // of Scratch files
	detours     detours
	retries     retries
	slowShards  slowShards
	heldSenders heldSenders
	fences      fences
	atlas       cluster.Atlas
	pauses      pauses
	witness     witness
	receipts    receipts
	senderClock senderClock

	pacer    pacer
	patterns *compiler.Compiler

	replicaLabels atomic.Pointer[replicaLabels]

	clusterHasher atomic.Pointer[clusterHasher]
	lessons       lessons
	sources       atomic.Pointer[sourceSet]
	sourcesMemory *memory.Pool

	series    table
	described table // the metadata that the shards have
	families  families
	owed      owedDescriptions

	news       newsroom
	milestones milestones

	requests, rounds sync.Pool

	ctx     context.Context // ends at Close
	stop    context.CancelFunc
	running sync.WaitGroup
}

// New starts a Writer.
func New(cfg Config) *Writer {
	cfg.Memory = cmp.Or(cfg.Memory, defaultMemory)
	cfg.Timeout = cmp.Or(cfg.Timeout, defaultTimeout)
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	if cfg.AgreedNow == nil {
		cfg.AgreedNow = cfg.Now
	}
	tableBytes := 2 * cfg.Memory
	cfg.Memory = min(cfg.Memory, usefulMemory)
	w := &Writer{cfg: cfg, started: cfg.Now(), hasher: keys.NewHasher(rand.Text())}
	w.patterns = compiler.New(sched.Process(), cfg.Budget)
	w.memory = cfg.Budget.Pool("writes", memory.Limits{Most: cfg.Memory, Sure: cfg.Memory / 8})
	w.spare = cfg.Budget.Pool("writes", memory.Limits{Most: cfg.Memory / 4, Sure: cfg.Memory / 8, Urgent: true})
	w.overdraft = cfg.Budget.Pool("writes", memory.Limits{Most: w.overdraftLimit(), Urgent: true})
	w.sourcesMemory = cfg.Budget.Pool("known series", memory.Limits{})
	w.aside = cfg.Budget.Pool("writes", memory.Limits{})
	w.window.main, w.window.second = semaphore.NewWeighted(windowPerMember), semaphore.NewWeighted(windowPerMember)
	w.uploadQueue = uploadQueue{capacity: cfg.Memory / 2, pool: cfg.Budget.Pool("writes", memory.Limits{}), bodies: map[*arrival]bool{}}
	w.uploadQueue.spool = spool{create: func() (spoolFile, error) { return unnamedFile(cfg.ScratchDir) }, capacity: spoolBytes, logger: cfg.Logger}
	w.series.joinBudget(cfg.Budget, tableBytes)
	w.described.joinBudget(cfg.Budget, tableBytes/16)
	w.metrics = newMetrics(cfg.Registerer, &w.series)
	w.requests.New = func() any { return new(Request) }
	w.rounds.New = func() any { return new(writeBatch) }
	w.pacer.phases.depart = func(parts []part, phased bool) { w.running.Go(func() { w.runRound(parts, phased) }) }
	w.ctx, w.stop = context.WithCancel(context.Background())
	w.running.Go(w.forgetIdle)
	w.running.Go(w.noticePauses)
	w.receipts.open(cfg.DeletionsDir)
	if cfg.Self != "" {
		w.running.Go(w.keepSharingReceipts)
		w.running.Go(w.keepSupplementingReceipts)
	}
	if cfg.AckedFile != "" {
		w.witness.open(w.ctx, cfg.AckedFile, cfg.Logger)
	}
	return w
}

// MaxRequest is the most that one request may hold. One that needs more than the Writer's memory runs alone.
func (w *Writer) MaxRequest() int64 {
	return min(MaxRequestBytes, max(2*w.cfg.Memory, minRequestLimit))
}

// Close refuses the requests in progress and all later ones.
func (w *Writer) Close() error {
	w.stop()
	w.pacer.close()
	w.running.Wait()
	w.witness.close()
	return nil
}

// Hasher returns the hasher from which this Writer's keys must come.
func (w *Writer) Hasher() Hasher { return w.hasher }

var (
	errNoMap    = fault.Refused("this gateway has no cluster map yet")
	errNoMemory = fault.Refused("too many writes are in progress on this gateway")
	errClosed   = fault.Refused("this gateway is shutting down")
)

type waitedKey struct{}

// Admit runs the checks that come before a write begins. All the time since the write arrived counts against its timeout:
// check gets what is left, and a request that begins with the returned context gets the rest.
func (w *Writer) Admit(ctx context.Context, arrived time.Time, check func(context.Context) error) (context.Context, error) {
	checking, cancel := context.WithDeadline(ctx, arrived.Add(w.cfg.Timeout))
	defer cancel()
	err := check(checking)
	return context.WithValue(ctx, waitedKey{}, time.Since(arrived)), err
}

// Begin waits until a request that will hold about size bytes fits in memory.
// The caller must Release the request.
func (w *Writer) Begin(ctx context.Context, size int64) (*Request, error) {
	return w.BeginSince(ctx, size, w.Arrived())
}

// BeginSince is Begin for all or part of a write that arrived earlier. It passes no deletion that the write would not.
func (w *Writer) BeginSince(ctx context.Context, size int64, since Moment) (*Request, error) {
	scope, err := w.scopeOf(ctx)
	if err != nil {
		return nil, err
	}
	waited, _ := ctx.Value(waitedKey{}).(time.Duration)
	deadline := time.Now().Add(w.cfg.Timeout - waited)
	size = min(size, w.cfg.Memory, MaxRequestBytes)
	m := w.knownMap()
	fits := usable(m) && w.memory.TryAcquire(size)
	borrowed := int64(0)
	if !fits && usable(m) && w.borrow(size, size) {
		fits, borrowed = true, size
	}
	if !fits {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		m = w.awaitMap(ctx)
		if m == nil {
			return nil, errNoMap
		}
		if w.memory.Acquire(ctx, size) != nil {
			return nil, errNoMemory
		}
	}
	w.metrics.held.Add(float64(size))
	r := w.requests.Get().(*Request)
	r.begin(w, mapAt(m, since), size, since, deadline)
	r.scope = scope
	r.drops = w.dropRulesOf(scope)
	r.hungUp = ctx.Done()
	r.setShare(max(size, leastShare))
	r.borrowed = borrowed
	return r, nil
}

// borrow takes more of the spare memory for a request that will hold size bytes, if that is small. So ordinary senders
// do not queue behind a flood of huge bodies.
func (w *Writer) borrow(more, size int64) bool {
	return size <= w.smallShare() && w.spare.TryAcquire(more)
}

func (w *Writer) smallShare() int64 { return w.cfg.Memory / 16 }

func (w *Writer) awaitMap(ctx context.Context) *cluster.Map {
	for {
		changed := w.cfg.Source.Changed()
		if m := w.cfg.Source.Map(); usable(m) {
			return m
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		case <-w.ctx.Done():
			return nil
		}
	}
}

func usable(m *cluster.Map) bool { return m != nil && len(m.Shards) > 0 }

func primaryOf(m *cluster.Map, id cluster.ShardID) (cluster.Member, bool) {
	member, ok := m.Members[m.Shards[id].View.Primary]
	return member, ok
}

func (w *Writer) forgetIdle() {
	tick := time.NewTicker(agePeriod)
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
			w.series.age()
			w.described.age()
		case <-w.ctx.Done():
			return
		}
	}
}
