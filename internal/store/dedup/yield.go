package dedup

import "slices"

const (
	// longestInterval in common use is Prometheus' lookback. A lone sample is taken to have it.
	longestInterval = 300_000
	// mostHidden bounds the search for a neighbour that is shown. At an interval of a second, that still covers clockSkew.
	mostHidden = 12
)

// candidate is a sample that is being judged. Nothing outside its window is looked at.
type candidate struct {
	chooser  *Chooser
	series   series
	own      *track
	rank     int
	index    int
	t        int64
	window   span
	interval int64
}

// sampleID is a sample within a series.
type sampleID struct{ rank, index int }

// shows reports whether sample i of a stream is shown. The better streams have been marked.
func (c *Chooser) shows(s series, rank, i int) bool {
	if c.IsOverBudget() {
		return false
	}
	for better := range rank {
		if twin, found := slices.BinarySearch(s[better].T, s[rank].T[i]); found && s[better].shown[twin] {
			return false
		}
	}
	clear(c.judged)
	return !s.repeatsLoneScrape(rank, i) && c.showsWithin(s, rank, i, s.windowOf(rank, i))
}

// IsOverBudget reports whether the Chooser has given up. What it has returned then means nothing.
func (c *Chooser) IsOverBudget() bool { return c.Budget > 0 && c.Spent > c.Budget }

// repeatsLoneScrape reports whether sample i of a stream is lone, and a better stream's lone samples that are no worse news
// stand for it: one within half an interval, or two with no hole between them.
func (s series) repeatsLoneScrape(rank, i int) bool {
	own := &s[rank]
	window := spanAround(own.T[i], Reach)
	if !own.isLone(i, window) {
		return false
	}
	interval := own.loneInterval(i, window)
	for k := range rank {
		better := &s[k]
		counts := func(j int) bool { return better.isLone(j, window) && better.kinds[j] <= max(own.kinds[i], torn) }
		next := better.after(own.T[i])
		before, after := counts(next-1), counts(next)
		switch {
		case before && 2*(own.T[i]-better.T[next-1]) < interval,
			after && 2*(better.T[next]-own.T[i]) <= interval,
			before && after && !isHole(better.gapBefore(next), interval):
			return true
		}
	}
	return false
}

// isLone reports whether sample i is a value that has no other of the window's samples within sampleReach.
func (tr *track) isLone(i int, window span) bool {
	isShort := func(i int) bool { return tr.has(i-1, window) && tr.has(i, window) && tr.gapBefore(i) <= sampleReach }
	return tr.has(i, window) && tr.kinds[i] != marker && !isShort(i) && !isShort(i+1)
}

// loneInterval returns the shorter gap beside sample i, or an hour if the window holds neither.
func (tr *track) loneInterval(i int, window span) int64 {
	interval := int64(3600_000)
	for _, j := range [...]int{i, i + 1} {
		if tr.has(j-1, window) && tr.has(j, window) {
			interval = min(interval, tr.gapBefore(j))
		}
	}
	return interval
}

// showsWithin reports whether a sample would be shown if the series had only the samples in a window.
// A candidate's neighbours are judged in the candidate's window, so that a chain of replicas cannot lengthen the reach.
func (c *Chooser) showsWithin(s series, rank, i int, window span) bool {
	c.Spent++
	if !s.stands(rank, i, window) {
		return false
	}
	if rank == 0 {
		return true
	}
	x := candidate{chooser: c, series: s, own: &s[rank], rank: rank, index: i, t: s[rank].T[i], window: window}
	x.interval = x.findInterval()
	for better := range rank {
		if x.yieldsTo(better) {
			return false
		}
	}
	return true
}

// showsNeighbour is showsWithin for a sample of a better stream. It remembers the answer, which many replicas may ask for.
func (x *candidate) showsNeighbour(rank, i int) bool {
	x.chooser.Spent++
	if rank == 0 {
		return x.series.stands(rank, i, x.window)
	}
	id := sampleID{rank, i}
	shown, known := x.chooser.judged[id]
	if !known {
		shown = x.chooser.showsWithin(x.series, rank, i, x.window)
		x.chooser.judged[id] = shown
	}
	return shown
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
	return longestInterval
}

// yieldsTo reports whether a better stream leaves no room for the candidate.
func (x *candidate) yieldsTo(rank int) bool {
	better := &x.series[rank]
	if _, ok := better.beatAt(x.t); ok {
		return true
	}
	next := better.after(x.t)
	if better.keepsPace(next-1, x.window) {
		return true
	}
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
	mayHaveHole := better.is(next-1, success, x.window) || x.isTooSparse()
	if begins && beginsInTurn && !mayHaveHole {
		return true
	}
	if x.awaits(rank) {
		return true
	}
	// Range functions skip stale markers, so the samples on both sides of one are neighbours.
	if before >= 0 && !hasSeries {
		before = x.neighbour(rank, before-1, -1)
	}
	return x.clashes(rank, before) || x.clashes(rank, after)
}

// isTooSparse reports whether one missed scrape leaves a side of the window empty. A stream then only seems to begin or end.
func (x *candidate) isTooSparse() bool { return 2*x.interval > sparseReach }

// neighbour returns the first sample of a stream that is shown, from sample i on in the direction of step.
// It returns -1 if none is near enough to matter.
func (x *candidate) neighbour(rank, i, step int) int {
	return x.neighbourWithin(max(x.interval*3/2, clockSkew), rank, i, step)
}

func (x *candidate) neighbourWithin(reach int64, rank, i, step int) int {
	near := spanAround(x.t, reach).within(x.window)
	for end := i + mostHidden*step; i != end && x.series[rank].has(i, near); i += step {
		if x.showsNeighbour(rank, i) {
			return i
		}
	}
	return -1
}

// awaits reports whether a better stream ends before the candidate, but so recently that its next sample may be on its way.
func (x *candidate) awaits(rank int) bool {
	better := &x.series[rank]
	last := better.newest(x.window)
	if !better.has(last, x.window) || better.T[last] > x.t || better.kinds[last] == marker {
		return false
	}
	if x.isTooSparse() {
		return false
	}
	for better.kinds[last] == torn && better.has(last-1, x.window) {
		last--
	}
	interval := x.interval
	if better.has(last-2, x.window) && Steady(better.gapBefore(last-1), better.gapBefore(last)) {
		interval = better.gapBefore(last)
	}
	interval = max(interval, better.paceAt(last, x.window).Allowance-batchDelay)
	// Once a stream in between has stopped waiting, so has the candidate's.
	for between := rank + 1; between < x.rank; between++ {
		other := &x.series[between]
		if other.has(other.after(better.T[last]+Patience(interval)), x.window) {
			return false
		}
	}
	return x.own.waitsFor(better.T[last], interval, x.window)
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
	isTooNear := -x.interval < 2*ahead && 2*ahead <= x.interval
	if isTooNear && !x.fitsBestHalfway(rank, i) {
		return true
	}
	if max(ahead, -ahead) > x.skew() {
		return false
	}
	for _, sibling := range x.chooser.family {
		if x.fallsFalsely(&sibling[x.rank], &sibling[rank], better.T[i]) {
			return true
		}
	}
	return false
}

// fitsBestHalfway is for replicas that scrape half an interval apart. Jitter can then put both of the standby's samples in a hole
// of one scrape just too near its ends. It reports whether the candidate is one of those, beside sample i of the better stream,
// and has more room than the other.
func (x *candidate) fitsBestHalfway(rank, i int) bool {
	const jitter = 100 // parts of an interval
	better := &x.series[rank]
	room, step := x.t-better.T[i], +1
	if room < 0 {
		room, step = -room, -1
	}
	other := x.index + step
	if 2*room < x.interval-x.interval/jitter || !x.own.is(other, x.own.kinds[x.index], x.window) {
		return false
	}
	end := x.neighbourWithin(2*x.interval, rank, i+step, step)
	if end < 0 || better.kinds[end] == marker {
		return false
	}
	otherRoom := (better.T[end] - x.own.T[other]) * int64(step)
	if 2*otherRoom < x.interval-x.interval/jitter {
		return false
	}
	return room > otherRoom || (room == otherRoom && step > 0)
}
