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
	tolerableDelay = 20 * time.Millisecond
	// No probe counts as more than longestDelay, and each as a smoothing-th of the average. So one long pause brakes nothing.
	longestDelay = 5 * tolerableDelay
	smoothing    = 8

	// Probes share the wake-ups of a calm process' other chores.
	calmEvery, alertEvery = 250 * time.Millisecond, 25 * time.Millisecond

	// The share of the cores falls at each probe that is late while the average is too. It rises while the average is
	// not, from leastShare to all in about three seconds.
	fallBy, gainBy, gain = 0.8, 1.02, 0.002
	leastShare           = 1.0 / 32
)

// A Brake holds reads back while goroutines wait too long for a core, as those of a write then do. Go has no priorities,
// so the only way to put writes first is to keep the others from being runnable. It is safe for concurrent use.
// A nil Brake is never on.
type Brake struct {
	cores float64
	held  atomic.Uint64 // the bits of 1 less the share of the cores that reads may use
	delay atomic.Int64  // the average

	mu   sync.Mutex
	next time.Time // when the next slice of an exact read may begin
}

// NewBrake returns one for a process that may use so many cores. It stays off unless Watch runs.
func NewBrake(cores int, reg prometheus.Registerer) *Brake {
	b := &Brake{cores: float64(cores)}
	promauto.With(reg).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_core_wait_seconds", Help: "How long a goroutine has lately waited for a core. Above 20 ms, reads are held back.",
	}, func() float64 { return time.Duration(b.delay.Load()).Seconds() })
	promauto.With(reg).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_read_share", Help: "Below 1 while reads are held back so that writes get a core in time.",
	}, b.share)
	return b
}

// Watch measures the wait for a core until ctx ends. A timer's lateness shows the operating system's queue, and a yield Go's own.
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
		runtime.Gosched()
		if wait = alertEvery; !b.Observe(time.Since(due)) {
			wait = pulse.Until(calmEvery)
		}
	}
}

// Observe takes one probe's wait, and reports whether the next should come soon. Only one goroutine may call it.
func (b *Brake) Observe(delay time.Duration) (alert bool) {
	average := time.Duration(b.delay.Load())
	average += (min(delay, longestDelay) - average) / smoothing
	b.delay.Store(int64(average))
	share := b.share()
	if average <= tolerableDelay {
		share = min(share*gainBy+gain, 1)
	} else if delay > tolerableDelay {
		share = max(share*fallBy, leastShare)
	}
	b.held.Store(math.Float64bits(1 - share))
	return share < 1 || max(delay, average) > tolerableDelay/2
}

func (b *Brake) share() float64 { return 1 - math.Float64frombits(b.held.Load()) }

// On reports whether reads are being held back.
func (b *Brake) On() bool { return b != nil && b.held.Load() != 0 }

// Allowed returns the cores that exact reads may use, which is infinite while the brake is off.
func (b *Brake) Allowed() float64 {
	if !b.On() {
		return math.Inf(1)
	}
	return b.cores * b.share()
}

// Charge counts a slice of an exact read.
func (b *Brake) Charge(worked time.Duration) {
	if !b.On() {
		return
	}
	worked = min(worked, longestSlice)
	b.mu.Lock()
	defer b.mu.Unlock()
	if earliest := time.Now().Add(-worked - credit); b.next.Before(earliest) {
		b.next = earliest
	}
	b.next = b.next.Add(time.Duration(float64(worked) / b.Allowed()))
}

// Wait returns when a slice of an exact read may begin. The caller must hold no lock.
func (b *Brake) Wait(ctx context.Context) error {
	if !b.On() {
		return nil
	}
	b.mu.Lock()
	wait := time.Until(b.next)
	b.mu.Unlock()
	if wait <= 0 {
		return nil
	}
	select {
	case <-time.After(wait):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
