package rule

import (
	"cmp"
	"slices"
)

// timeout is how far a standby can be ahead of the writer while that is well.
func (p *Series) timeout() int64 { return p.interval + batchDelay }

func (p *Series) keptUp(r *replica, t int64) bool { return t-r.last.T <= p.timeout() }

// senior returns the replica that should write from t on in place of the writer, or nil.
//
// That is the one which has scraped for longest without a break. But the series of one target do not all have the same
// past: a lost request breaks only some, and only some retire. So seniority counts for longestWait at most, and among
// equals the lowest id writes. That change waits while backlogs are replayed, since they would each meet it elsewhere.
func (p *Series) senior(t int64, replaying bool) (senior *replica) {
	best := p.find(p.writer)
	if best == nil {
		return nil
	}
	t = max(t, p.newest.T)
	horizon := t - longestWait(p.interval)
	for i := range p.replicas {
		r := &p.replicas[i]
		if r == best || p.failed(r.last) || !p.keptUp(r, t) || r.last.T-r.late <= r.wait || replaying && r.began > best.began {
			continue
		}
		if r.outranks(best, horizon) {
			best, senior = r, r
		}
	}
	return senior
}

// outranks compares two replicas' seniority, of which none counts from before the horizon.
func (r *replica) outranks(o *replica, horizon int64) bool {
	return cmp.Or(cmp.Compare(max(r.began, horizon), max(o.began, horizon)), cmp.Compare(r.id, o.id)) < 0
}

// firstToScrape is the writer of a series that begins with a backlog. Which request comes first says nothing then.
func (p *Series) firstToScrape() *replica {
	first := slices.MinFunc(p.replicas, func(a, b replica) int { return cmp.Or(cmp.Compare(a.began, b.began), cmp.Compare(a.id, b.id)) })
	return p.find(first.id)
}

// A claim is what a standby's sample that is newer than the series entitles it to.
type claim int

const (
	wait     claim = iota
	overtake       // a writer that is silent, or only slower with its backlog
	succeed        // a writer that has failed, or none
)

// claim lets no failure overtake a success: a scrape that fails comes sooner than one that does not, by however long
// that takes. Such a failure waits for a release.
func (p *Series) claim(r *replica, s Sample, interval int64) claim {
	w := p.find(p.writer)
	switch {
	case w == nil || p.failed(w.last) && !p.failed(s):
		return succeed
	case len(r.held) > maxHeld:
		return overtake
	case p.failed(s) && !p.failed(w.last) && !w.silent, s.T-w.last.T <= interval+batchDelay:
		return wait
	}
	return overtake
}

// refutes reports whether s, which is r's next sample after another replica's failure, takes its place.
func (p *Series) refutes(r *replica, s, failure Sample) bool {
	return !p.failed(s) && s.T-failure.T <= p.timeout() && !p.precedes(failure, r, s)
}

// precedes reports whether a failure is from before r's unbroken scrapes, so that its sample s tells nothing of that time.
func (p *Series) precedes(failure Sample, r *replica, s Sample) bool {
	if failure.stale() {
		return r.lacks(failure, s.T)
	}
	return p.failed(failure) && !p.failed(s) && s.T == r.began && s.T-failure.T > sameScrape(p.interval)
}

// sameScrape is the most that lies between two replicas' samples of one scrape, with room for jitter.
func sameScrape(interval int64) int64 { return interval * 6 / 10 }

// spanned reports whether a replica had the series before t and at its next scrape, which it need not hold any more.
func (p *Series) spanned(t int64) bool {
	next := func(at int64) bool { return t < at && at-t <= p.timeout() }
	return slices.ContainsFunc(p.replicas, func(r replica) bool {
		return r.began <= t && !p.failed(r.last) && slices.ContainsFunc(r.pace[:], next)
	})
}

// successor returns a replica that had the series when w lost it at t, or that may yet say so. It refutes the failure
// if its next scrape succeeded. Otherwise all that it must store first is older than t, so the writer cannot go round.
func (p *Series) successor(w *replica, failure Sample) (next *replica, refutes bool) {
	t := failure.T
	if len(w.held) > maxHeld {
		return nil, false
	}
	for i := range p.replicas {
		r := &p.replicas[i]
		if r == w {
			continue
		}
		after, _ := slices.BinarySearchFunc(r.held, t, byTime)
		if after < len(r.held) && p.refutes(r, r.held[after], failure) {
			return r, true
		}
		// Once w has the series again, that must not wait for a replica that is behind.
		awaited := r.last.T < t && !p.failed(r.last) && !r.silent && (p.keptUp(r, w.last.T) || p.failed(w.last) && t-r.last.T <= longestInterval)
		if (awaited || after > 0 && !p.failed(r.held[after-1])) && (next == nil || r.last.T > next.last.T) {
			next = r
		}
	}
	return next, false
}
