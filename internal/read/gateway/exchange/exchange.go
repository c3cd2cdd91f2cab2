// Package exchange lets the gateways of a cluster use each other's cached results.
//
// Each key has a home among the gateways, by rendezvous hash. A gateway leaves a copy of its entry there, and asks there
// when its own is missing or far behind. It checks a fetched entry against the shards as it does its own, so the entry's origin
// has no bearing on the answer. It may also have the home evaluate a query. A home that falls silent costs only the queries then
// waiting, and is passed over until it answers a probe in time.
// An Exchange is safe for concurrent use.
package exchange

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/contain"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/cache"
	"harborline.example/tidemark/internal/rpc"
)

const (
	// DefaultTimeout is the default of Config.Timeout.
	DefaultTimeout = 40 * time.Millisecond
	// callTimeout ends a probe, a fetch, or a copy on its way home.
	callTimeout = 3 * time.Second
	// maxEntry is the largest entry that travels, and maxLeaving bounds all the copies on their way home.
	maxEntry   = 32 << 20
	maxLeaving = 2 * maxEntry
)

// Caller makes calls to other gateways, as rpc.Pool does.
type Caller interface {
	Call(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error)
	Start(addr string, m rpc.Method, req []byte, offered func(rpc.Offer), done func(reply []byte, err error)) (cancel func())
}

// Config is what an Exchange needs. Without Self, it does nothing.
type Config struct {
	Self cluster.ID
	// Build names the program. Gateways exchange entries only within one build, since another may split a query otherwise.
	Build   string
	Pool    Caller
	Results *cache.Results
	// Answer is given what another gateway has delegated. It returns the reply, or nil.
	Answer     func(ctx context.Context, req []byte) []byte
	Timeout    time.Duration // how long a query waits for a home before that is probed
	Now        func() time.Time
	Contain    func(work func()) error // as in gather.Config
	Registerer prometheus.Registerer
}

// Exchange is one gateway's client and server for shared results.
type Exchange struct {
	cfg     Config
	clock   clock
	ring    atomic.Pointer[ring]
	ringMu  sync.Mutex   // held to replace ring
	leaving atomic.Int64 // bytes of the copies on their way home

	fetches, copies, delegations *prometheus.CounterVec
	bytes                        prometheus.Counter
}

// New returns an Exchange. It starts no lasting background work.
func New(cfg Config) *Exchange {
	cfg.Timeout = cmp.Or(cfg.Timeout, DefaultTimeout)
	if cfg.Contain == nil {
		cfg.Contain = contain.NewGuard().With(nil)
	}
	f := promauto.With(cfg.Registerer)
	return &Exchange{
		cfg:   cfg,
		clock: newClock(),
		fetches: f.NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_exchange_fetches_total", Help: "Requests to another gateway for a cached result: found, none, late or failed.",
		}, []string{"result"}),
		copies: f.NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_exchange_copies_total", Help: "Cached results left with another gateway: sent, failed, or dropped because too many were on their way.",
		}, []string{"result"}),
		delegations: f.NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_exchange_delegations_total", Help: "Wide queries that another gateway was asked to evaluate: answered, none, late or failed.",
		}, []string{"result"}),
		bytes: f.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_exchange_bytes_total", Help: "Bytes of cached results that this gateway fetched from others or sent to them.",
		}),
	}
}

// Fetch returns the home's entry if that is a much better start for want than own, which may be nil. Otherwise, and
// after any trouble, it returns own.
func (x *Exchange) Fetch(ctx context.Context, m *cluster.Map, key cache.Key, want leaf.Grid, own *cache.Entry) *cache.Entry {
	lacks := want.N
	if own != nil {
		// No entry has the newest step, and few have the one before.
		lacks = cache.Lacks(own.Grid, want)
		if !own.WorthMoving(lacks-2) || own.HasWindow(want) {
			return own
		}
	}
	home := x.homeOf(m, key)
	if home == nil {
		return own
	}
	asked := time.Now()
	reply, result := x.ask(ctx, home, fetchMethod, fetchRequest{key, want, lacks}.append(x.header()), func(waited time.Duration) bool { return waited < callTimeout })
	defer func() { x.fetches.WithLabelValues(result).Inc() }()
	if len(reply) == 0 {
		return own
	}
	x.bytes.Add(float64(len(reply)))
	e, err := decodeReply(reply, key, asked)
	if err != nil {
		result = "failed"
		return own
	}
	result = "found"
	return e.ReadBy(x.cfg.Now())
}

// Leaving returns the bytes of the copies that are on their way home.
func (x *Exchange) Leaving() int64 { return x.leaving.Load() }

// Leave sends a copy of e to its home in the background, unless what is there is nearly as good. It may set e.Shared,
// so the caller must not have published e yet.
func (x *Exchange) Leave(m *cluster.Map, key cache.Key, e *cache.Entry) {
	// Gateways that have windows keep to their own entries, so the home's is only for one that has none yet.
	unshared := e.Grid.N - e.Grid.Within(e.Shared.Start, e.Shared.End()).N
	if !e.WorthMoving(unshared) || (unshared < e.Grid.N/8 && e.HasWindow(e.Grid)) {
		return
	}
	home := x.homeOf(m, key)
	size := e.SentBytes()
	if home == nil || size > maxEntry {
		return
	}
	if x.leaving.Add(size) > maxLeaving {
		x.leaving.Add(-size)
		x.copies.WithLabelValues("dropped").Inc()
		return
	}
	e.Shared = e.Grid
	go func() {
		defer x.leaving.Add(-size)
		_ = x.cfg.Contain(func() { x.send(home, key, e) })
	}()
}

func (x *Exchange) send(home *peer, key cache.Key, e *cache.Entry) {
	result := "sent"
	if err := x.sendCopy(home, key, e); err != nil {
		home.reading.Store(nil) // The home may have restarted.
		home.fence()
		result = "failed"
	}
	x.copies.WithLabelValues(result).Inc()
}

func (x *Exchange) sendCopy(home *peer, key cache.Key, e *cache.Entry) error {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	homeTime, err := x.readClock(ctx, home)
	if err != nil {
		return err
	}
	req := append(x.header(), homeTime.encoded...)
	req = e.Append(key.Append(req), homeTime.received)
	_, err = x.cfg.Pool.Call(ctx, home.addr, leaveMethod, req)
	x.bytes.Add(float64(len(req)))
	return err
}
