package spare

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// flood tells b of enough reads to count as many at once.
func flood(b *Brake) {
	for range 2 * manyReads * readsOver / time.Second {
		b.NoteRead()
	}
}

// observe gives b the same wait at every probe of a span, under a flood of reads.
func observe(b *Brake, delay, span time.Duration) {
	flood(b)
	for range span / alertEvery {
		b.Observe(delay)
	}
}

func TestOnlyALastingWaitBrakes(t *testing.T) {
	b := NewBrake(8, nil)
	require.False(t, b.Observe(time.Millisecond), "a calm process probes seldom")
	require.True(t, b.Observe(time.Minute))
	require.False(t, b.On(), "the process was paused once")
	observe(b, 0, time.Second)
	observe(b, tolerableDelay, time.Minute)
	require.False(t, b.On())

	b.NoteWrite(time.Second)
	observe(b, 3*tolerableDelay, 20*alertEvery)
	require.Less(t, b.Allowed(), 1.0)
	observe(b, time.Second, time.Hour)
	require.InDelta(t, 8*leastShare, b.Allowed(), 1e-9, "reads never stop")

	observe(b, 0, time.Second)
	require.Less(t, b.Allowed(), 2.0, "it eases gradually")
	observe(b, 0, 3*time.Second)
	require.False(t, b.On())
	require.False(t, b.Observe(0))
}

func TestItTakesBothSlowWritesAndBusyCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBrake(8, nil)
		b.NoteWrite(time.Minute)
		observe(b, time.Millisecond, time.Second)
		require.False(t, b.On(), "a failover, or a slow disk")

		time.Sleep(2 * armedFor)
		b.NoteWrite(slowWrite / 2)
		observe(b, 2*tolerableDelay, time.Minute)
		require.False(t, b.On(), "a burst that writes get through")

		b.NoteWrite(2 * slowWrite)
		for range heldFor / time.Second {
			observe(b, 2*tolerableDelay, time.Second)
			require.True(t, b.On(), "writes are quick again only because of it")
			time.Sleep(time.Second)
		}
	})
}

// A load is what a process sees each second.
type load struct {
	reads        int
	delay, write time.Duration
}

// bear passes a span under l, and returns for how much of it b was on.
func bear(b *Brake, l load, span time.Duration) (on time.Duration) {
	for range span / time.Second {
		for range l.reads {
			b.NoteRead()
		}
		b.NoteWrite(l.write)
		for range time.Second / alertEvery {
			time.Sleep(alertEvery)
			if b.Observe(l.delay); b.On() {
				on += alertEvery
			}
		}
	}
	return on
}

func TestFewReadsAreNeverBraked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBrake(2, nil)
		starved := load{reads: manyReads / 2, delay: time.Second, write: time.Minute}
		require.Zero(t, bear(b, starved, 10*time.Minute), "something else fills the cores")
		burst := starved
		burst.reads = 100
		require.Zero(t, bear(b, burst, time.Second)+bear(b, starved, time.Minute), "a dashboard opens")

		bear(b, burst, 6*time.Second)
		require.InDelta(t, 2*leastShare, b.Allowed(), 1e-9)
		require.Equal(t, time.Minute, bear(b, burst, time.Minute))
		require.Less(t, bear(b, starved, 10*time.Minute), 10*time.Second, "the flood is over")
	})
}

func TestItLetsGoOnceWritesStayQuickThoughCoresStayBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBrake(2, nil)
		quick := load{reads: 1000, delay: 2 * tolerableDelay, write: slowWrite / 2}
		slow := quick
		slow.write = 2 * slowWrite
		bear(b, slow, time.Second)
		for range 10 {
			require.Equal(t, heldFor, bear(b, slow, time.Second)+bear(b, quick, heldFor-time.Second))
		}
		require.Less(t, bear(b, quick, 10*time.Minute), 3*time.Second)
	})
}

// Each of 16 processes would keep all of the machine's 8 cores busy, and a thread waits 3 ms for each that is ahead of it.
func TestProcessesThatShareAMachineSettleBelowTheTolerableWait(t *testing.T) {
	const cores, probes = 8, 2000
	brakes := make([]*Brake, 16)
	for i := range brakes {
		brakes[i] = NewBrake(cores, nil)
		flood(brakes[i])
	}
	var waited time.Duration
	for range probes {
		threads := 0.0
		for _, b := range brakes {
			threads += min(b.Allowed(), cores)
		}
		require.Greater(t, threads, float64(cores), "no core is left idle")
		delay := time.Duration(threads / cores * float64(3*time.Millisecond))
		for _, b := range brakes {
			b.NoteRead()
			b.NoteWrite(12 * delay)
			b.Observe(delay)
		}
		waited += delay
	}
	require.Less(t, waited/probes, tolerableDelay)
}

func TestSlicesKeepToWhatIsAllowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBrake(8, nil)
		used := func(w Work) float64 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			var all sync.WaitGroup
			var slices atomic.Int64
			for range 6 {
				all.Go(func() {
					for ; ctx.Err() == nil && b.Wait(ctx, w) == nil; slices.Add(1) {
						time.Sleep(Slice)
						b.Charge(w, Slice)
					}
				})
			}
			all.Wait()
			return float64(slices.Load()) * Slice.Seconds()
		}
		require.InDelta(t, 6, used(ExactReads), 0.01)
		observe(b, time.Second, time.Second)
		for w := range SummaryReads + 1 {
			require.InEpsilon(t, w.Times()*b.Allowed(), used(w), 0.05)
		}
	})
}

// stand keeps a door of one place shut for a while, with a visitor coming every 100 ms. It returns when the first and how many were refused.
func stand(t *testing.T, d *Door, span time.Duration) (first time.Duration, refused int) {
	require.NoError(t, d.Enter(t.Context(), false, 0))
	var all sync.WaitGroup
	var mu sync.Mutex
	for began := time.Now(); time.Since(began) < span; time.Sleep(100 * time.Millisecond) {
		all.Go(func() {
			if d.Enter(t.Context(), false, 2*time.Second) == nil {
				d.Leave()
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if refused++; refused == 1 {
				first = time.Since(began)
			}
		})
	}
	d.Leave()
	all.Wait()
	return first, refused
}

func TestADoorRefusesOnlyUnderLastingOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBrake(1, nil)
		observe(b, time.Second, time.Second)
		d := NewDoor(b, 1)
		for range 20 {
			_, refused := stand(t, d, Grace-time.Second)
			require.Zero(t, refused, "shortages that pass cost only time, however long the brake is on")
			time.Sleep(Grace)
		}
		first, refused := stand(t, d, 2*Grace)
		require.InDelta(t, (Grace + standingWait).Seconds(), first.Seconds(), 0.5)
		require.InDelta(t, 580, refused, 2, "all but the last two seconds' visitors")

		time.Sleep(2 * time.Second)
		first, _ = stand(t, d, Grace)
		require.Equal(t, 2*time.Second, first, "a lull brings no new grace")
	})
}

func TestAHopelessQueueHasNoGrace(t *testing.T) {
	var o Overload
	o.Note(true, hopeless)
	require.False(t, o.Lasting())
	o.Note(true, hopeless+1)
	require.True(t, o.Lasting())
	o.Note(true, 1)
	require.True(t, o.Lasting(), "shedding shortened it")
}

func TestADoorLetsTheUrgentInFirstAndTheRestGiveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBrake(1, nil)
		observe(b, time.Second, time.Second)
		d := NewDoor(b, 1)
		stand(t, d, Grace+2*lull)
		began := time.Now()
		var all sync.WaitGroup
		for _, v := range []struct {
			urgent         bool
			patience, ends time.Duration // in seconds
			err            error
		}{{ends: 0}, {ends: 6}, {patience: 3, ends: 3, err: ErrCrowded}, {urgent: true, ends: 2}, {ends: 8}, {urgent: true, patience: 5, ends: 4}} {
			all.Go(func() {
				err := d.Enter(t.Context(), v.urgent, v.patience*time.Second)
				assert.Equal(t, v.err, err)
				assert.Equal(t, v.ends*time.Second, time.Since(began))
				if err == nil {
					time.Sleep(2 * time.Second)
					d.Leave()
				}
			})
			synctest.Wait()
		}
		gone, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, d.Enter(gone, true, 0), context.Canceled)
		all.Wait()
		require.Zero(t, d.inside)

		observe(b, 0, time.Minute)
		for range 1000 {
			require.NoError(t, d.Enter(t.Context(), false, time.Second), "with the brake off there is room for all")
		}
	})
}
