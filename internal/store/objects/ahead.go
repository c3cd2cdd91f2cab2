package objects

import (
	"maps"
	"time"

	"harborline.example/tidemark/internal/store/segment"
)

// A query reads one metric from file after file and shard after shard, and would wait for the bucket at every part. So each miss
// asks for more: the parts around the series, in all files that the metric's recent misses suggest. As long as misses keep
// coming, that grows fourfold in the direction that fell short.

const (
	// A streak ends after so long without a miss.
	streakGap = 2 * time.Second
	// firstWindow and mostAhead are bytes: of one file at the first miss, and of all requests under way.
	firstWindow, mostAhead = 512 << 10, 256 << 20
)

// streak is what the recent misses of a metric have led to.
type streak struct {
	last   time.Time
	times  segment.Range   // of the files to read
	window int             // bytes of each
	asked  map[uint64]bool // the serials of the files so far
}

// extendStreak notes a miss, and returns what to read.
func (x *Fetcher) extendStreak(src *Source, metric uint32) (times segment.Range, window int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(x.streaks, func(_ uint32, s *streak) bool { return now.Sub(s.last) > streakGap })
	s := x.streaks[metric]
	switch {
	case s == nil:
		middle := src.stub.MinT/2 + src.stub.MaxT/2 // Neighbouring files often overlap at their ends.
		s = &streak{times: segment.Range{MinT: middle, MaxT: middle}, window: firstWindow, asked: map[uint64]bool{}}
		x.streaks[metric] = s
	case s.asked[src.serial]:
		s.window = min(4*s.window, mostAhead)
	case !src.stub.Overlaps(s.times.MinT, s.times.MaxT):
		s.times = s.times.Hull(src.stub.Range)
		s.times = s.times.Widened(3 * min(s.times.MaxT/2-s.times.MinT/2, 1<<60))
	}
	s.last = now
	return s.times, s.window
}

// readAhead follows a miss of series k in a file. Its guesses cost only time, so it ignores errors.
func (x *Fetcher) readAhead(src *Source, k segment.Key) {
	times, window := x.extendStreak(src, k.Metric())
	sources := []*Source{src}
	for other := range src.shard.Sources {
		if other != src && other.stub.Overlaps(times.MinT, times.MaxT) {
			sources = append(sources, other)
		}
	}
	room := min(x.budget/4, mostAhead) // More could leave the cache before it is read.
	window = min(window, int(room)/len(sources))
	for _, src := range sources {
		parts, err := src.stub.PartsAround(k, window)
		x.mu.Lock()
		if s := x.streaks[k.Metric()]; s != nil && err == nil && x.queued < room {
			s.asked[src.serial] = true
			x.startLocked(src, parts)
		}
		x.mu.Unlock()
	}
}
