package pair

import (
	"cmp"
	"math"
	"slices"
)

// neighbours on either side of a history are enough to tell the stored samples' interval.
const neighbours = 8

// bearing returns the stored samples that bear on a history. It reads little more, however dense they are.
func bearing(history []Sample, read func(mint, maxt int64) []Sample, named bool) []Sample {
	first, last := history[0].T, history[len(history)-1].T
	within := read(first, last)
	endsStored := len(within) > 0 && within[0].T == first && within[len(within)-1].T == last
	if len(history) > 1 && (!named || endsStored) && !slices.ContainsFunc(within, func(s Sample) bool {
		_, same := slices.BinarySearchFunc(history, s.T, atTime)
		return !same
	}) {
		return within
	}
	beside := func(read func(reach int64) []Sample) (found []Sample) {
		for reach := int64(0); reach < longestInterval && len(found) < neighbours; {
			reach = min(max(8*reach, shortestInterval), longestInterval)
			found = read(reach)
		}
		return found
	}
	return slices.Concat(beside(func(reach int64) []Sample { return read(first-reach, first-1) }), within,
		beside(func(reach int64) []Sample { return read(last+1, last+reach) }))
}

// Covered says which samples of a history to leave out, because another replica's scrapes of that time are stored.
// history is all that one replica has of a series between two times, in order. read returns the stored samples of some times, both
// inclusive. named says that the history has a replica's label, and live may be nil.
//
// Nothing is left out without evidence of a second replica. A stored sample outside those times may be from the rest of
// the same history, however uneven, so it is evidence only if it breaks a beat that both keep.
func Covered(history []Sample, read func(mint, maxt int64) []Sample, named bool, live *Series) []bool {
	var others []Sample
	covered, same := make([]bool, len(history)), make([]bool, len(history))
	for _, s := range bearing(history, read, named) {
		if i, found := slices.BinarySearchFunc(history, s.T, atTime); found {
			same[i] = true
		} else {
			others = append(others, s)
		}
	}
	judge := rivalry(history, others, named, live)
	if judge.interval == 0 {
		return covered
	}
	for i, s := range history {
		if i+1 < len(history) {
			judge.follow(s, history[i+1])
		}
		before, after := Sample{T: None}, Sample{T: None}
		j, _ := slices.BinarySearchFunc(others, s.T, atTime)
		if j > 0 {
			before = others[j-1]
		}
		if j < len(others) {
			after = others[j]
		}
		// A missing scrape of the same Prometheus keeps its beat exactly, and its value needs no judging.
		exact := func(a, b Sample) bool { return onBeat(b.T-a.T, judge.interval, judge.interval/100) }
		ownScrape := before.T != None && exact(before, s) && (after.T == None || exact(s, after)) && judge.isHole(before, after)
		covered[i] = !same[i] && !ownScrape && !judge.fits(before, s, after)
	}
	return covered
}

func atTime(s Sample, t int64) int { return cmp.Compare(s.T, t) }

// rivalry returns the judge between a history and the other stored samples. Its interval is 0 unless they are two
// replicas' scrapes. Those interleave and keep one beat, or each its own if a label or a pair that is writing says that
// there are replicas.
func rivalry(history, others []Sample, named bool, live *Series) (judge Series) {
	paired := live != nil && live.knownInterval() > 0
	from, _ := slices.BinarySearchFunc(others, history[0].T, atTime)
	to, _ := slices.BinarySearchFunc(others, history[len(history)-1].T, atTime)
	if from == to {
		if named || paired {
			judge.interval = brokenBeat(others[:from], history, others[from:])
		}
		if paired && len(history) == 1 {
			judge.trend = live.trend
		}
		return judge
	}
	// Where either is sparse, the other tells how often the target was scraped.
	others = others[max(from-1, 0):min(to+1, len(others))]
	interval := min(scrapeGap(history), cmp.Or(scrapeGap(others), math.MaxInt64))
	scraped := func(list []Sample) bool {
		return keepsBeat(list, interval) || (named || paired) && (len(list) <= 2 || isSteady(list))
	}
	// A target that gives its own timestamps keeps no beat, but both replicas have about as many.
	alikeMany := min(len(history), len(others)) >= max(neighbours, max(len(history), len(others))*3/4)
	if scraped(history) && scraped(others) || (named || paired) && alikeMany {
		judge.interval = interval
	}
	return judge
}

// brokenBeat returns the interval of a history and of the stored samples on either side of it, if it comes too near them
// to be the same replica's, and otherwise 0.
func brokenBeat(before, history, after []Sample) (interval int64) {
	stored := slices.Concat(before, after)
	if len(stored) < 3 {
		return 0
	}
	interval = least(scrapeGap(stored), scrapeGap(history))
	nearest, across := int64(math.MaxInt64), int64(math.MaxInt64)
	if n := len(before); n > 0 {
		nearest, interval = history[0].T-before[n-1].T, least(interval, usualGap(before[max(n-2, 0):]))
	}
	if len(after) > 0 {
		nearest, interval = min(nearest, after[0].T-history[len(history)-1].T), least(interval, usualGap(after[:min(len(after), 2)]))
	}
	if len(before) > 0 && len(after) > 0 {
		across = after[0].T - before[len(before)-1].T
	}
	// Much later than skew, it may as well be the second of a burst.
	if !keepsBeat(stored, scrapeGap(stored)) || len(history) > 1 && !keepsBeat(history, scrapeGap(history)) ||
		nearest >= min(interval/2, skew) && across > interval*3/2 {
		return 0
	}
	return interval
}

// isSteady reports whether most gaps of list are about the usual one.
func isSteady(list []Sample) bool {
	usual, like := usualGap(list), 0
	for i := 1; i < len(list); i++ {
		if gap := list[i].T - list[i-1].T; max(gap-usual, usual-gap) <= usual/4 {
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
	kept := 0
	for i := 1; i < len(list); i++ {
		if onBeat(list[i].T-list[i-1].T, interval, interval/10) {
			kept++
		}
	}
	return 2*kept >= len(list)
}

// onBeat reports whether gap is one or more intervals, give or take slack.
func onBeat(gap, interval, slack int64) bool {
	return gap+slack >= interval && (gap+slack)%interval <= 2*slack
}

// usualGap is the median, or 0 for one sample.
func usualGap(list []Sample) int64 {
	gaps := make([]int64, len(list))
	for i := 1; i < len(list); i++ {
		gaps[i] = list[i].T - list[i-1].T
	}
	slices.Sort(gaps)
	return gaps[len(gaps)/2]
}
