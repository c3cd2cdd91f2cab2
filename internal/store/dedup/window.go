package dedup

import (
	"slices"

	"github.com/prometheus/prometheus/model/value"
)

// Times and durations are in milliseconds.
const (
	// Reach is how far from a sample another can lie and still affect whether it is shown. It holds a gap of an hour.
	// Only a lone sample needs more than sparseReach and histogramReach together.
	// Torn scrapes have no bearing on a delayed marker, so LongestDelay adds nothing.
	Reach = 3610_000
	// DelayedReach is Reach for LastDelayed.
	DelayedReach = sampleReach + LongestDelay
	// sampleReach holds three gaps of five minutes, or one of fifteen. A stale marker's window ends there: when a delayed
	// marker is shown decides when its series retires, so all releases must agree on it.
	sampleReach = 910_000
	// sparseReach is the part of Reach for one series. It holds nine gaps of five minutes.
	sparseReach = Reach - histogramReach
	// histogramReach is the part of Reach for finding torn scrapes of a histogram.
	histogramReach = sampleReach
	// leastReach lets every wait for another replica end within a window, however short the interval.
	leastReach = 20_000
)

// extent is the size of a window on each side of a time: so many samples of one stream, and from leastReach to reach.
type extent struct {
	samples int
	reach   int64
}

// sampleExtent is that of the window in which a sample is judged.
func sampleExtent() extent { return extent{Settled, sparseReach} }

// histogramExtent is that of the window in which one bucket is compared with another replica's.
func histogramExtent() extent { return extent{3, histogramReach} }

// around returns the window of a stream at t.
func (e extent) around(times []int64, t int64) span {
	window := spanAround(t, e.reach)
	next, found := slices.BinarySearch(times, t)
	if first := next - e.samples; first >= 0 {
		window.from = max(window.from, min(times[first], t-leastReach))
	}
	if found {
		next++
	}
	if last := next + e.samples - 1; last < len(times) {
		window.to = min(window.to, max(times[last], t+leastReach))
	}
	return window
}

// windowOf returns the window in which sample i of a stream is judged. It also has the last paceGaps of each stream that can
// hide the sample, which tell when that one's next sample is due. Any stream can hide a failure.
func (s series) windowOf(rank, i int) span {
	t := s[rank].T[i]
	window := sampleExtent().around(s[rank].T, t)
	if s[rank].kinds[i] == marker {
		window = window.within(spanAround(t, sampleReach))
	}
	rivals := s[:rank]
	if s[rank].kinds[i] >= zero {
		rivals = s
	}
	for k := range rivals {
		next := rivals[k].after(t)
		for _, earlier := range rivals[k].T[max(next-1-paceGaps, 0):next] {
			if earlier >= t-sampleReach {
				window.from = min(window.from, earlier)
			}
		}
	}
	return window
}

// Affected is for a family to which samples have been added from time t on. No sample before from is judged differently for
// that, and no sample before needed bears on those from then on. The streams may be cut off before some time, as long as none
// becomes empty. If needed is before that time, the caller must load more and ask again.
func Affected(family [][]Stream, t int64) (from, needed int64) {
	isHistogram := len(family) > 1
	earliest := t - Reach
	if isHistogram {
		t = histogramExtent().back(family, t)
	}
	// The extra samples let a caller see, from the affected ones alone, that the family is settled.
	from = extent{Settled + 3, sparseReach}.back(family, t)
	if from <= t-sampleReach { // A stream has so few samples that one may be lone.
		from = earliest
	}
	from = max(earliest, earliestDelayed(family, from)) // A marker may be waiting together with a later one.
	needed = sampleExtent().back(family, earliestDelayed(family, from))
	if needed <= from-sampleReach {
		return from, from - Reach
	}
	if isHistogram {
		needed = histogramExtent().back(family, needed)
	}
	return from, needed
}

// earliestDelayed returns the time of the first stale marker that may be shown from t on, or t if none is earlier.
func earliestDelayed(family [][]Stream, t int64) int64 {
	earliest := t
	for _, streams := range family {
		for _, s := range streams {
			next, _ := slices.BinarySearch(s.T, t)
			if next > 0 && value.IsStaleNaN(s.V[next-1]) && t-s.T[next-1] <= LongestDelay {
				earliest = min(earliest, s.T[next-1])
			}
		}
	}
	return earliest
}

// back returns the earliest start of a window at t. No earlier sample has t in its window, and no window after t starts earlier.
// A replica that has no sample from the reach before t on has no such windows.
func (e extent) back(family [][]Stream, t int64) int64 {
	start := t
	for rank := range countRanks(family) {
		rankStart, present := t, false
		for _, streams := range family {
			var times []int64
			if rank < len(streams) {
				times = streams[rank].T
			}
			rankStart = min(rankStart, e.around(times, t).from)
			present = present || (len(times) > 0 && times[len(times)-1] >= t-e.reach)
		}
		if present {
			start = min(start, rankStart)
		}
	}
	return start
}

func countRanks(family [][]Stream) (ranks int) {
	for _, streams := range family {
		ranks = max(ranks, len(streams))
	}
	return ranks
}
