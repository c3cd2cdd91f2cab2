package dedup

import "slices"

// Replicas' clocks differ, so two samples may have been read in the opposite order of their timestamps. Shown side by side, they
// make a counter fall once too often, and rate takes each fall for a reset. For example, with b's clock 35 s ahead:
//
//	time   -60    0   34   94  120
//	a      940    1            121
//	b                999   59
//
// Each replica has seen one reset. If b's 999 filled a's hole, queries would see two.

// clockSkew is how far replicas' clocks may differ, unless the interval is longer.
const clockSkew = 10_000

func (x *candidate) skew() int64 { return max(x.interval, clockSkew) }

// reading is a sample of a scrape that succeeded.
type reading struct {
	*track
	i int
}

func (r reading) time() int64    { return r.T[r.i] }
func (r reading) value() float64 { return r.V[r.i] }

// successAt returns the stream's sample at t, if that is a success.
func (tr *track) successAt(t int64) (reading, bool) {
	i, found := slices.BinarySearch(tr.T, t)
	return reading{tr, i}, found && tr.kinds[i] == success
}

// fallsFalsely reports whether a counter would fall once too often if own's sample at the candidate's time were shown beside
// another replica's. Streams that have fallen twice of late are taken for a gauge's, whose holes are filled whatever its values.
func (x *candidate) fallsFalsely(own, other *track, otherTime int64) bool {
	mine, hasMine := own.successAt(x.t)
	theirs, hasTheirs := other.successAt(otherTime)
	if !hasMine || !hasTheirs {
		return false
	}
	earlier, later := mine, theirs
	if otherTime < x.t {
		earlier, later = theirs, mine
	}
	last := own.after(later.time() - 1)
	if later.value() < earlier.value() && own.hasOnlyRisen(mine.i-beatGaps, last, x.window) {
		return true
	}
	isGauge := own.falls(mine.i-Settled, last, x.window) > 1 || other.falls(theirs.i-Settled, theirs.i, x.window) > 1
	return !isGauge && x.addsFall(earlier, later)
}

// addsFall starts from a value that was surely read before both samples. It reports whether a counter falls more often on its way
// to the later one if it passes the earlier. In the example, 940, 1, 999 has a fall, and 940, 999 has none.
func (x *candidate) addsFall(earlier, later reading) bool {
	first, isSure := earlier.lastBefore(later.time()-x.skew(), x.window)
	start := first
	if !isSure { // The earlier sample's stream has only just begun.
		start, isSure = later.lastBefore(earlier.time()-x.skew(), x.window)
	}
	if !isSure {
		start = first
	}
	passing := fall(start, first) + earlier.falls(first.i, earlier.i, x.window) + fall(earlier, later)
	return passing > fall(start, later)
}

// lastBefore goes back to the stream's last value before t. If the window has none, it returns the first that it has, and false.
func (r reading) lastBefore(t int64, window span) (reading, bool) {
	for i := r.i - 1; r.time() >= t && r.has(i, window); i-- {
		if r.kinds[i] < zero {
			r.i = i
		}
	}
	return r, r.time() < t
}

// fall returns 1 if the second value is the lower, and else 0.
func fall(from, to reading) int {
	if to.value() < from.value() {
		return 1
	}
	return 0
}

// falls counts those from one sample to another. It skips failed scrapes.
func (tr *track) falls(from, to int, window span) (count int) {
	previous := -1
	for i := from; i <= to; i++ {
		if !tr.has(i, window) || tr.kinds[i] >= zero {
			continue
		}
		if previous >= 0 {
			count += fall(reading{tr, previous}, reading{tr, i})
		}
		previous = i
	}
	return count
}

// hasOnlyRisen reports whether no sample, from one to another, is lower than the sample just before it.
func (tr *track) hasOnlyRisen(from, to int, window span) bool {
	for i := from; i < to; i++ {
		if tr.has(i, window) && tr.has(i+1, window) && tr.V[i+1] < tr.V[i] {
			return false
		}
	}
	return true
}
