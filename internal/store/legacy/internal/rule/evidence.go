package rule

import "slices"

// Whose a stored sample is may not be on record. Then only its time can show that it is another replica's.

// rivalry returns the interval by which a history is judged against the others, which are the stored samples that it
// lacks. It is 0 unless they are two replicas' scrapes. replicas says that a label or a pair that is writing shows some to exist.
//
// The others that lie within the history are one sender's, so their beat is evidence. Those beside it may be a mixture
// of both replicas', the history's own among them, so they may add to that evidence but never take from it.
func rivalry(history, stored, others []Sample, replicas bool, telling func(beside Sample) bool) (interval int64) {
	from, _ := slices.BinarySearchFunc(others, history[0].T, atTime)
	to, _ := slices.BinarySearchFunc(others, history[len(history)-1].T, atTime)
	if from == to {
		before, after := others[:from], others[from:]
		if len(before) > 0 && !telling(before[len(before)-1]) {
			before = nil
		}
		if len(after) > 0 && !telling(after[0]) {
			after = nil
		}
		return brokenBeat(before, history, after, stored)
	}
	within, widened := others[from:to], others[max(from-1, 0):min(to+1, len(others))]
	// Where either is sparse, the other tells how often the target was scraped, and where both are, their surroundings do.
	interval = scrapeGap(history)
	witnesses := [][]Sample{within}
	if len(history)+len(within) < neighbours {
		witnesses = append(witnesses, stored)
	}
	for _, list := range witnesses {
		if gap := scrapeGap(list); gap > 0 && (len(within) >= neighbours || keepsBeat(history, gap) || len(list) > 2 && isSteady(list)) {
			interval = min(interval, gap)
		}
	}
	scraped := func(list []Sample) bool {
		return keepsBeat(list, interval) || replicas && (len(list) == 1 || len(list) > 2 && isSteady(list))
	}
	// A target that gives its own timestamps keeps no beat, but both replicas have about as many.
	alikeMany := min(len(history), len(widened)) >= max(neighbours, max(len(history), len(widened))*3/4)
	if scraped(history) && scraped(widened) || replicas && alikeMany ||
		keepsBeat(history, interval) && (replicas || len(within) > 2) && scraped(within) {
		return interval
	}
	return 0
}

// brokenBeat returns the interval of a history that has no other sample within it, if it comes too near those on either
// side to be the same replica's, and otherwise 0. The history and what is stored must keep that beat closely, since an
// uneven series comes as near to itself.
func brokenBeat(before, history, after, stored []Sample) (interval int64) {
	for _, list := range [][]Sample{history, stored} {
		gap := scrapeGap(list)
		if kept := beats(history, gap, gap/100) + beats(stored, gap, gap/100); kept >= 2 && 2*kept > len(history)+len(stored)-2 {
			interval = least(interval, gap)
		}
	}
	if interval == 0 || len(history) > 1 && !keepsBeat(history, interval) {
		return 0
	}
	limit := interval / 2
	if len(history) == 1 || len(stored) == 1 {
		limit = min(limit, skew) // Much later than that, a sample with no beat of its own may as well be the second of a burst.
	}
	head := func(list []Sample) []Sample { return list[:min(len(list), 2)] }
	tail := func(list []Sample) []Sample { return list[max(len(list)-2, 0):] }
	for _, end := range [][]Sample{tail(before), head(history), tail(history), head(after)} {
		if gap := usualGap(end); gap > 0 && gap < interval/2 {
			limit = min(limit, gap/2) // The interval has just been lowered.
		}
	}
	switch first, last, n := history[0].T, history[len(history)-1].T, len(before); {
	case n > 0 && first-before[n-1].T < limit, len(after) > 0 && after[0].T-last < limit,
		n > 0 && len(after) > 0 && after[0].T-before[n-1].T <= interval*3/2:
		return interval
	}
	return 0
}

// isSteady reports whether most gaps of list are about the usual one.
func isSteady(list []Sample) bool {
	usual, like := usualGap(list), 0
	for i := 1; i < len(list); i++ {
		if gap := list[i].T - list[i-1].T; max(gap-usual, usual-gap) <= usual/10 {
			like++
		}
	}
	return 2*like >= len(list)
}

// scrapeGap is usualGap, or the interval of which that is a multiple because many scrapes are missing.
func scrapeGap(list []Sample) int64 {
	usual := usualGap(list)
	var shorter []int64
	for i := 1; i < len(list); i++ {
		if gap := list[i].T - list[i-1].T; gap < usual && onBeat(usual, gap, gap/100) && usual > gap*3/2 {
			shorter = append(shorter, gap)
		}
	}
	if slices.Sort(shorter); 4*len(shorter) >= len(list) && len(shorter) > 1 {
		return shorter[len(shorter)/2]
	}
	return usual
}

// keepsBeat reports whether most gaps of list are whole numbers of intervals.
func keepsBeat(list []Sample, interval int64) bool {
	return 2*beats(list, interval, interval/10) >= len(list)
}

// beats counts the gaps of list that are whole numbers of intervals, give or take slack.
func beats(list []Sample, interval, slack int64) (kept int) {
	for i := 1; i < len(list) && interval > 0; i++ {
		if onBeat(list[i].T-list[i-1].T, interval, slack) {
			kept++
		}
	}
	return kept
}

// onBeat reports whether gap is one or more intervals, give or take slack.
func onBeat(gap, interval, slack int64) bool {
	return gap+slack >= interval && (gap+slack)%interval <= 2*slack
}

// usualGap is the median, or 0 if there is no gap.
func usualGap(list []Sample) int64 {
	if len(list) == 0 {
		return 0
	}
	gaps := make([]int64, len(list))
	for i := 1; i < len(list); i++ {
		gaps[i] = list[i].T - list[i-1].T
	}
	slices.Sort(gaps)
	return gaps[len(gaps)/2]
}
