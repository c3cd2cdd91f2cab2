package process

import (
	"context"
	"math"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"harborline.example/tidemark/internal/pulse"
)

const (
	paceEvery = time.Second

	// The rate of allocation rises slowly and falls fast. Room that one wide query won would be resident long after it.
	riseSpan, fallSpan = time.Minute, 10 * time.Second

	// Marking costs about 0.3 ms for a live megabyte, and a core is taken to be worth 16 GB. The sum of the two costs is
	// then least with room of sqrt(balance * live * rate). journal/ingest.md has the figures.
	balance = 5 * time.Second

	// Room is at least minRoom or a tenth of the live heap, and at most maxRoom or the live heap less that, whichever is more.
	// A heap smaller than minRoom is sure only of its own size.
	minRoom, maxRoom = 20 << 20, 96 << 20
	// GOGC is a share of a live heap that may have grown by the next collection, so a tiny one must not make it huge.
	maxPercent = 400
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
	if live == 0 {
		return 100
	}
	heap := float64(live)
	room := min(max(math.Sqrt(balance.Seconds()*heap*p.rate), min(heap, minRoom), heap/10), max(maxRoom, heap-maxRoom))
	return min(int(100*room/heap), maxPercent)
}
