package released

import (
	"cmp"
	"slices"
)

// Reach returns the times, both inclusive, whose stored samples bear on a history.
func Reach(history []Sample) (mint, maxt int64) {
	return history[0].T - longestInterval, history[len(history)-1].T + longestInterval
}

// Covered says which samples of a history to leave out, because another replica's scrapes of that time are stored.
// history is all that one replica has of a series between two times, and both lists ascend. live may be nil.
//
// A stored sample outside those times may be from the rest of the same history, however uneven. So nothing is left out
// unless a pair is writing the series, or a sample within those times is not the history's.
func Covered(history, stored []Sample, live *Series) []bool {
	at := func(s Sample, t int64) int { return cmp.Compare(s.T, t) }
	var others []Sample
	shared := false
	covered, same := make([]bool, len(history)), make([]bool, len(history))
	for _, s := range stored {
		if i, found := slices.BinarySearchFunc(history, s.T, at); found {
			same[i] = true
		} else {
			others, shared = append(others, s), shared || 0 < i && i < len(history)
		}
	}
	judge := Series{interval: usualGap(history)}
	if len(history) == 1 && live != nil {
		judge.interval, judge.trend = live.knownInterval(), live.trend
		shared = judge.interval > 0
	}
	if !shared {
		return covered
	}
	for i, s := range history {
		if i+1 < len(history) {
			judge.follow(s, history[i+1])
		}
		before, after := Sample{T: None}, Sample{T: None}
		j, _ := slices.BinarySearchFunc(others, s.T, at)
		if j > 0 {
			before = others[j-1]
		}
		if j < len(others) {
			after = others[j]
		}
		covered[i] = !same[i] && !judge.fits(before, s, after)
	}
	return covered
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

// Adopt follows a sample that was stored from a history, so that no replica's comes too near it.
func (p *Series) Adopt(s Sample) {
	if s.T <= p.newest.T {
		return
	}
	p.newest, p.source, p.since, p.whole = s.Flat(), 0, s.T+1, s.T
	for i := range p.replicas {
		r := &p.replicas[i]
		r.held = slices.DeleteFunc(r.held, func(h Sample) bool { return h.T <= s.T })
	}
}
