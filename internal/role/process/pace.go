package process

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"harborline.example/tidemark/internal/pulse"
)

const (
	paceEvery = 500 * time.Millisecond

	// The rate of allocation rises slowly and falls fast. Room that one wide query won would be resident long after it.
	riseSpan, fallSpan = time.Minute, 10 * time.Second

	// A larger heap takes longer to mark, so it gets room for more seconds of garbage: one for each liveForASecond.
	liveForASecond         = 64 << 20
	minSeconds, maxSeconds = 6, 16

	// Room is at least minRoom or a minShare-th of the live heap, and at most maxRoom or the live heap, whichever is more.
	minRoom, minShare = 128 << 20, 5
	maxRoom           = 512 << 20

	// A process that allocates less than idleRate a second has no use for minRoom, and a fleet may have a thousand such.
	idleRate, idlePercent = 512 << 10, 25
)

// PaceCollector sets the whole process' GOGC from its rate of allocation, until ctx ends. A fixed GOGC gives a large, quiet
// heap far more room than it needs, and a small, busy one too little. The memory limit still holds.
func PaceCollector(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	ticker := pulse.NewTicker(paceEvery)
	defer ticker.Stop()
	var p pacer
	for percent := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			ticker.Next()
		}
		metrics.Read(samples)
		// Setting it stops the world, so small changes wait.
		if want := p.tick(samples[0].Value.Uint64(), samples[1].Value.Uint64()); 8*max(want-percent, percent-want) > percent {
			percent = want
			debug.SetGCPercent(percent)
		}
	}
}

type pacer struct {
	allocated    uint64
	rate, recent float64 // bytes a second, averaged over riseSpan and fallSpan
}

// tick takes the bytes allocated so far and those live, every paceEvery, and returns GOGC.
func (p *pacer) tick(allocated, live uint64) int {
	average := func(rate float64, span time.Duration) float64 {
		return rate + (float64(allocated-p.allocated)-rate*paceEvery.Seconds())/span.Seconds()
	}
	p.recent = average(p.recent, fallSpan)
	p.rate, p.allocated = min(average(p.rate, riseSpan), p.recent), allocated
	// GOGC is a share of a live heap that may have grown by the next collection, so a tiny one must not make it huge.
	heap := max(float64(live), minRoom)
	seconds := min(max(heap/liveForASecond, minSeconds), maxSeconds)
	room := min(max(p.rate*seconds, minRoom, heap/minShare), max(maxRoom, heap))
	if live > 0 && p.recent < idleRate {
		return min(int(100*room/heap), idlePercent)
	}
	return min(int(100*room/heap), 400)
}
