package dedup

import (
	"cmp"
	"math"
	"slices"
)

const (
	// LongestDelay is how long after its own time a stale marker can be shown.
	LongestDelay = 2*longestBeat + 2*batchDelay
	// longestScrape is Prometheus' default timeout. A success can be sent that much later than a failure with the same timestamp.
	longestScrape = 10_000
)

// stands reports whether sample i of a stream is neither torn, nor a failure that another replica refutes or may yet refute.
func (s series) stands(rank, i int, window span) bool {
	own := &s[rank]
	switch own.kinds[i] {
	case success:
		return true
	case torn:
		return false
	}
	for other := range s {
		if other == rank {
			continue
		}
		if s[other].succeededAt(own.T[i], own.interval(i, window), window) {
			return false
		}
		if own.kinds[i] == marker && s[other].goesOnInTime(own.T[i], window) {
			return false
		}
	}
	return s.clock(window) >= s.due(rank, i, window)
}

// goesOnInTime reports whether the stream has a success on each side of a stale marker at t, and the second came before the marker
// was due. If recent gaps are off the scraper's grid it may come later, since those are a target's own timestamps.
func (tr *track) goesOnInTime(t int64, window span) bool {
	next := tr.after(t)
	if !tr.is(next-1, success, window) || !tr.is(next, success, window) || !tr.has(next-2, window) {
		return false
	}
	gap, interval := tr.gapBefore(next), tr.interval(next-1, window)
	isOffGrid := func(gap int64) bool { return !isMultiple(gap, interval) }
	if interval == 0 || !slices.ContainsFunc(tr.appendGaps(make([]int64, 0, Settled), next, -1, window), isOffGrid) {
		return gap <= Patience(interval)+longestScrape
	}
	return gap <= interval+2*oldestMeasurement
}

// due returns when a failure is believed: once the next sample is overdue of every replica that did better in its last.
// It is the failure's own time if there is no such replica.
func (s series) due(rank, i int, window span) int64 {
	own := &s[rank]
	t := own.T[i]
	hasEnded := own.kinds[i] == zero && own.kinds[own.newest(window)] == marker
	if hasEnded || s.hasRecovered(t, window) {
		return t
	}
	due := t
	for k := range s {
		other := &s[k]
		last := other.newest(window)
		if !other.has(last, window) || other.T[last] >= t || other.kinds[last] >= own.kinds[i] {
			continue
		}
		interval := cmp.Or(other.interval(last, window), own.interval(i, window))
		patience := max(Patience(interval), other.paceAt(last, window).Allowance)
		scrape := int64(longestScrape)
		if own.keepsFailingBeside(i, other.T[last], window) {
			scrape = max(scrape, min(interval, longestInterval))
		}
		due = max(due, other.T[last]+patience+scrape)
	}
	if own.kinds[i] == marker {
		return min(due, t+LongestDelay)
	}
	return due
}

// keepsFailingBeside reports whether sample i is a 0, as the stream's have been since before another replica's last success.
// Such a 0 says nothing new about the target, so it waits for as long as the other's scrape can take: a whole interval.
func (tr *track) keepsFailingBeside(i int, succeeded int64, window span) bool {
	for ; tr.is(i, zero, window); i-- {
		if tr.T[i] <= succeeded {
			return true
		}
	}
	return false
}

// clock returns the time of the series' newest sample that is not beyond the window.
func (s series) clock(window span) int64 {
	now := int64(math.MinInt64)
	for rank := range s {
		if newest := s[rank].newest(window); newest >= 0 {
			now = max(now, s[rank].T[newest])
		}
	}
	return now
}

// hasRecovered reports whether some stream has more than beatGaps samples after t, and does not end with a failure.
func (s series) hasRecovered(t int64, window span) bool {
	for rank := range s {
		newest := s[rank].newest(window)
		if newest-s[rank].after(t) >= beatGaps && s[rank].kinds[newest] < zero {
			return true
		}
	}
	return false
}

// insertDelayed adds to a series' runs the stale markers that are shown late, from a time on.
//
// If no sample follows a marker, the clock has stopped. Such a marker is shown at the time when it is due,
// which makes the query's time the clock. So if a has scraped at 0, 15 and 30 s, b's marker at 35 s ends the series at 60 s,
// and by then a's sample of 45 s has refuted it, unless a is dead.
func (s series) insertDelayed(runs []Run, from int64) []Run {
	start := func(r Run, t int64) int { return cmp.Compare(s[r.Stream].T[r.From]+r.Delay, t) }
	for rank := range s {
		own := &s[rank]
		for _, i := range own.markers {
			t := own.T[i]
			if t+LongestDelay < from || !s.allEndAt(t) {
				continue
			}
			window := s.windowOf(rank, i)
			if s.clock(window) > t {
				continue
			}
			due := s.due(rank, i, window)
			if due == t || due < from {
				continue
			}
			if at, found := slices.BinarySearchFunc(runs, due, start); !found {
				runs = s.insertRun(runs, at, Run{Stream: rank, From: i, To: i + 1, Delay: due - t})
			}
		}
	}
	return runs
}

// LastDelayed returns when Choose shows a series' last delayed marker, if that is from a time on, or else math.MinInt64.
func (c *Chooser) LastDelayed(streams []Stream, zeroFails bool, from int64) int64 {
	c.load([][]Stream{streams}, zeroFails)
	delayed := c.family[0].insertDelayed(nil, from)
	if len(delayed) == 0 {
		return math.MinInt64
	}
	last := delayed[len(delayed)-1]
	return streams[last.Stream].T[last.From] + last.Delay
}

// allEndAt reports whether every sample at t is a stale marker.
func (s series) allEndAt(t int64) bool {
	for rank := range s {
		if i, found := slices.BinarySearch(s[rank].T, t); found && s[rank].kinds[i] != marker {
			return false
		}
	}
	return true
}

// insertRun puts a delayed marker at an index, and splits the run before it if that goes on past the marker.
func (s series) insertRun(runs []Run, at int, delayed Run) []Run {
	runs = slices.Insert(runs, at, delayed)
	if at == 0 {
		return runs
	}
	rest := runs[at-1]
	rest.From = s[rest.Stream].after(s[delayed.Stream].T[delayed.From] + delayed.Delay)
	if rest.From >= rest.To {
		return runs
	}
	runs[at-1].To = rest.From
	return slices.Insert(runs, at+1, rest)
}
