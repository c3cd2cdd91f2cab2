package rule

import (
	"cmp"
	"slices"
)

// A replica that was late writes again once it has been on time for calmFactor times as long as it was behind. The
// longest wait is calm, unless calmScrapes take longer.
const calmFactor, calm, calmScrapes = 4, 5 * 60_000, 10

func longestWait(interval int64) int64 { return max(calm, calmScrapes*wholeSeconds(interval)) }

// wholeSeconds makes series whose intervals differ by jitter agree on a wait.
func wholeSeconds(interval int64) int64 { return (interval + 500) / 1000 * 1000 }

type replica struct {
	id     uint32
	silent bool // a failure has waited in vain for it
	lacked bool // until began it lacked the series: it had ended it, or never sent it
	// patchy is positive if since its pace was last even it has sent a backlog, which may come in any order. It is one more
	// than the samples that must yet come in order before a longer interval is believed.
	patchy   uint8
	steady   bool // this and interval are as pace gives them
	interval int64
	pace     pace
	absent   absences
	began    int64    // its first scrape since it last failed or left a hole
	late     int64    // the series' newest time when another replica was last too far ahead of it, or None
	wait     int64    // how long after that it may not outrank the writer
	last     Sample   // its newest, flat
	held     []Sample // ascending, and all later than Series.newest. Between calls the writer has none
}

func (p *Series) find(id uint32) *replica {
	for i := range p.replicas {
		if p.replicas[i].id == id {
			return &p.replicas[i]
		}
	}
	return nil
}

// join finds a replica. A new one may take the place of the standby that has been silent for longest.
func (p *Series) join(id uint32) *replica {
	r := p.find(id)
	if r != nil {
		return r
	}
	if len(p.replicas) < maxReplicas {
		p.replicas = append(p.replicas, replica{})
		r = &p.replicas[len(p.replicas)-1]
	} else {
		for i := range p.replicas {
			if other := &p.replicas[i]; other.id != p.writer && (r == nil || other.last.T < r.last.T) {
				r = other
			}
		}
	}
	*r = replica{id: id, pace: noPace, last: Sample{T: None}, late: None}
	return r
}

// note learns from a replica's own samples, which no other clock has a part in.
func (p *Series) note(r *replica, s Sample) {
	resumes := s.T > r.last.T && r.last.stale()
	if s.T > r.last.T {
		known := p.knownInterval()
		// Only a draft has had to choose without a replica that is less late.
		behind, interval, barred := p.newest.T-p.hint.waited-r.last.T, cmp.Or(known, assumedInterval), r.last.T-r.late <= r.wait && r.last.T != None
		if behind > interval+batchDelay && (p.hasty || barred || behind > draftWindow(interval)) {
			p.noteLate(r, cmp.Or(least(known, p.usual), assumedInterval))
		}
		if r.last.T == None || p.failed(r.last) {
			p.begin(r, s.T, r.last.T == None || r.last.stale())
		} else {
			p.follow(r.last, s)
		}
		r.last, r.silent = s.Flat(), false
	}
	// A marker need not keep the beat. One that does is all that a single scrape shows of the interval.
	if s.stale() && r.interval > 0 && (r.began != r.pace[0] || !r.lacked || !alike(s.T-r.began, r.interval)) {
		return
	}
	before := r.pace
	r.keepPace(s.T, resumes)
	if s.T < r.last.T && (r.pace != before || r.patchy > 0 && !r.hasSent(s.T)) {
		r.patchy = uint8(len(noPace))
	}
	r.interval, r.steady = r.pace.interval(p.finest, r.absent)
	if r.absent == 0 && r.pace.even() && (r.patchy <= 1 || r.interval <= p.usual*3/2) {
		if p.usual, r.patchy = r.interval, 0; p.finest == 0 || p.usual < p.finest && !alike(p.usual, p.finest) {
			p.finest = p.usual
			p.gauge()
		}
	}
	for i := 0; i < r.pace.gaps() && r.pace[i] > r.began; i++ {
		if r.pace.gap(i) > r.interval+batchDelay {
			p.begin(r, r.pace[i], false)
			return
		}
	}
}

// noteLate keeps r from writing for a while. A short stall moves only some of a target's series, so they soon go back.
// One that recurs gets the longest wait.
func (p *Series) noteLate(r *replica, interval int64) {
	longest, since := longestWait(interval), p.newest.T-r.late
	wait := max(min(calmFactor*min(p.newest.T-r.last.T, longest), longest), r.wait-since)
	if !r.steady || r.wait < since && since < longest {
		wait = longest
	}
	r.late, r.wait = p.newest.T, wait
}

// begin starts r's unbroken scrapes. It was away rather than late, unless these come as a backlog.
func (p *Series) begin(r *replica, t int64, lacked bool) {
	if r.began, r.lacked = t, lacked; p.newest.T-t <= assumedInterval {
		r.late = None
	}
}

// lacks reports whether r's success at next follows a time without the series, and so says nothing against an earlier stale marker.
func (r *replica) lacks(marker Sample, next int64) bool {
	if r == nil || next > r.last.T && r.last.stale() {
		return marker.stale() && marker.T < next
	}
	return marker.stale() && r.lacked && marker.T < r.began && r.began <= next
}

// hasSent reports whether one of r's last few samples has the time t.
func (r *replica) hasSent(t int64) bool { return t == r.last.T || slices.Contains(r.pace[:], t) }

func (r *replica) holds(t int64) bool {
	_, found := slices.BinarySearchFunc(r.held, t, byTime)
	return found
}

func byTime(s Sample, t int64) int { return cmp.Compare(s.T, t) }

func (r *replica) hold(s Sample) {
	if i, found := slices.BinarySearchFunc(r.held, s.T, byTime); !found {
		r.held = slices.Insert(r.held, i, s)
	}
}

func (r *replica) pop() Sample {
	s := r.held[0]
	r.held[0] = Sample{}
	if len(r.held) == 1 {
		r.held = r.held[:0]
	} else {
		r.held = r.held[1:]
	}
	return s
}
