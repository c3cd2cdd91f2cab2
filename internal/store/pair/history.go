package pair

import (
	"cmp"
	"math"
	"slices"
)

// neighbours on either side of a history are enough to tell the stored samples' interval.
const neighbours = 8

// bearing returns the stored samples that bear on a history. It reads little more, however dense they are.
func bearing(history []Sample, read func(mint, maxt int64) []Sample) []Sample {
	first, last := history[0].T, history[len(history)-1].T
	within := read(first, last)
	if len(history) > 1 && !slices.ContainsFunc(within, func(s Sample) bool {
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
// Nothing is left out without evidence of a second replica. A stored sample outside those times is none: it may be from
// the rest of the same history, however uneven.
func Covered(history []Sample, read func(mint, maxt int64) []Sample, named bool, live *Series) []bool {
	var others []Sample
	covered, same := make([]bool, len(history)), make([]bool, len(history))
	for _, s := range bearing(history, read) {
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
		ownScrape := before.T != None && onBeat(s.T-before.T, judge.interval, judge.interval/100) && judge.isHole(before, after)
		covered[i] = !same[i] && !ownScrape && !judge.fits(before, s, after)
	}
	return covered
}

func atTime(s Sample, t int64) int { return cmp.Compare(s.T, t) }

// rivalry returns the judge between a history and the other stored samples. Its interval is 0 unless they are two
// replicas': a label or a pair that is writing says so, or they interleave and keep one beat.
func rivalry(history, others []Sample, named bool, live *Series) (judge Series) {
	paired := live != nil && live.knownInterval() > 0
	if len(history) == 1 {
		if paired {
			judge.interval, judge.trend = live.knownInterval(), live.trend
		} else if len(others) > 0 && (named || history[0].stale()) { // a Prometheus' own stale marker is in a hole
			judge.interval = usualGap(others)
		}
		return judge
	}
	from, _ := slices.BinarySearchFunc(others, history[0].T, atTime)
	to, _ := slices.BinarySearchFunc(others, history[len(history)-1].T, atTime)
	if from == to {
		return judge
	}
	// Where either is sparse, the other tells how often the target was scraped.
	others = others[max(from-1, 0):min(to+1, len(others))]
	interval := min(usualGap(history), cmp.Or(usualGap(others), math.MaxInt64))
	if named || paired || keepsBeat(history, interval) && keepsBeat(others, interval) {
		judge.interval = interval
	}
	return judge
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
