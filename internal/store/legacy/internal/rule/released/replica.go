package released

import (
	"cmp"
	"math"
	"slices"
)

type replica struct {
	id       uint32
	steady   bool     // interval rests on more than one gap, so it is no hole
	interval int64    // 0 until known
	began    int64    // its first scrape since it last failed or left a hole
	late     int64    // the series' newest time when another replica was last too far ahead of it, or None
	wait     int64    // how long after that it may not outrank the writer
	last     Sample   // its newest, flat
	held     []Sample // ascending, and all later than Series.newest
}

// note learns from a replica's own samples, which no other clock has a part in. It reports whether s ends a hole in them.
func (p *Series) note(r *replica, s Sample) (resumes bool) {
	if s.T <= r.last.T {
		return false
	}
	gap, timeout := s.T-r.last.T, cmp.Or(p.interval, assumedInterval)+batchDelay
	resumes = r.last.T != None && gap > timeout
	if p.newest.T-r.last.T > timeout {
		p.noteLate(r, cmp.Or(p.interval, min(gap, longestInterval)))
	}
	switch {
	case r.last.T == None || p.failed(r.last) || r.steady && gap > r.interval+batchDelay:
		p.begin(r, s.T)
	case !r.steady && r.interval > max(gap+batchDelay, gap*3/2): // what passed for the interval was a hole
		p.begin(r, r.last.T)
		r.interval = gap
	}
	if r.last.T != None && !s.stale() && !r.last.stale() {
		ceiling := p.ceiling(r)
		r.measure(gap)
		r.interval = min(r.interval, ceiling)
		p.follow(r.last, s)
	}
	r.last = s.Flat()
	return resumes
}

// noteLate keeps r from writing for a while. A short stall moves only some of a target's series, so they soon go back.
// One that recurs gets the longest wait.
func (p *Series) noteLate(r *replica, interval int64) {
	longest, since := max(calm, calmScrapes*interval), p.newest.T-r.late
	wait := max(min(calmFactor*min(p.newest.T-r.last.T, longest), longest), r.wait-since)
	if !r.steady || r.wait < since && since < longest {
		wait = longest
	}
	r.late, r.wait = p.newest.T, wait
}

// begin starts r's unbroken scrapes. It was away rather than late, unless these come as a backlog.
func (p *Series) begin(r *replica, t int64) {
	if r.began = t; p.newest.T-t <= assumedInterval {
		r.late = None
	}
}

// measure takes in a gap. One hole raises the estimate by half at most, and uneven timestamps keep it near their longer gaps.
func (r *replica) measure(gap int64) {
	switch r.steady = r.interval > 0; {
	case !r.steady:
		r.interval = gap
	case gap > r.interval:
		r.interval = min(gap, r.interval+r.interval/2+1)
	default:
		r.interval = min(2*gap, max(gap, r.interval-r.interval/8))
	}
}

// ceiling is how far r's interval may rise. While a standby keeps its pace, the writer's longer gaps are holes, however
// many follow each other.
func (p *Series) ceiling(r *replica) int64 {
	ceiling := int64(math.MaxInt64)
	if r.id != p.writer || !r.steady {
		return ceiling
	}
	for i := range p.replicas {
		other := &p.replicas[i]
		if other != r && other.id != 0 && other.steady && p.newest.T-other.last.T <= longestInterval {
			ceiling = min(ceiling, max(r.interval, other.interval))
		}
	}
	return ceiling
}

// follow moves the trend by two successive samples of one replica.
func (p *Series) follow(a, b Sample) {
	if b.level() < a.level() {
		p.trend = 1 - risesToTrust
	} else if b.level() > a.level() {
		p.trend = min(p.trend+1, 1)
	}
}

// knownInterval is the writer's scrape interval if that is steady, and otherwise the least of any replica, or 0.
func (p *Series) knownInterval() (interval int64) {
	for i := range p.replicas {
		if r := &p.replicas[i]; r.steady && r.id == p.writer {
			return r.interval
		} else if r.interval > 0 && (interval == 0 || r.interval < interval) {
			interval = r.interval
		}
	}
	return interval
}

func (r *replica) hold(s Sample) {
	i := len(r.held)
	for i > 0 && r.held[i-1].T >= s.T {
		i--
	}
	if i == len(r.held) || r.held[i].T != s.T {
		r.held = slices.Insert(r.held, i, s)
	}
}
