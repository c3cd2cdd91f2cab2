package dedup

import (
	"math"
	"slices"
)

// Lead describes a settled family: one whose next samples need no call of Choose. It covers the series in which
// the leading rank has a sample from Since on. To each of those, any number of these appends can be made, in any order:
//
//   - A success of the leading stream, after a Steady gap. It is shown, and changes nothing else.
//   - A success of a worse stream, from HiddenFrom until Patience after the leading stream's last sample. It changes nothing.
type Lead struct {
	Rank              int
	Since, HiddenFrom int64
	// Pace is nil unless the leading stream has uneven timestamps. Its Append then stands for Steady, and its Allowance for Patience.
	Pace *Pace
}

func allTimes() span { return span{math.MinInt64, math.MaxInt64} }

// Lead reports whether the family of the last call is settled. That call must have had the streams' newest samples.
func (c *Chooser) Lead() (Lead, bool) {
	rank, ok := c.newestShown()
	if !ok {
		return Lead{}, false
	}
	if lead, ok := c.steadyLead(rank); ok {
		return lead, true
	}
	return c.unevenLead(rank)
}

// unevenLead is Lead for a stream that keeps its pace. A histogram's does not settle, since any uneven gap may tear a scrape.
func (c *Chooser) unevenLead(rank int) (Lead, bool) {
	if len(c.family) > 1 {
		return Lead{}, false
	}
	s := c.family[0]
	own := &s[rank]
	last := len(own.T) - 1
	first := last
	for first > last-2*Settled && own.keepsPace(first-1, allTimes()) {
		first--
	}
	since := max(c.from, own.T[first])
	if s[:rank].clock(allTimes()) >= since-sparseReach { // Uneven gaps change the interval by which the stream yields to better ones.
		return Lead{}, false
	}
	pace := own.paceAt(last, allTimes())
	from, ok := s.hiddenFrom(rank, since, pace.Allowance)
	return Lead{Rank: rank, Since: since, HiddenFrom: from, Pace: &pace}, ok
}

// steadyLead is Lead for a rank that keeps a beat.
func (c *Chooser) steadyLead(rank int) (Lead, bool) {
	since := c.from
	for i, s := range c.family {
		since = max(since, s.steadySince(rank, c.runs[i]))
	}
	lead := Lead{Rank: rank, Since: since, HiddenFrom: math.MinInt64}
	for _, s := range c.family {
		if s.clock(allTimes()) < since {
			continue
		}
		from, ok := s.hiddenFrom(rank, since, Patience(s[rank].newestGap()))
		if !ok {
			return Lead{}, false
		}
		lead.HiddenFrom = max(lead.HiddenFrom, from)
	}
	for better := range rank {
		if c.hasOnlyWholeScrapes(better) {
			continue
		}
		for _, s := range c.family { // A worse stream's next sample may end a hole, which decides whether a scrape in it is torn.
			lead.HiddenFrom = max(lead.HiddenFrom, s[better:better+1].clock(allTimes())+histogramReach+1)
		}
	}
	return lead, lead.HiddenFrom >= since
}

// newestShown returns the rank of the family's newest shown sample.
func (c *Chooser) newestShown() (rank int, ok bool) {
	var newest int64
	for i, runs := range c.runs {
		if len(runs) == 0 {
			continue
		}
		last := runs[len(runs)-1]
		if isGuess := len(c.family[i][last.Stream].T) == 0; isGuess {
			continue
		}
		if t := c.family[i][last.Stream].T[last.To-1]; !ok || t > newest {
			newest, rank, ok = t, last.Stream, true
		}
	}
	return rank, ok
}

// steadySince returns the time from which the leading stream has only steady successes. Unless the last of those is the last
// sample shown, and has outlasted the better streams, it returns a time after all the series' samples.
func (s series) steadySince(lead int, runs []Run) int64 {
	own := &s[lead]
	last := len(own.T) - 1
	never := s.clock(allTimes()) + 1
	if len(runs) == 0 {
		return never
	}
	if run := runs[len(runs)-1]; run.Stream != lead || run.To <= last || own.kinds[last] != success {
		return never
	}
	for better := range lead {
		if !s[better].isOutlastedAt(own.T[last]) {
			return never
		}
	}
	first := last
	for first > 0 && own.kinds[first-1] == success {
		if first < last && !Steady(own.gapBefore(first), own.gapBefore(first+1)) {
			break
		}
		first--
	}
	return own.T[first]
}

// isOutlastedAt reports whether t is so long after the stream's last sample that nothing waits for its next, or clashes with it.
func (tr *track) isOutlastedAt(t int64) bool {
	last := len(tr.T) - 1
	if last < 0 {
		return true
	}
	gap := min(tr.newestGap(), histogramReach)
	return t-tr.T[last] > max(Patience(gap), tr.paceAt(last, allTimes()).Allowance, clockSkew)
}

// hiddenFrom returns Lead.HiddenFrom for one series, unless that is not settled since a time.
func (s series) hiddenFrom(lead int, since, patience int64) (from int64, settled bool) {
	own := &s[lead]
	first, _ := slices.BinarySearch(own.T, since)
	last := len(own.T) - 1
	if last-first < Settled || s.clock(allTimes())-own.T[last] > patience {
		return 0, false
	}
	from = own.T[first+Settled]
	for rank := lead + 1; rank < len(s); rank++ {
		worse := &s[rank]
		isFailure := func(k kind) bool { return k >= zero }
		if slices.ContainsFunc(worse.kinds[worse.after(own.T[last]):], isFailure) { // The leading stream has yet to refute it.
			return 0, false
		}
		earlier := worse.after(own.T[first] - 1)
		if earlier > 0 && len(worse.T)-earlier <= Settled { // Its next samples may change how its earlier ones are judged.
			from = max(from, worse.T[earlier-1]+Reach+1)
		}
	}
	return from, true
}
