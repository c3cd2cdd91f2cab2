package pair

import (
	"cmp"
	"math"
	"slices"
)

// A series that ends has no next sample to show that its writer is silent. So the primary of its shard watches for
// that by its own clock, with Due, and logs a Release.
const (
	// lateness is how much later than the one before a sample can come, for reasons other than batching.
	lateness = 3_000
	// scrapeTimeout is Prometheus' default.
	scrapeTimeout = 10_000
)

// hear notes that r has sent a new sample. If it has itself been cut off, the writer may have been too, and gets its time anew.
func (p *Series) hear(r *replica, s Sample, now, interval int64) {
	silence, expected := now-r.heard, interval+batchDelay+lateness
	if p.failed(r.last) && !p.failed(s) { // a scrape that fails may take no time
		expected += min(interval, scrapeTimeout)
	}
	cutOff := silence > expected
	if r.paced = silence >= interval/2 && !cutOff; cutOff {
		for i := range p.replicas {
			p.replicas[i].heard, p.replicas[i].holding = now, now
		}
	}
	r.heard = now
}

// Due returns the time through which held samples have waited long enough. It changes nothing.
func (p *Series) Due(now int64) (through int64, due bool) {
	if p.old != nil {
		return math.MaxInt64, now > assumedInterval && p.Holds(None, math.MaxInt64)
	}
	if p.draft != nil {
		return p.draft.ahead.Due(now)
	}
	r, w := p.holder(), p.find(p.writer)
	if r == nil {
		return 0, false
	}
	if w == nil { // it got batch.Alone, and has not come again
		return math.MaxInt64, now-r.holding > 2*batchDelay
	}
	interval := p.knownInterval()
	if interval == 0 { // the next scrape of either will tell
		return 0, false
	}
	// A success that is stored too soon costs a change of replica, but a failure gives a wrong answer, so it allows for
	// the slowest scrape. It does not wait longer for a writer that is heard but behind.
	since := min(w.heard, r.holding)
	successes := now-w.heard > interval+batchDelay+lateness
	markers := now-since > interval+batchDelay+max(min(interval, scrapeTimeout)-1000, lateness)
	// More zeros follow a zero, and show that it is not just that nobody can write.
	zeros := markers && r.heard-since > interval+batchDelay
	for _, s := range slices.Backward(r.held) {
		if s.stale() && markers || zeros {
			return s.T, true
		}
	}
	for _, s := range r.held {
		if p.failed(s) || !successes {
			break
		}
		through, due = s.T, true
	}
	return through, due
}

// holder returns the replica whose held samples are the first to be released, or nil.
func (p *Series) holder() (first *replica) {
	for i := range p.replicas {
		r := &p.replicas[i]
		if len(r.held) == 0 {
			continue
		}
		if first == nil {
			first = r
		} else if a, b := r.held[0], first.held[0]; p.failed(a) == p.failed(b) && a.T < b.T || !p.failed(a) && p.failed(b) {
			first = r
		}
	}
	return first
}

// Release stores a standby's held samples up to a time, tentatively.
func (p *Series) Release(through int64, st Store) {
	if p.old == nil && p.Withholds() {
		was := p.seam()
		p.open().ahead.release(through, tentative{st, p})
		p.countTakeovers()
		p.trim(was, st)
	}
}

// release leaves the writer in place unless it is far behind, since it may only have been kept from writing, as all were.
func (p *Series) release(through int64, st Store) {
	r, w := p.holder(), p.find(p.writer)
	if r == nil {
		return
	}
	p.interval = cmp.Or(p.intervalAt(r, r.last.T, true), longestInterval)
	if w == nil {
		p.writer = r.id
		p.drain(0, nil, st)
		return
	}
	w.silent = w.silent || slices.ContainsFunc(r.held, func(s Sample) bool { return s.T <= through && p.failed(s) })
	p.writer = r.id
	p.drainThrough(through, 0, nil, st)
	switch {
	case p.writer != r.id:
		p.drain(0, nil, st)
	case len(r.held) > 0 || p.keptUp(w, r.last.T):
		p.writer = w.id
		p.drain(0, nil, st)
	case !p.failed(r.last):
		p.Takeovers++
	}
}

// Settle stores what is still held, for a series that no replica writes any more.
func (p *Series) Settle(st Store) {
	if p.old != nil {
		p.old.Settle(oldStore{st})
		return
	}
	p.Conclude(st)
	for i := range p.replicas {
		p.replicas[i].silent = true
	}
	for p.holder() != nil {
		p.release(math.MaxInt64, st)
	}
}
