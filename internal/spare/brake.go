package spare

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"harborline.example/tidemark/internal/pulse"
)

const (
	// A write waits for a core about ten times on its way, and for the slowest of its nodes. It has about a second.
	tolerableDelay = 35 * time.Millisecond
	// No probe counts as more than longestDelay, and each as a smoothing-th of the average. So one long pause brakes nothing.
	longestDelay = 4 * tolerableDelay
	smoothing    = 8

	// A burst that fills the cores but leaves writes quick is best over soon. So the brake must first be armed, by a slow
	// write or by a wait that would make one. That lasts for armedFor, or for heldFor while it is on, since writes may then
	// be quick only because of it.
	slowWrite, direDelay = 500 * time.Millisecond, 3 * tolerableDelay
	armedFor, heldFor    = 5 * time.Second, 30 * time.Second

	// Nor is it armed unless reads arrive at manyReads a second, averaged over readsOver. Fewer are either long, which Cores
	// paces, or not what fills the cores. Braking would then only draw out the warm-up or the repair that does.
	manyReads, readsOver = 50, 5 * time.Second

	// Probes share the wake-ups of a calm process' other chores.
	calmEvery, alertEvery = 250 * time.Millisecond, 25 * time.Millisecond

	// The share of the cores falls at each probe that is late while the average is too. It rises while the average is
	// not, from leastShare to all in under three seconds.
	fallBy, gainBy, gain = 0.87, 1.02, 0.002
	leastShare           = 1.0 / 64

	// longestCharge is the most that a slice counts as, which bounds the pause after it.
	longestCharge = 40 * time.Millisecond
)

// Work is what a Brake holds back.
type Work uint8

// Each kind has a rate of its own, so that none starves another.
const (
	ExactReads Work = iota
	WarmUp
	Upkeep
	SummaryReads
)

// Times returns how many times the cores of exact reads a kind may use.
func (w Work) Times() float64 {
	return [...]float64{ExactReads: 1, WarmUp: 8, Upkeep: 4, SummaryReads: 8}[w]
}

// A Brake holds reads back while they are many, writes are slow and goroutines wait too long for a core. Go has no
// priorities, so the only way to put writes first is to keep the others from being runnable. It is safe for concurrent use.
// A nil Brake is never on.
type Brake struct {
	cores atomic.Int64
	held  atomic.Uint64             // the bits of 1 less the share of the cores that reads may use
	delay atomic.Int64              // the average
	armed atomic.Pointer[time.Time] // when it last was
	onFor prometheus.Counter

	reads    atomic.Int64 // since the last probe
	recent   float64      // the reads before it, each fading over readsOver
	observed time.Time

	mu   sync.Mutex
	next [SummaryReads + 1]time.Time // when the next slice may begin
}

// NewBrake returns one for a process that may use so many cores. It stays off unless Watch runs.
func NewBrake(cores int, reg prometheus.Registerer) *Brake {
	b := new(Brake)
	b.cores.Store(int64(cores))
	promauto.With(reg).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_core_wait_seconds", Help: "How long a goroutine has lately waited for a core. Above 35 ms, slow writes hold reads back.",
	}, func() float64 { return time.Duration(b.delay.Load()).Seconds() })
	promauto.With(reg).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_read_share", Help: "Below 1 while reads are held back so that writes get a core in time.",
	}, b.share)
	b.onFor = promauto.With(reg).NewCounter(prometheus.CounterOpts{Name: "tidemark_brake_seconds_total", Help: "Time for which reads have been held back."})
	return b
}

// Watch measures the wait for a core until ctx ends. A probe wakes, and then goes to the back of the operating system's queue
// and of Go's. Waking alone shows too little, since Linux favours a thread that has slept.
func (b *Brake) Watch(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for wait := calmEvery; ; {
		due := time.Now().Add(wait)
		timer.Reset(wait)
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		offerCore()
		runtime.Gosched()
		delay := time.Since(due)
		if b.On() {
			b.onFor.Add((wait + delay).Seconds())
		}
		if wait = alertEvery; !b.Observe(delay) {
			wait = pulse.Until(calmEvery)
		}
		b.cores.Store(int64(runtime.GOMAXPROCS(0))) // It follows a container's limit.
	}
}

// Observe takes one probe's wait, and reports whether the next should come soon. Only one goroutine may call it.
func (b *Brake) Observe(delay time.Duration) (alert bool) {
	average := time.Duration(b.delay.Load())
	average += (min(delay, longestDelay) - average) / smoothing
	b.delay.Store(int64(average))
	share := b.share()
	if average > direDelay {
		b.arm()
	}
	if rate := b.readRate(); rate < manyReads || average <= tolerableDelay || !b.isArmed() {
		share = min(share*gainBy+gain, 1)
	} else if delay > tolerableDelay {
		share = max(share*fallBy, leastShare)
	}
	b.held.Store(math.Float64bits(1 - share))
	return share < 1 || max(delay, average) > tolerableDelay/2
}

// NoteRead counts a query on a gateway, or a request on a node, whether or not it will be served.
func (b *Brake) NoteRead() {
	if b != nil {
		b.reads.Add(1)
	}
}

// readRate brings the average of reads a second up to date, and returns it.
func (b *Brake) readRate() float64 {
	now := time.Now()
	b.recent = b.recent*math.Exp(-now.Sub(b.observed).Seconds()/readsOver.Seconds()) + float64(b.reads.Swap(0))
	b.observed = now
	return b.recent / readsOver.Seconds()
}

// NoteWrite takes the time that a write took in this process, waiting for others included.
func (b *Brake) NoteWrite(took time.Duration) {
	if b != nil && took > slowWrite {
		b.arm()
	}
}

func (b *Brake) arm() {
	now := time.Now()
	b.armed.Store(&now)
}

func (b *Brake) isArmed() bool {
	lasts := armedFor
	if b.On() {
		lasts = heldFor
	}
	armed := b.armed.Load()
	return armed != nil && time.Since(*armed) <= lasts
}

func (b *Brake) share() float64 { return 1 - math.Float64frombits(b.held.Load()) }

// On reports whether reads are being held back.
func (b *Brake) On() bool { return b != nil && b.held.Load() != 0 }

// Allowed returns the cores that exact reads may use, which is infinite while the brake is off.
func (b *Brake) Allowed() float64 {
	if !b.On() {
		return math.Inf(1)
	}
	return float64(b.cores.Load()) * b.share()
}

// Charge counts a slice of work. It is timed by the wall clock, so what is bounded is how many threads want a core.
func (b *Brake) Charge(w Work, worked time.Duration) {
	if !b.On() {
		return
	}
	worked = min(worked, longestCharge)
	b.mu.Lock()
	defer b.mu.Unlock()
	next := &b.next[w]
	if earliest := time.Now().Add(-worked - credit); next.Before(earliest) {
		*next = earliest
	}
	*next = next.Add(time.Duration(float64(worked) / (w.Times() * b.Allowed())))
}

// Wait returns when the next slice may begin. The caller must hold no lock that a read or a write needs.
func (b *Brake) Wait(ctx context.Context, w Work) error {
	if !b.On() {
		return nil
	}
	b.mu.Lock()
	wait := time.Until(b.next[w])
	b.mu.Unlock()
	if wait > 0 && !pulse.Sleep(ctx, wait) {
		return ctx.Err()
	}
	return nil
}

// Rest is Charge and then Wait, for background work.
func (b *Brake) Rest(w Work, worked time.Duration) {
	b.Charge(w, worked)
	_ = b.Wait(context.Background(), w) // Only its context could fail it.
}
