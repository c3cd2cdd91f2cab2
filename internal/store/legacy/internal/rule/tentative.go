package rule

import (
	"cmp"
	"math"
	"slices"

	"harborline.example/tidemark/internal/batch"
)

// Two kinds of sample are tentative. The tip is what a draft has stored past the series' newest. A doubted failure is one
// that the rule has stored without the word of a silent replica, whose backlog may yet refute it.
const (
	// longestBacklog is how long Prometheus keeps what it cannot send.
	longestBacklog = 2 * 3600_000
	// backlogSweeps last as long.
	backlogSweeps = 24
)

// Tentative returns the samples that queries see although they are not stored for good. They ascend, and must not be changed.
func (p *Series) Tentative() []Sample {
	if p == nil {
		return nil
	}
	return p.shown
}

// Contradicts reports whether a tentative sample has the time of s and another value.
func (p *Series) Contradicts(s Sample) bool {
	i, found := slices.BinarySearchFunc(p.Tentative(), s.T, byTime)
	return found && !p.shown[i].same(s)
}

// Displace drops the tentative sample at t, if there is one, as a sender that is no replica has stored the same.
func (p *Series) Displace(t int64) {
	if i, found := slices.BinarySearchFunc(p.Tentative(), t, byTime); found {
		p.cut(i, i+1)
	}
}

// Outlasts is called by a sweep that would retire the series. It reports whether a failure still waits for a backlog.
func (p *Series) Outlasts() bool {
	rule := p
	if p.draft != nil {
		rule = p.draft.ahead
	}
	if p.sweeps >= backlogSweeps || !slices.ContainsFunc(p.shown, rule.doubts) {
		return false
	}
	p.sweeps++
	return true
}

// Interval returns the time between the series' scrapes, as far as that is known.
func (p *Series) Interval() int64 {
	if p.draft != nil {
		p = p.draft.ahead
	}
	return cmp.Or(p.knownInterval(), assumedInterval)
}

// MayBeFailure reports whether s is a stale marker or a 0.
func (s Sample) MayBeFailure() bool { return s.stale() || s.H == nil && s.V == 0 }

// Replaced reports whether a scrape is still stored in the place of a tentative sample that was withdrawn at t, under an interval.
func Replaced(t, interval int64, st Store) bool {
	before, after := st.Around(t, interval*3/2)
	if before.T == None || before.T == t {
		return false
	}
	return t-before.T < interval/2 || after.T != None && (after.T-t < interval/2 || after.T-before.T <= interval*3/2)
}

// doubts reports whether s is a failure from a time of which a replica that had the series has not told yet.
func (p *Series) doubts(s Sample) bool { return p.doubtsBut(0, s) }

func (p *Series) doubtsBut(id uint32, s Sample) bool {
	return p.failed(s) && slices.ContainsFunc(p.replicas, func(r replica) bool {
		silence := s.T - r.last.T
		// A 0 is sent at every scrape, so a replica that has stopped sending them may have the target again. After a marker nothing is sent.
		return r.id != id && silence > 0 && silence <= longestBacklog && (!p.failed(r.last) || !r.last.stale() && !s.stale() && silence > p.Interval()+batchDelay)
	})
}

// refute tries other replicas' tentative failures by a replica's sample. A success withdraws them, which leaves a hole for it
// to fill, unless that replica has failed then too. rule is p for the doubted ones, and ahead for the tip.
func (p *Series) refute(rule *Series, id uint32, s Sample, st Store) {
	r := rule.find(id)
	if len(p.shown) == 0 || r != nil && s.T > rule.erased && r.hasSent(s.T) {
		return
	}
	interval, inOrder := cmp.Or(rule.knownInterval(), assumedInterval), r != nil && r.last.T < s.T
	if p.failed(s) {
		for _, f := range p.failuresIn(rule, id, s.T-interval+1, s.T+interval/2) {
			if !rule.hasty && !p.doubtsBut(id, f) {
				i, _ := p.shownAt(f.T)
				p.cut(i, i+1)
				st.Keep(f)
			}
		}
		return
	}
	from := s.T - interval - batchDelay
	if inOrder && p.failed(r.last) {
		from = max(from, min(r.last.T+interval/2, s.T-interval/2))
	}
	// A 0 just after a success may begin a true outage. So it waits for the next scrape, and only then does that success take its place.
	waits := func(f, success Sample) bool {
		return inOrder && !rule.hasty && !f.stale() && f.H == nil && f.T > success.T+interval/100 && f.T < success.T+interval/2
	}
	// A 0 gives way only to a success of that scrape. So none does from before the replica's unbroken scrapes, as far as they have come.
	since := s.T
	if inOrder && !p.failed(r.last) && s.T-r.last.T <= interval*3/2 {
		since = r.last.T
	}
	refills := false
	if inOrder && !p.failed(r.last) && r.last.T > p.erased {
		for _, f := range p.failuresIn(rule, id, r.last.T, r.last.T+interval/2) {
			if waits(f, r.last) {
				p.vacate(f.T, f.T)
				p.withdraw(f.T, f.T, st)
				refills = true
			}
		}
	}
	for _, f := range p.failuresIn(rule, id, from, s.T+interval/2-1) {
		if waits(f, s) || r.lacks(f, s.T) || !f.stale() && !rule.hasty && f.T < since-sameScrape(interval) {
			continue
		}
		if rule.vacate(f.T, f.T); f.T <= s.T || !f.stale() { // a marker that follows may be right
			p.withdraw(f.T, f.T, st)
		}
	}
	if refills {
		p.interval = interval
		p.offerOld(r, r.last, final{st, p})
	}
}

// failuresIn returns the tentative failures in [mint, maxt] that a rule has stored from other replicas than one.
func (p *Series) failuresIn(rule *Series, id uint32, mint, maxt int64) (list []Sample) {
	for i, _ := p.shownAt(mint); i < len(p.shown) && p.shown[i].T <= maxt; i++ {
		f := p.shown[i]
		if owner := rule.turns.at(f.T); p.failed(f) && rule.hasty == (f.T > p.newest.T) && owner != id && owner != 0 {
			list = append(list, f)
		}
	}
	return list
}

func (p *Series) shownAt(t int64) (i int, found bool) {
	return slices.BinarySearchFunc(p.shown, t, byTime)
}

func (p *Series) tip() []Sample {
	i, _ := p.shownAt(p.newest.T + 1)
	return p.shown[i:]
}

func (p *Series) cut(i, j int) {
	if p.shown = slices.Delete(p.shown, i, j); len(p.shown) == 0 {
		p.shown, p.sweeps = nil, 0
	}
}

// withdraw takes back the tentative samples in [mint, maxt]. Those before the tip are doubted failures, which only refute takes back.
func (p *Series) withdraw(mint, maxt int64, st Store) {
	for i, _ := p.shownAt(mint); i < len(p.shown) && p.shown[i].T <= maxt; {
		t := p.shown[i].T
		p.cut(i, i+1)
		st.Hide(t, t <= p.newest.T)
	}
}

// keepThrough stores the tentative samples up to a time for good.
func (p *Series) keepThrough(t int64, st Store) {
	for len(p.shown) > 0 && p.shown[0].T <= t {
		s := p.shown[0]
		p.cut(0, 1)
		st.Keep(s)
	}
}

// show makes a sample tentative, unless there is one at its time.
func (p *Series) show(s Sample, st Store) batch.Cause {
	i, found := p.shownAt(s.T)
	if found && !p.shown[i].same(s) {
		return batch.Conflict
	} else if !found && st.Show(s.T) {
		p.shown = insert(p.shown, i, s)
	}
	return 0
}

func (s Sample) same(o Sample) bool {
	if s.H != nil || o.H != nil {
		return s.H != nil && o.H != nil && s.H.Equals(o.H) && s.H.CounterResetHint == o.H.CounterResetHint
	}
	return s.V == o.V || math.Float64bits(s.V) == math.Float64bits(o.V)
}

// around is Store.Around with some tentative samples. It looks past such a stale marker after t, which must not keep out a
// sample that would refute it.
func around(st Store, shown []Sample, t, reach int64) (before, after Sample) {
	before, after = st.Around(t, reach)
	i, _ := slices.BinarySearchFunc(shown, t+1, byTime)
	if i > 0 && shown[i-1].T > before.T && t-shown[i-1].T <= reach {
		before = shown[i-1].Flat()
	}
	if i < len(shown) && shown[i].stale() {
		i++
	}
	if i < len(shown) && (after.T == None || shown[i].T < after.T) && shown[i].T-t <= reach {
		after = shown[i].Flat()
	}
	return before, after
}

// final is the Store of a series that has a draft or tentative samples. What it stores takes the place of the tip up to there.
type final struct {
	Store
	p *Series
}

func (f final) Put(s Sample) batch.Cause {
	p, isNew := f.p, s.T > f.p.newest.T
	if p.withdraw(p.newest.T+1, s.T-1, f.Store); isNew && len(p.tip()) > 0 && !p.tip()[0].same(s) {
		p.withdraw(s.T, s.T, f.Store)
	}
	switch i, shown := p.shownAt(s.T); {
	case isNew && p.doubts(s), !isNew && shown:
		cause := p.show(s, f.Store)
		if _, shown = p.shownAt(s.T); shown { // or else the store has that time, or refuses it
			return cause
		}
	case shown:
		s = p.shown[i]
		p.cut(i, i+1)
		return f.Keep(s)
	}
	return f.Store.Put(s)
}

func (f final) Around(t, reach int64) (before, after Sample) {
	return around(f.Store, f.p.shown[:len(f.p.shown)-len(f.p.tip())], t, reach)
}

// tentative is the Store of a draft's ahead.
type tentative struct {
	Store
	p *Series
}

func (v tentative) Put(s Sample) batch.Cause {
	if s.T <= v.p.newest.T {
		return 0
	}
	return v.p.show(s, v.Store)
}

func (v tentative) Around(t, reach int64) (before, after Sample) {
	return around(v.Store, v.p.shown, t, reach)
}
