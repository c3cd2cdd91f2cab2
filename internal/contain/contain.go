// Package contain keeps a panic in work on some data, such as a read or a log entry, from ending the process. The same data
// would end every replica in turn, and again at each start.
//
// Whatever the work was changing must be given up afterwards, as a summary or a shard's copy can be. It is not for the
// log or the protocol of replication, where a panic must end the process. Code under a Guard releases its locks with defer, and returns scratch to a pool only if it has finished.
package contain

import (
	"cmp"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

// Panic is the error for work that panicked.
type Panic struct {
	value any
	stack []byte
}

func (p *Panic) Error() string { return fmt.Sprint("internal error: ", p.value) }

// catch runs f, and returns its panic or nil.
func catch(f func()) (p *Panic) {
	defer func() {
		if r := recover(); r != nil {
			p, _ = r.(*Panic)
			if p == nil {
				p = &Panic{r, debug.Stack()}
			}
		}
	}()
	f()
	return nil
}

// A Guard contains, counts and logs the panics of one kind of work.
type Guard struct {
	count atomic.Uint64
	logs  rate.Sometimes
}

// NewGuard returns a Guard that has seen no panic.
func NewGuard() *Guard { return &Guard{logs: rate.Sometimes{First: 5, Interval: 10 * time.Second}} }

// Register exports the count. reg may be nil.
func (g *Guard) Register(reg prometheus.Registerer, work string) {
	promauto.With(reg).NewCounterFunc(prometheus.CounterOpts{
		Name: "tidemark_panics_total", Help: "Bugs that failed some work and left the process running. The log has their stacks.",
		ConstLabels: prometheus.Labels{"work": work},
	}, func() float64 { return float64(g.count.Load()) })
}

// Run calls f, and returns a *Panic if that panics.
func (g *Guard) Run(log *slog.Logger, f func()) error {
	p := catch(f)
	if p == nil {
		return nil
	}
	g.count.Add(1)
	g.logs.Do(func() { log.Error("contained a panic; please report it", "panic", p.value, "stack", string(p.stack)) })
	return p
}

// With returns Run for a logger, which may be nil.
func (g *Guard) With(log *slog.Logger) func(func()) error {
	log = cmp.Or(log, slog.New(slog.DiscardHandler))
	return func(f func()) error { return g.Run(log, f) }
}

// Group is a sync.WaitGroup whose Wait panics if one of its goroutines did.
type Group struct {
	running  sync.WaitGroup
	panicked atomic.Pointer[Panic]
}

// Go runs f in a new goroutine.
func (g *Group) Go(f func()) { g.running.Go(func() { g.Do(f) }) }

// Do runs the caller's own share of the work. Its panic too waits for the others.
func (g *Group) Do(f func()) { g.panicked.CompareAndSwap(nil, catch(f)) }

// Wait returns once all have ended.
func (g *Group) Wait() {
	g.running.Wait()
	if g.panicked.Load() != nil {
		panic(g.panicked.Load())
	}
}
