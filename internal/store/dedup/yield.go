package dedup

import "slices"

const (
	// clockSkew is how far timestamps may misstate the order of two replicas' scrapes, unless the interval is longer.
	clockSkew = 10_000
	// unknownInterval makes any two lone samples within reach of each other one scrape.
	unknownInterval = 2*sampleReach + 1
)

// candidate is a sample that is being judged. Nothing outside its window is looked at.
type candidate struct {
	family   []series
	series   series
	own      *track
	rank     int
	index    int
	t        int64
	window   span
	interval int64
}

// shows reports whether sample i of a stream is shown.
func (c *Chooser) shows(s series, rank, i int) bool {
	t := s[rank].T[i]
	x := candidate{family: c.family, series: s, own: &s[rank], rank: rank, index: i, t: t, window: spanAround(t, sampleReach)}
	if !s.stands(rank, i, x.window) {
		return false
	}
	x.interval = x.findInterval()
	for better := range rank {
		if x.yieldsTo(better) {
			return false
		}
	}
	return true
}

// findInterval returns the interval of the candidate's stream, or else that of the best stream that has one.
func (x *candidate) findInterval() int64 {
	if interval := x.own.interval(x.index, x.window); interval > 0 {
		return interval
	}
	for rank := range x.rank {
		better := &x.series[rank]
		nearest := better.after(x.t)
		if !better.has(nearest, x.window) {
			nearest--
		}
		if interval := better.interval(nearest, x.window); interval > 0 {
			return interval
		}
	}
	return unknownInterval
}

// yieldsTo reports whether a better stream leaves no room for the candidate.
func (x *candidate) yieldsTo(rank int) bool {
	better := &x.series[rank]
	if _, ok := better.beatAt(x.t); ok {
		return true
	}
	next := better.after(x.t)
	before := x.neighbour(rank, next-1, -1)
	after := x.neighbour(rank, next, +1)
	if before >= 0 && better.T[before] == x.t {
		return true
	}
	hasSeries := before >= 0 && better.kinds[before] != marker
	if hasSeries && after >= 0 && !isHole(better.T[after]-better.T[before], x.interval) {
		return true
	}

	previous := x.index - 1
	begins := !x.own.has(previous, x.window) || x.own.kinds[previous] == marker
	if x.own.kinds[x.index] == marker {
		hasEnded := before >= 0 && !hasSeries
		return hasEnded && (begins || x.own.T[previous] <= better.T[before])
	}
	// One replica is always the first to scrape a new series. The other has not missed a scrape for that.
	beginsInTurn := !hasSeries && after >= 0 && better.kinds[after] != marker && better.T[after]-x.t <= x.interval
	if begins && beginsInTurn {
		return true
	}
	if better.isAwaited(x.t, x.own, x.interval, x.window) {
		return true
	}
	// Range functions skip stale markers, so the samples on both sides of one are neighbours.
	if before >= 0 && !hasSeries {
		before = x.neighbour(rank, before-1, -1)
	}
	return x.clashes(rank, before) || x.clashes(rank, after)
}

// neighbour returns the first sample of a stream that stands, from sample i on in the direction of step.
// It returns -1 if none is near enough to matter.
func (x *candidate) neighbour(rank, i, step int) int {
	near := spanAround(x.t, min(max(x.interval*3/2, clockSkew), sampleReach))
	for ; x.series[rank].has(i, near); i += step {
		if x.series.stands(rank, i, x.window) {
			return i
		}
	}
	return -1
}

// isAwaited reports whether the stream ends before t, but so recently that its next sample may be on its way. The standby's
// newest sample is the clock. If that is a stale marker the clock has stopped, so nothing waits.
// interval is for a stream that does not end in a beat.
func (tr *track) isAwaited(t int64, standby *track, interval int64, window span) bool {
	last := tr.after(window.to) - 1
	if !tr.has(last, window) || tr.T[last] > t || tr.kinds[last] == marker {
		return false
	}
	for tr.kinds[last] == torn && tr.has(last-1, window) {
		last--
	}
	if b, ok := tr.beatAt(tr.T[last] - 1); ok && tr.has(last-Settled, window) && b.from <= tr.T[last-Settled] {
		interval = tr.T[last] - tr.T[last-1]
	}
	newest := standby.after(window.to) - 1
	return standby.kinds[newest] != marker && standby.T[newest]-tr.T[last] <= Patience(interval)
}

// clashes reports whether showing the candidate beside sample i of a better stream would count one scrape twice, or make a
// counter fall. A fall in one of a histogram's buckets counts for all.
func (x *candidate) clashes(rank, i int) bool {
	better := &x.series[rank]
	if i < 0 || better.kinds[i] == marker {
		return false
	}
	// Of two samples that lie exactly half an interval inside a hole's ends, only the earlier one fits.
	ahead := better.T[i] - x.t
	if -x.interval < 2*ahead && 2*ahead <= x.interval {
		return true
	}
	if max(ahead, -ahead) > max(x.interval, clockSkew) {
		return false
	}
	for _, sibling := range x.family {
		if fallsFalsely(&sibling[x.rank], x.t, &sibling[rank], better.T[i], x.window) {
			return true
		}
	}
	return false
}

// fallsFalsely reports whether the later of two replicas' samples is the lower, although own has only risen until then.
// Such samples were read in the opposite order of their timestamps, and rate would take them for a counter's reset.
func fallsFalsely(own *track, ownTime int64, other *track, otherTime int64, window span) bool {
	i, ownFound := slices.BinarySearch(own.T, ownTime)
	j, otherFound := slices.BinarySearch(other.T, otherTime)
	if !ownFound || !otherFound {
		return false
	}
	if own.kinds[i] != success || other.kinds[j] != success {
		return false
	}
	earlier, later := own.V[i], other.V[j]
	if otherTime < ownTime {
		earlier, later = later, earlier
	}
	last := own.after(max(ownTime, otherTime) - 1)
	for k := i - Settled; k < last; k++ {
		if own.has(k, window) && own.has(k+1, window) && own.V[k+1] < own.V[k] {
			return false
		}
	}
	return later < earlier
}
