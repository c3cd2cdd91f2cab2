package rule

import (
	"cmp"
	"slices"
)

// pace is the times of a replica's newest samples, the newest first, and then None. It does not depend on the order in
// which they came.
type pace [5]int64

var noPace = pace{None, None, None, None, None}

// add returns the place that t has taken, or -1.
func (ts *pace) add(t int64) int {
	for i := range ts {
		if t == ts[i] {
			break
		} else if t > ts[i] {
			copy(ts[i+1:], ts[i:])
			ts[i] = t
			return i
		}
	}
	return -1
}

// absences has a bit for each gap of a pace, the newest lowest. It is set if the replica had ended the series in that gap,
// which then says nothing of the interval.
type absences uint8

const allAbsences absences = 1<<(len(noPace)-1) - 1

func (a absences) has(i int) bool { return a>>i&1 != 0 }

// keepPace adds a time to r's pace. resumes says that it is the first after a stale marker.
func (r *replica) keepPace(t int64, resumes bool) {
	i := r.pace.add(t)
	if i < 0 {
		return
	}
	newer := absences(1)<<max(i-1, 0) - 1 // of a gap that t splits, the older part keeps the bit
	if r.absent = (r.absent&newer | r.absent&^newer<<1) & allAbsences; resumes {
		r.absent |= 1
	}
}

// lastGap is the time between r's two newest scrapes, or 0.
func (r *replica) lastGap() int64 {
	if r.absent.has(0) {
		return 0
	}
	return r.pace.gap(0)
}

// gap returns the ith newest, or 0.
func (ts *pace) gap(i int) int64 {
	if ts[i+1] == None {
		return 0
	}
	return ts[i] - ts[i+1]
}

func (ts *pace) gaps() (n int) {
	for n+1 < len(ts) && ts[n+1] != None {
		n++
	}
	return n
}

func (ts *pace) even() bool {
	for i := 1; i < len(ts)-1; i++ {
		if ts.gap(i) == 0 || !alike(ts.gap(0), ts.gap(i)) {
			return false
		}
	}
	return true
}

// interval returns the time between scrapes, or 0. It is steady if it rests on more than one gap, so that it is no hole.
// One short gap shows the longer ones to be holes only if it keeps the finest beat known, which may be 0: a reload gives any.
func (ts *pace) interval(finest int64, absent absences) (interval int64, steady bool) {
	divides := func(gap, of int64) bool {
		return isMultiple(of, gap) && (finest == 0 || alike(gap, finest) || isMultiple(gap, finest))
	}
	var capacity [len(ts) - 1]int64
	gaps := capacity[:0]
	for i := range ts.gaps() {
		if !absent.has(i) {
			gaps = append(gaps, ts.gap(i))
		}
	}
	for i := range gaps {
		if i > 0 && alike(gaps[i-1], gaps[i]) {
			interval = gaps[i-1]
			for _, newer := range gaps[:i-1] { // shows that those two were holes
				if divides(newer, interval) {
					interval = newer
				}
			}
			return interval, true
		}
	}
	if len(gaps) == 0 {
		return 0, false
	}
	slices.Sort(gaps)
	if len(gaps) <= 2 || alike(gaps[0], gaps[1]) || divides(gaps[0], gaps[1]) {
		return gaps[0], len(gaps) > 1
	}
	return gaps[len(gaps)/2], true // the target gives its own, uneven timestamps
}

func alike(a, b int64) bool { return max(a-b, b-a) <= min(a, b)/20 }

func isMultiple(gap, of int64) bool { return gap > of*3/2 && (gap+of/20)%of <= of/10 }

// gauge works out each replica's interval anew.
func (p *Series) gauge() {
	for i := range p.replicas {
		r := &p.replicas[i]
		r.interval, r.steady = r.pace.interval(p.finest, r.absent)
	}
}

// intervalOf is r's interval. A longer gap is believed at once if another replica has just had the same.
func (p *Series) intervalOf(r *replica) int64 {
	if gap := r.lastGap(); gap > r.interval && gap <= longestInterval {
		for i := range p.replicas {
			if other := &p.replicas[i]; other != r && alike(gap, other.lastGap()) {
				return gap
			}
		}
	}
	return r.interval
}

// intervalAt returns the interval by which me's sample at t is judged, or 0. It is the least of the replicas that were
// scraping at about that time, since holes make an interval look longer and nothing makes it look shorter. If me's
// samples may not be in order, every pace may be full of holes for now, so all that is known counts. The usual interval
// also stands in for me's own.
func (p *Series) intervalAt(me *replica, t int64, inOrder bool) (interval int64) {
	if inOrder = inOrder && me.patchy == 0; !inOrder || !me.steady {
		interval = p.usual
	}
	for i := range p.replicas {
		r := &p.replicas[i]
		near := t-r.last.T <= 2*max(r.interval, me.interval)+batchDelay && t >= r.pace[r.pace.gaps()]
		if r.steady && (r == me || near || !inOrder) {
			interval = least(interval, p.intervalOf(r))
		}
	}
	if interval == 0 {
		return p.knownInterval()
	}
	return interval
}

// intervalThen returns the interval at the time of r's old sample s if that was longer than the present one, or else 0.
// The stored samples on one side of s must keep it, and r's own last gap must not show theirs to be holes.
func (p *Series) intervalThen(r *replica, s Sample, st Store) int64 {
	own := r.pace.gap(0)
	if s.T != r.last.T || alike(own, p.interval) {
		return 0
	}
	before, after := st.Around(s.T, longestInterval)
	later := p.longerBeat(after, func(t int64) Sample { _, next := st.Around(t, longestInterval); return next })
	if later != 0 && (alike(own, later) || !isMultiple(own, p.interval)) {
		return later
	}
	earlier := p.longerBeat(before, func(t int64) Sample { next, _ := st.Around(t-1, longestInterval); return next })
	if own == 0 || alike(own, earlier) {
		return earlier
	}
	return 0
}

// longerBeat returns the gap that stored samples keep from s on, for as long as tells a longer interval from missed scrapes, or 0.
func (p *Series) longerBeat(s Sample, step func(t int64) Sample) (beat int64) {
	for range longGaps / 2 {
		if s.T == None {
			return 0
		}
		next := step(s.T)
		gap := max(next.T-s.T, s.T-next.T)
		if s, beat = next, cmp.Or(beat, gap); next.T == None || gap <= p.longestGap() || !alike(gap, beat) {
			return 0
		}
	}
	return beat
}

// knownInterval is the least steady interval of the replicas that have not stopped, and otherwise the least guess, or 0.
func (p *Series) knownInterval() int64 {
	var longest, steady int64
	latest, guess := int64(None), p.usual
	for i := range p.replicas {
		if r := &p.replicas[i]; r.steady {
			longest, latest = max(longest, r.interval), max(latest, r.last.T)
		} else {
			guess = least(guess, r.interval)
		}
	}
	for i := range p.replicas {
		if r := &p.replicas[i]; r.steady && latest-r.last.T <= 2*longest+batchDelay {
			steady = least(steady, r.interval)
		}
	}
	return cmp.Or(steady, guess)
}

// least ignores an interval of 0.
func least(a, b int64) int64 {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}
