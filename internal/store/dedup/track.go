package dedup

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/value"
)

// kind is what a sample says about its scrape. Better news comes first.
type kind uint8

const (
	success kind = iota
	torn         // a success in a histogram's scrape that lacks buckets, which another replica has
	zero         // a 0 in a metric that ZeroFails
	marker       // a stale marker
)

// series has a track for each rank.
type series []track

// track is a stream, and what has been worked out about its samples.
type track struct {
	Stream
	kinds   []kind
	shown   []bool
	markers []int  // ascending
	beats   []span // ascending; each has only successes, and at least beatGaps gaps that are Steady
}

// span is a range of time that includes both ends.
type span struct{ from, to int64 }

func spanAround(t, reach int64) span { return span{t - reach, t + reach} }

func (s span) within(other span) span { return span{max(s.from, other.from), min(s.to, other.to)} }

func (tr *track) load(stream Stream, zeroFails bool) {
	tr.Stream = stream
	tr.shown = resize(tr.shown, len(tr.T))
	tr.kinds = resize(tr.kinds, len(tr.T))
	clear(tr.shown)
	clear(tr.kinds)
	tr.markers = tr.markers[:0]
	for i, v := range tr.V {
		if value.IsStaleNaN(v) {
			tr.kinds[i] = marker
			tr.markers = append(tr.markers, i)
		} else if zeroFails && v == 0 {
			tr.kinds[i] = zero
		}
	}
	tr.findBeats()
}

func (tr *track) findBeats() {
	tr.beats = tr.beats[:0]
	times, kinds := tr.T, tr.kinds
	for first := 0; first+beatGaps < len(times); {
		if kinds[first] != success || kinds[first+1] != success {
			first++
			continue
		}
		last := first + 1
		for last+1 < len(times) && kinds[last+1] == success && Steady(times[last]-times[last-1], times[last+1]-times[last]) {
			last++
		}
		if last-first >= beatGaps {
			tr.beats = append(tr.beats, span{times[first], times[last]})
		}
		first = last
	}
}

// beatAt returns a beat that includes t.
func (tr *track) beatAt(t int64) (span, bool) {
	i, _ := slices.BinarySearchFunc(tr.beats, t, func(b span, t int64) int { return cmp.Compare(b.to, t) })
	if i == len(tr.beats) || tr.beats[i].from > t {
		return span{}, false
	}
	return tr.beats[i], true
}

// after returns the index of the first sample later than t, or the number of samples.
func (tr *track) after(t int64) int {
	i, found := slices.BinarySearch(tr.T, t)
	if found {
		return i + 1
	}
	return i
}

// newest returns the index of the last sample that is not beyond the window, or -1.
func (tr *track) newest(window span) int { return tr.after(window.to) - 1 }

// waitsFor reports whether another stream's next sample may still be on its way, when that stream's last was at time last.
// This stream's newest sample is the clock. If that is a stale marker the clock has stopped, so nothing waits.
func (tr *track) waitsFor(last, interval int64, window span) bool {
	newest := tr.newest(window)
	return tr.kinds[newest] != marker && tr.T[newest]-last <= Patience(interval)
}

// has reports whether sample i exists and lies in the window. Every look at a neighbour asks this, which makes the choice local.
func (tr *track) has(i int, window span) bool {
	if i < 0 || i >= len(tr.T) {
		return false
	}
	return window.from <= tr.T[i] && tr.T[i] <= window.to
}

// is reports whether sample i exists, lies in the window and is of that kind.
func (tr *track) is(i int, k kind, window span) bool { return tr.has(i, window) && tr.kinds[i] == k }

func (tr *track) isValue(i int, window span) bool { return tr.has(i, window) && tr.kinds[i] != marker }

func (tr *track) gapBefore(i int) int64 { return tr.T[i] - tr.T[i-1] }

// newestGap returns 0 if there is none.
func (tr *track) newestGap() int64 {
	if len(tr.T) < 2 {
		return 0
	}
	return tr.gapBefore(len(tr.T) - 1)
}
