package sched

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/tenant"
)

// A writeRig is a core that does writes in order, and a disk that they then wait for. Probes queue for the core alone.
type writeRig struct {
	limit  *WriteLimit
	ctx    context.Context
	tasks  sync.WaitGroup
	disk   atomic.Int64 // a time.Duration, as is jitter
	jitter atomic.Int64
	calm   atomic.Int64 // the percentage of probes that have no jitter
	served atomic.Int64

	mu        sync.Mutex
	busyUntil time.Time
}

const rigWrite, rigWriteBytes = time.Millisecond, 20 << 10

func withWriteRig(t *testing.T, test func(*testing.T, *writeRig)) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		r := &writeRig{limit: NewWriteLimit(1), ctx: ctx}
		r.disk.Store(int64(20 * time.Millisecond))
		dice := rand.New(rand.NewPCG(1, 2))
		r.repeat(100*time.Millisecond, func() {
			if r.limit.NeedsProbes() {
				for range probesPerStep {
					delay := r.queue(0)
					if dice.Int64N(100) >= r.calm.Load() {
						delay += time.Duration(r.jitter.Load())
					}
					r.limit.NoteProbe(delay)
					time.Sleep(7700 * time.Microsecond)
				}
			}
		})
		defer func() {
			cancel()
			r.tasks.Wait()
			require.Empty(t, r.limit.writers)
		}()
		test(t, r)
	})
}

func (r *writeRig) repeat(pause time.Duration, do func()) {
	r.tasks.Go(func() {
		for ; r.ctx.Err() == nil; time.Sleep(pause) {
			do()
		}
	})
}

// queue returns when work that is added now will be done.
func (r *writeRig) queue(work time.Duration) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	takes := max(time.Until(r.busyUntil), 0) + work
	r.busyUntil = time.Now().Add(takes)
	return takes
}

func (r *writeRig) write(owner tenant.Scope) (took time.Duration) {
	began := time.Now()
	defer r.limit.Begin(r.ctx, owner, rigWriteBytes)()
	time.Sleep(r.queue(rigWrite) + time.Duration(r.disk.Load()))
	r.served.Add(1)
	return time.Since(began)
}

func (r *writeRig) flood(owner tenant.Scope, clients int) {
	for range clients {
		r.repeat(0, func() { r.write(owner) })
	}
}

// rate returns the writes a second over some time to come.
func (r *writeRig) rate(over time.Duration) float64 {
	before := r.served.Load()
	time.Sleep(over)
	return float64(r.served.Load()-before) / over.Seconds()
}

func TestAFloodOfWritesLeavesAnotherTenantItsPaceAndKeepsHalfTheCore(t *testing.T) {
	for _, tenants := range [][2]tenant.Scope{{"a", "b"}, {"", "b"}, {"a", ""}} {
		withWriteRig(t, func(t *testing.T, r *writeRig) {
			alone := r.write(tenants[1])
			r.flood(tenants[0], 500)
			for range 100 {
				time.Sleep(97 * time.Millisecond)
				require.Less(t, r.write(tenants[1]), 2*alone) // on the simulated clock; it would be 24 times
			}
			require.Greater(t, r.rate(5*time.Second), 400.0)
		})
	}
}

func TestALoneTenantsWritesNeverWait(t *testing.T) {
	withWriteRig(t, func(t *testing.T, r *writeRig) {
		r.limit.Meet("b")
		r.flood("a", 500)
		time.Sleep(watchedFor + time.Second)
		require.InEpsilon(t, 1000, r.rate(5*time.Second), 0.01)
		require.Zero(t, r.limit.Waiting())
	})
}

func TestSlownessThatWritesDoNotCauseHoldsNoTenantBack(t *testing.T) {
	for name, slow := range map[string]func(*writeRig){
		"a slow disk":          func(r *writeRig) { r.disk.Store(int64(time.Second)) },
		"the machines' jitter": func(r *writeRig) { r.jitter.Store(int64(10 * time.Millisecond)) },
		"one slow node of three": func(r *writeRig) {
			r.jitter.Store(int64(10 * time.Millisecond))
			r.calm.Store(67)
		},
		"two of five": func(r *writeRig) {
			r.jitter.Store(int64(10 * time.Millisecond))
			r.calm.Store(60)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withWriteRig(t, func(t *testing.T, r *writeRig) {
				r.repeat(time.Second, func() { r.limit.Meet("b") })
				r.repeat(4*rigWrite, func() { r.tasks.Go(func() { r.write("a") }) })
				time.Sleep(5 * time.Second)
				slow(r)
				time.Sleep(15 * time.Second)
				require.InEpsilon(t, 250, r.rate(time.Minute), 0.05)
				require.Less(t, r.limit.Waiting(), 500, "two seconds' worth")
			})
		})
	}
}

func TestADelayThatHasPassedIsNoLongerTolerated(t *testing.T) {
	withWriteRig(t, func(t *testing.T, r *writeRig) {
		r.repeat(time.Second, func() { r.limit.Meet("b") })
		r.repeat(0, func() { r.write("a") })
		r.repeat(0, func() { r.write("a") })
		r.jitter.Store(int64(100 * time.Millisecond))
		time.Sleep(10 * time.Second)
		r.jitter.Store(0)
		time.Sleep(20 * time.Second)
		alone := r.write("b")
		r.flood("a", 500)
		time.Sleep(5 * time.Second)
		require.Less(t, r.write("b"), 2*alone) // on the simulated clock
	})
}

func TestAHeldWriteGoesInAfterFiveSecondsOrWhenItsSenderLeaves(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		limit := NewWriteLimit(1)
		limit.Meet("b")
		defer limit.Begin(t.Context(), "a", 1<<30)()
		began := time.Now()
		limit.Begin(t.Context(), "b", -1)()
		require.Zero(t, time.Since(began))
		limit.Begin(t.Context(), "a", 1)()
		require.Equal(t, longestWriteWait, time.Since(began))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		limit.Begin(ctx, "a", 1)()
		require.Equal(t, longestWriteWait+time.Second, time.Since(began))
		require.Zero(t, limit.Waiting())
	})
}
