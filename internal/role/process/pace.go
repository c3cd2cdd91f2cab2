package process

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"harborline.example/tidemark/internal/pulse"
)

const (
	// The pacer looks every paceEvery, and sooner if the room will be used up by then, but not within paceSoonest.
	paceEvery, paceSoonest = time.Second, 10 * time.Millisecond

	// The rate of allocation rises slowly and falls fast. Room that one wide query won would be resident long after it.
	riseSpan, fallSpan = time.Minute, 10 * time.Second

	// A core is taken to be worth coreBytes of memory. The cost of collections and of the room between them is then least
	// with room of sqrt(coreBytes * seconds of a collection * rate). journal/collector.md has the figures.
	coreBytes = 8e9

	// Room is at least minRoom or one part in leastShare of the live heap, and at most maxRoom more than the live heap.
	// A heap smaller than minRoom is sure only of its own size.
	minCapacity, maxCapacity = 20 << 20, 96 << 20
	leastShare               = 25

	// The runtime's own goal is goalRooms away. GOGC is a share of a live heap that may have grown by the next collection, so a
	// tiny one must not make it over maxPercent.
	goalRooms, maxPercent = 2, 400

	// After a burst the runtime keeps free pages up to a tenth beyond its goal, for good. They are given back if they are over half
	// a room and leastReleased. The room goes with them and must be faulted in again, so that is done at most once in releaseEvery.
	releaseEvery, leastReleased = 5 * time.Minute, 64 << 20
)

// PaceCollector starts the whole process' garbage collections until ctx ends, as often as their cost and the rate of allocation
// warrant. The runtime would start each just in time for its goal, and when it is late, every query that allocates has to stop and
// help. So its goal is set well beyond the room, where it only bounds a burst. The memory limit still holds.
func PaceCollector(ctx context.Context) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}, {Name: "/cpu/classes/gc/total:cpu-seconds"},
		{Name: "/memory/classes/heap/free:bytes"},
	}
	var p pacer
	for percent, wait := 0, paceEvery; pulse.Sleep(ctx, untilLook(wait)); {
		metrics.Read(samples)
		var want int
		want, wait = p.tick(reading{time.Now(), float64(samples[0].Value.Uint64()), float64(samples[1].Value.Uint64()), samples[2].Value.Uint64(), samples[3].Value.Float64()})
		if 8*max(want-percent, percent-want) > percent { // Setting it stops the world, so small changes wait.
			percent = want
			debug.SetGCPercent(percent)
		}
		if wait > 0 {
			continue
		}
		if p.shouldRelease(float64(samples[4].Value.Uint64())) {
			debug.FreeOSMemory()
		} else {
			runtime.GC()
		}
	}
}

// untilLook returns the time to the pacer's next look, which is with the process' other chores unless the room runs out first.
func untilLook(wait time.Duration) time.Duration {
	if wait < paceEvery {
		return min(wait, pulse.Until(paceEvery))
	}
	return pulse.Until(paceEvery)
}

// A reading is the runtime's counters at one time.
type reading struct {
	at              time.Time
	allocated, live float64 // bytes
	cycles          uint64
	collecting      float64 // seconds of CPU
}

type pacer struct {
	last, collected reading // the latest, and the last before the latest collection ended
	rate, recent    float64 // bytes a second, averaged over riseSpan and fallSpan
	cost            float64 // seconds of CPU for a collection
	capacity        float64 // bytes of room, at the latest reading
	releasedAt      time.Time
}

// shouldRelease is asked when a collection is due, and so the room is used up. free is the bytes of pages that hold nothing.
func (p *pacer) shouldRelease(free float64) bool {
	if free < max(p.capacity/2, leastReleased) || p.last.at.Sub(p.releasedAt) < releaseEvery {
		return false
	}
	p.releasedAt = p.last.at
	return true
}

// tick returns GOGC, and the time until the next look, which is 0 if a collection is due.
func (p *pacer) tick(now reading) (percent int, wait time.Duration) {
	passed := now.at.Sub(p.last.at).Seconds()
	average := func(rate float64, span time.Duration) float64 {
		return rate + ((now.allocated-p.last.allocated)/passed-rate)*min(passed/span.Seconds(), 1)
	}
	p.recent = average(p.recent, fallSpan)
	p.rate = min(average(p.rate, riseSpan), p.recent)
	if cycles := now.cycles - p.last.cycles; cycles > 0 {
		p.cost = (p.cost + (now.collecting-p.last.collecting)/float64(cycles)) / 2
		p.collected = now
	}
	p.last = now
	if now.live == 0 {
		return 100, paceEvery
	}
	capacity := min(max(math.Sqrt(coreBytes*p.cost*p.rate), min(now.live, minCapacity), now.live/leastShare), now.live+maxCapacity)
	p.capacity = capacity
	if left := capacity - (now.allocated - p.collected.allocated); left > 0 {
		wait = max(time.Duration(min(left/(p.recent+1), paceEvery.Seconds())*float64(time.Second)), paceSoonest)
	}
	return min(int(100*goalRooms*capacity/now.live), maxPercent), wait
}
