package summary

import (
	"math"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/read/node/kernel"
	"harborline.example/tidemark/internal/read/node/summary/members"
	"harborline.example/tidemark/internal/store"
)

// news is what a feed tells parts about one series. They share it, since a flood brings thousands of parts with the same series.
type news struct {
	store.Event
	// For a rewrite, Time and until are the range of the samples.
	until int64
}

// These kinds of news come on top of the store's events.
const (
	// rewrite is a series that got samples out of order.
	rewrite = store.Retirement + 1 + iota
	// cut is a rewrite by the retention floor. It concerns only the summaries that reach the floor.
	cut
	// anyRewrite is a rewrite of series that the shard does not name. They have been live since the last news, so each has a group.
	anyRewrite
)

// inboxBytes is what a place in an inbox counts as in the budget: a pointer, and as much again for the room to grow.
const inboxBytes = 16

// newcomerBytes is about the least by which a new series makes a part grow.
const newcomerBytes = 64

// followLocked hands out what has changed in the shard, and reports whether the feed is still good.
func (f *feed) followLocked() bool {
	if !f.openLocked() {
		return false
	}
	sh := f.shard.store
	if f.outlivedLocked() {
		f.lost.Store(true)
		return false
	}
	pos := sh.Position()
	if f.started.Load() == 0 {
		f.pos = pos
		f.floor = sh.Floor()
		f.mark = sh.Mark()
		return true
	}
	if pos == f.pos {
		return true
	}
	events, mark := sh.Events(nil, f.metric, f.mark)
	rewrites, ok := sh.Rewrites(nil, f.metric, f.pos)
	floor := sh.Floor()
	if !ok || floor < f.floor {
		f.lost.Store(true)
		return false
	}
	for _, e := range events {
		f.tellLocked(&news{Event: e})
	}
	f.mark = mark
	for _, w := range rewrites {
		if w.Any {
			f.tellAllLocked(&news{store.Event{Kind: anyRewrite, Time: w.MinT}, w.MaxT})
		} else {
			f.tellLocked(&news{store.Event{Kind: rewrite, Series: w.Series, Time: w.MinT}, w.MaxT})
		}
	}
	if floor > f.floor && f.tellCutLocked(floor) != nil {
		f.lost.Store(true)
		return false
	}
	f.pos = pos
	f.floor = floor
	return true
}

// tellCutLocked tells of the series whose windows a new floor may cut. One that had no value may get one, as under a
// comparison, and if it has retired then no group stands for it.
func (f *feed) tellCutLocked(floor int64) error {
	f.revision.Add(1)
	until := f.cutUntil(floor)
	var reach int64
	for _, s := range f.family.summaries {
		if s.reads(until) {
			reach = max(reach, s.leaf.Reach)
		}
	}
	if reach == 0 {
		return nil
	}
	series, err := f.shard.store.Select(nil, selector(f.metric), floor, until+reach)
	for _, s := range series {
		f.tellLocked(&news{store.Event{Kind: cut, Series: s, Time: f.floor}, until})
	}
	return err
}

// cutUntil returns the time before which a new floor may have changed the samples that the shard shows.
func (f *feed) cutUntil(floor int64) int64 { return floor + f.shard.store.FloorReach() }

// reads reports whether the oldest stored step of s needs samples from before t.
func (s *summary) reads(t int64) bool { return s.window.Step > 0 && t+s.leaf.Reach > s.start() }

// tellLocked gives news to the parts that select its series.
func (f *feed) tellLocked(n *news) {
	if n.Kind == store.Surprise || n.Kind == rewrite {
		f.revision.Add(1)
	}
	started := f.started.Load()
	unpaid := int64(unsafe.Sizeof(*n)) + int64(n.Series.Labels().ByteSize()) // The first part that takes the news pays for it.
	f.family.candidates(n.Series.Labels(), func(s *summary) {
		if s.seq > started || (n.Kind == cut && !s.reads(n.until)) {
			return
		}
		selects, sure := s.selects(n)
		if !selects {
			return
		}
		i, found := f.findLocked(s)
		if !found {
			if s.gone.Load() || n.Kind == store.Surprise || n.Kind == store.Retirement {
				return
			}
			if !f.allotment.has(s) {
				return
			}
			f.parts = slices.Insert(f.parts, i, newEmptyPart(s, f))
		}
		if f.deliverLocked(f.parts[i], n, sure, unpaid) {
			unpaid = 0
		}
	})
}

// tellAllLocked gives news to every part.
func (f *feed) tellAllLocked(n *news) {
	f.revision.Add(1)
	for _, p := range f.parts {
		f.deliverLocked(p, n, true, int64(unsafe.Sizeof(*n)))
	}
}

// deliverLocked puts news in a part's inbox, and charges so many bytes for it. If it cannot, it makes the part blind and returns false.
func (f *feed) deliverLocked(p *part, n *news, sure bool, bytes int64) bool {
	total := p.summary.total
	if !sure || p.blind.Load() || (p.inboxBytes > total.step && total.isOverrun()) {
		f.detachLocked(p)
		p.makeBlind()
		return false
	}
	if len(p.inbox) == 0 {
		p.inboxFrom = f.mark
	}
	p.inbox = append(p.inbox, n)
	p.chargeInboxLocked(inboxBytes + bytes)
	p.hasNews.Store(true)
	return true
}

// chargeInboxLocked needs feed.mu.
func (p *part) chargeInboxLocked(bytes int64) {
	p.inboxBytes += bytes
	p.summary.bytes.Add(bytes)
	p.summary.total.Add(bytes)
}

// markLocked returns a point in the shard's events at which the part's members were exactly its live series. The caller holds
// p.mu, at least for reading.
func (p *part) markLocked() store.Mark {
	f := p.feed
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case len(p.inbox) > 0:
		return p.inboxFrom
	case p.detachedAt != store.Mark{}:
		return p.detachedAt
	}
	return f.mark
}

// detachLocked notes that a part gets no more events. A read that has begun may still use it.
func (f *feed) detachLocked(p *part) {
	if p.detachedAt == (store.Mark{}) {
		p.detachedAt = f.mark
	}
}

// takeNews empties the inbox, and returns what it held. The caller holds p.mu.
func (p *part) takeNews() (inbox []*news, floor int64) {
	f := p.feed
	f.mu.Lock()
	defer f.mu.Unlock()
	inbox = p.inbox
	p.inbox = nil
	p.inboxFrom = store.Mark{}
	p.hasNews.Store(false)
	p.chargeInboxLocked(-p.inboxBytes)
	return inbox, f.floor
}

// absorbLocked takes in the feed's news and the retention floor. It reads no samples. It may drop the news and
// leave the part blind, so the caller must check usableLocked again before it answers from the part or saves it.
//
// A part that is starting may have selected a series in any of its lives. The news of those lives leaves it with the last.
func (p *part) absorbLocked(sc *scratch) {
	inbox, floor := p.takeNews()
	reach := p.summary.leaf.Reach
	var born []members.Arrival // They join together, once other news may be about them.
	admit := func() {
		p.admitLocked(born)
		born = born[:0]
	}
	everywhere := span{math.MaxInt64, math.MinInt64} // what every group has to repair
	atOnce := int(p.summary.total.step / newcomerBytes)
	for i, n := range inbox {
		if i%atOnce == atOnce-1 && !p.mayGrowLocked() {
			return
		}
		switch n.Kind {
		case store.Birth, store.Return:
			born = p.appendNewcomerLocked(born, n, sc)
		case store.Surprise, store.Retirement:
			if len(born) > 0 && p.members.Find(n.Lane) == nil {
				admit()
			}
			p.absorbChangeLocked(n)
		case anyRewrite:
			everywhere = span{min(everywhere.from, n.Time), max(everywhere.to, min(n.until, forever)+reach)}
		default:
			p.soilLocked(p.groupOfLocked(n.Series.Labels(), sc), n.Time, min(n.until, forever)+reach)
			p.reviseRetireeLocked(n)
		}
	}
	admit()
	p.repoolLocked()
	p.soilAllLocked(everywhere.from, everywhere.to)
	if floor > p.floor {
		p.soilAllLocked(p.floor, p.feed.cutUntil(floor)+reach)
		p.floor = floor
	}
}

// soilAllLocked is soilLocked for every group.
func (p *part) soilAllLocked(from, to int64) {
	if max(from, p.lo) > min(to, p.sealed) {
		return
	}
	for g := range p.groups {
		p.soilLocked(int32(g), from, to)
	}
}

// appendNewcomerLocked appends a series whose life has begun, unless it is a member. It takes over from its earlier life.
func (p *part) appendNewcomerLocked(dst []members.Arrival, n *news, sc *scratch) []members.Arrival {
	through := p.sealed
	if n.Kind == store.Birth {
		through = min(through, p.summary.before(n.Time))
	}
	if r := p.findRetireeLocked(n.Series.ID); r != nil {
		through = min(through, r.through)
		p.countLocked(r.group, -1)
		r.group = returned
	}
	if p.members.Find(n.Lane) != nil {
		return dst
	}
	lset := n.Series.Labels()
	return p.appendArrivalLocked(dst, n.Lane, through, p.groupOfLocked(lset, sc), lset)
}

// appendArrivalLocked counts a series, which the caller must then add to the members.
func (p *part) appendArrivalLocked(dst []members.Arrival, at store.Lane, through int64, group int32, lset labels.Labels) []members.Arrival {
	kept := labels.EmptyLabels()
	if p.summary.needsLabels {
		kept = p.summary.interner.intern(lset, false)
	}
	p.countLocked(group, +1)
	return members.AppendArrival(dst, at, through, group, kept)
}

// absorbChangeLocked takes in a surprise or a retirement.
func (p *part) absorbChangeLocked(n *news) {
	m, i := p.members.Find(n.Lane), int(n.Lane.Lane)
	if m == nil {
		return
	}
	group := p.members.GroupOf(m, i)
	if n.Kind == store.Surprise {
		p.soilLocked(group, n.Time, m.Through)
		p.members.Retract(m, i, p.summary.before(n.Time))
		return
	}
	m.Lanes &^= lane.Only(i)
	p.countLocked(group, -1)
	p.addRetireeLocked(retiree{series: n.Series, newest: n.Time, through: m.Through, group: group}, forever)
}

// reviseRetireeLocked follows a rewrite. A retired bucket of a histogram changes when a replica's backlog of the others comes.
func (p *part) reviseRetireeLocked(n *news) {
	if n.Kind != rewrite {
		return
	}
	if r := p.findRetireeLocked(n.Series.ID); r != nil {
		r.series = r.series.With(r.series.Labels()) // The handle of a selection may not show what was written since.
		r.newest = max(r.newest, n.until)
		r.measured = false
		r.plateau = kernel.Plateau{}
	}
}

// staleLocked reports whether absorbLocked has anything to do.
func (p *part) staleLocked(floor int64) bool {
	return p.hasNews.Load() || (floor > p.floor && p.feed.cutUntil(floor)+p.summary.leaf.Reach > p.lo)
}

// absorb is absorbLocked for upkeep. If many series are new, it makes the part due, since reads must evaluate their histories
// until then.
func (p *part) absorb(sc *scratch) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.usableLocked() {
		return
	}
	had := p.series
	p.absorbLocked(sc)
	if p.series-had > p.series/8 {
		p.due.Store(min(p.due.Load(), p.summary.clock.Load()))
	}
	p.accountLocked()
}
