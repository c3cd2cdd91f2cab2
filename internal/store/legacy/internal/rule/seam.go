package rule

const (
	// skew is how far two replicas' timestamps may misstate the order of their scrapes, unless the interval is longer.
	skew = 10_000
	// risesToTrust is how often a series must rise after a fall to pass for a counter again.
	risesToTrust = 8
)

// reach is how far away a stored sample can bear on another.
func (p *Series) reach() int64 { return draftWindow(p.interval) }

// longestGap is the most that lies between two scrapes with none missing.
func (p *Series) longestGap() int64 { return p.interval * 3 / 2 }

// owns reports whether a stored sample is known to be r's. A replica's own samples are never judged against each other.
func (p *Series) owns(r *replica, s Sample) bool { return s.T != None && p.turns.at(s.T) == r.id }

// isHole reports whether a scrape is missing between two neighbours.
func (p *Series) isHole(before, after Sample) bool {
	return before.T == None || after.T == None || before.stale() || after.T-before.T > p.longestGap()
}

// fills reports whether r's sample s belongs between two neighbours. The later need not be stored yet.
func (p *Series) fills(r *replica, before, s, after Sample, ownsAfter bool, st Store) bool {
	if !p.isHole(before, after) && (!ownsAfter || !p.owns(r, before)) || !p.clearsBefore(r, before, s, st) {
		return false
	}
	if p.failed(s) && after.T != None && !ownsAfter && !p.failed(after) && after.T-s.T <= p.timeout() {
		return false
	}
	for after.stale() && !s.stale() && after.T-s.T < p.reach() {
		_, after = st.Around(after.T, p.reach())
		ownsAfter = p.owns(r, after)
	}
	if after.T == None || ownsAfter {
		return true
	}
	next := p.find(p.turns.at(after.T))
	watched := p.hasty || next != nil && next.began <= s.T // a draft may leave out too much, since that is not for good
	return p.mayFollow(s, after) && (!watched || !p.fallsShort(s, after))
}

// clearsBefore reports whether r's sample s may follow a stored one. It looks past stale markers, as rate does.
func (p *Series) clearsBefore(r *replica, before, s Sample, st Store) bool {
	reach := p.reach()
	if p.turns.allOf(r.id, s.T-reach, s.T) {
		return true
	}
	for before.stale() && !s.stale() && s.T-before.T < reach {
		before, _ = st.Around(before.T-1, reach)
	}
	return p.owns(r, before) || p.mayFollow(before, s) && (r.began > before.T || !p.fallsShort(before, s))
}

// fallsShort reports whether a sample of a counter was read before another replica's, although it is stamped much later.
// Its replica must have been scraping all the while, so that it would have seen a reset.
func (p *Series) fallsShort(before, s Sample) bool {
	return p.trend > 0 && s.T-before.T <= p.reach() && !p.failed(s) && s.level() < before.level()
}

// fits is fills for a sample whose neighbours are both another replica's.
func (p *Series) fits(before, s, after Sample) bool {
	return p.isHole(before, after) && p.mayFollow(before, s) && (after.T == None || p.mayFollow(s, after))
}

// mayFollow reports whether b, from another replica than a, is a later scrape of its own. If a counter is lower in b
// and neither replica has seen it fall, b was read before a, whatever the timestamps say.
func (p *Series) mayFollow(a, b Sample) bool {
	if a.T == None || a.stale() || b.stale() {
		return a.T < b.T
	}
	gap, interval := b.T-a.T, p.interval
	return gap >= (interval+1)/2 && (p.trend <= 0 || gap > max(interval, skew) || p.failed(b) || !(b.level() < a.level()))
}

// follow moves the trend by two successive samples of one replica.
func (p *Series) follow(a, b Sample) {
	if b.level() < a.level() {
		p.trend = 1 - risesToTrust
	} else if b.level() > a.level() {
		p.trend = min(p.trend+1, 1)
	}
}
