package memory

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/pulse"
)

const (
	// Watch looks every lookEvery, and sooner while the free memory could be allocated within looksToFill looks.
	lookEvery, lookSoonest = time.Second, 10 * time.Millisecond
	looksToFill            = 16
	// Work that is held back allocates nothing, so no collection would come to show that its memory is free again. Watch starts one,
	// but then rests restTimes as long as that took, and at least leastRest.
	restTimes, leastRest = 10, 200 * time.Millisecond
)

// heap is a reading of the runtime.
type heap struct {
	at          time.Time
	collections int64
	allocated   int64 // ever
	live        int64 // with stacks and the runtime's own tables
	occupied    int64 // the same with garbage
}

func readHeap() heap {
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/metadata/other:bytes"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	return heap{
		at: time.Now(), collections: value(0), allocated: value(1),
		live:     value(2) + value(3) + value(4),
		occupied: value(5) - value(6) - value(7),
	}
}

// Watch tells the budget of each garbage collection, and shrinks the caches when work needs their memory, until ctx ends.
func (b *Budget) Watch(ctx context.Context) {
	var forced forcedCollections
	defer forced.running.Wait()
	last := readHeap()
	collectedAt := last.at
	timer := time.NewTimer(lookEvery)
	defer timer.Stop()
	for pulse.Sleep(ctx, lookSoonest) {
		select {
		case <-ctx.Done():
		case <-timer.C:
		case <-b.short:
		}
		now := readHeap()
		b.Occupied(now.occupied)
		if now.collections != last.collections {
			collectedAt = now.at
			b.Collected(now.live)
		} else {
			b.trimCaches()
		}
		wait := b.untilLook(last, now)
		if b.wanted.Load() > 0 || b.free(false) < 0 {
			wait = min(wait, leastRest)
			forced.startIfRested(now.at.Sub(collectedAt))
		}
		timer.Reset(wait)
		last = now
	}
}

func (b *Budget) untilLook(last, now heap) time.Duration {
	bytesPerSecond := float64(now.allocated-last.allocated+1) / now.at.Sub(last.at).Seconds()
	secondsToFill := float64(max(b.free(true), 4*b.percent)) / bytesPerSecond
	if seconds := secondsToFill / looksToFill; seconds < lookEvery.Seconds() {
		return time.Duration(seconds * float64(time.Second))
	}
	return pulse.Until(lookEvery)
}

type forcedCollections struct {
	running sync.WaitGroup
	isBusy  atomic.Bool
	took    atomic.Int64 // the last one's time.Duration
}

// startIfRested takes the time since any collection last ended.
func (f *forcedCollections) startIfRested(rested time.Duration) {
	if rested < max(restTimes*time.Duration(f.took.Load()), leastRest) || f.isBusy.Swap(true) {
		return
	}
	f.running.Go(func() {
		defer f.isBusy.Store(false)
		began := time.Now()
		runtime.GC()
		f.took.Store(int64(time.Since(began)))
	})
}
