package dedup

import "slices"

// interval estimates the scrape interval at sample i from the stream's own gaps. It returns 0 if the window has no gap.
//
// Each side of the sample gives an estimate, and the longer one counts. So missed scrapes, which have short gaps on both
// sides, do not pass for a new interval, and a new interval does not pass for missed scrapes.
func (tr *track) interval(i int, window span) int64 {
	if tr.keepsStepFrom(i, window) {
		return tr.gapBefore(i)
	}
	before := tr.appendGaps(make([]int64, 0, Settled+1), i, -1, window)
	after := tr.appendGaps(make([]int64, 0, Settled), i+1, +1, window)
	// One gap alone may be a hole.
	switch {
	case len(before) < 2 && len(after) < 2:
		return typicalGap(append(before, after...))
	case len(before) < 2:
		inOrder := append(before, after...)
		return intervalAtStart(inOrder, typicalGap(after))
	case len(after) < 2:
		return typicalGap(before)
	}
	return max(typicalGap(before), typicalGap(after))
}

// keepsStepFrom reports whether the gap before sample i, and all that tell its interval after it, are among a beat's worth of Steady ones.
// More such gaps then leave that sample's interval as it is, so a family is settled as soon as a standby has taken over.
func (tr *track) keepsStepFrom(i int, window span) bool {
	last := min(tr.newest(window), i+Settled)
	first := min(i-1, last-beatGaps)
	if i > last || !tr.has(first, window) {
		return false
	}
	for k := last; k > first+1; k-- {
		if !Steady(tr.gapBefore(k-1), tr.gapBefore(k)) {
			return false
		}
	}
	return true
}

// intervalAtStart lets a stream's first gap stand for the side that is missing, unless it looks like missed scrapes. Those leave
// all gaps on the grid of the interval, and seldom repeat a gap of over two.
func intervalAtStart(gaps []int64, typical int64) int64 {
	first := gaps[0]
	repeats := isMultiple(first, gaps[1]) && isMultiple(gaps[1], first)
	offGrid := slices.ContainsFunc(gaps, func(gap int64) bool { return !isMultiple(gap, typical) })
	if offGrid || (repeats && 2*first > 5*typical) {
		return max(first, typical)
	}
	return typical
}

// appendGaps appends the gaps that end at up to Settled samples, from sample i on in the direction of step.
// The time after a stale marker is no gap, since the series did not exist.
func (tr *track) appendGaps(gaps []int64, i, step int, window span) []int64 {
	for range Settled {
		if !tr.has(i-1, window) || !tr.has(i, window) {
			break
		}
		if tr.kinds[i-1] != marker {
			gaps = append(gaps, tr.gapBefore(i))
		}
		i += step
	}
	return gaps
}

// typicalGap returns the shortest gap of which the median is a multiple, or 0 if there are no gaps.
// Of 15, 30, 30, 30 and 45, where scrapes were missed, that is 15. Of 4, 15, 15, 15 and 15, after a reload, it is 15 too.
func typicalGap(gaps []int64) int64 {
	slices.Sort(gaps)
	for _, gap := range gaps {
		median := gaps[(len(gaps)-1)/2]
		if isMultiple(median, gap) {
			return gap
		}
	}
	return 0
}

// isMultiple reports whether a gap is a whole number of intervals, to within 2% of one.
func isMultiple(gap, interval int64) bool {
	rest := gap % interval
	return 50*min(rest, interval-rest) <= interval
}

// isHole reports whether a gap lacks a scrape.
func isHole(gap, interval int64) bool { return 2*gap > 3*interval }

// succeededAt reports whether the stream has a success at t, or one on each side of t with no hole between them.
// interval is for a stream that has no other gap to tell a hole by.
func (tr *track) succeededAt(t, interval int64, window span) bool {
	next := tr.after(t)
	last := next - 1
	if !tr.is(last, success, window) {
		return false
	}
	if tr.T[last] == t {
		return true
	}
	if !tr.is(next, success, window) {
		return false
	}
	if tr.has(last-1, window) || tr.has(next+1, window) {
		interval = max(tr.interval(last, window), tr.interval(next, window))
	}
	return !isHole(tr.T[next]-tr.T[last], interval) || tr.keepsPace(last, window)
}
