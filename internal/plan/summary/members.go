package summary

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/read/partial"
	"harborline.example/tidemark/internal/store"
)

// How long a series must have had no new sample before it counts as ended. Silence is
// timed by this node's clock and not by the samples', so a source that is always late never ends.
const (
	endAfterStale   = 60_000 // if its last sample is a stale marker
	endAfterSilence = 600_000
)

// member is a series that has, or may get, samples that matter to a part. It is 32 bytes, with no pointers.
type member struct {
	// through is the watermark. If it is after seen, the series was taken to have ended or
	// to keep its beat, and the panes are right only while it has no sample between the two.
	through int64
	seen    int64 // the time of its newest sample when last observed, or never
	number  int32 // in the part's ids
	group   int32
	next    int32 // the previous member of its group, or -1
	beat
}

// moment is the clock in units of momentLength, modulo 17 minutes. A member that is silent for ten is known to have ended for good.
type moment uint8

const momentLength = 4_000

func momentOf(millis int64) moment { return moment(millis / momentLength) }

// handle returns a handle for member i, given the part's labels or a copy of them.
func (s *summary) handle(id store.ID, lsets []labels.Labels, i int) store.Series {
	if s.needsLabels {
		return id.With(lsets[i])
	}
	return id.With(s.name)
}

func (p *part) seriesLocked(i int) store.Series {
	return p.summary.handle(p.idLocked(&p.members[i]), p.labels, i)
}

// bareLocked is a member's handle for reading samples.
func (p *part) bareLocked(m *member) store.Series { return p.idLocked(m).With(labels.EmptyLabels()) }

// assumed reports whether the panes rely on the series getting no more samples up to its watermark.
func (m *member) assumed() bool { return m.through > m.seen }

// settles reports whether upkeep has no more to do about the member's value at a step.
func (m *member) settles(step int64) bool { return m.through >= step && !m.is(early) }

type (
	memberList struct{ *part }
	groupList  struct{ *part }
)

func (l memberList) count() int                 { return len(l.members) }
func (l memberList) key(i int) store.ID         { return l.idLocked(&l.members[i]) }
func (l memberList) is(i int, id store.ID) bool { return l.key(i).Same(id) }

func (l groupList) count() int                        { return len(l.groups) }
func (l groupList) key(i int) labels.Labels           { return l.groups[i].labels }
func (l groupList) is(i int, lset labels.Labels) bool { return labels.Equal(l.groups[i].labels, lset) }

// adoptLocked makes a series a member, unless it is one, and returns its number. born says that s is its newest handle.
func (p *part) adoptLocked(s store.Series, born bool) int {
	if i, ok := find(p.memberIndex, memberList{p}, s.ID); ok {
		if m := &p.members[i]; born || m.is(retired) {
			m.number = p.numberLocked(s.ID)
			m.set(retired, false)
			p.past = min(p.past, i)
		}
		return i
	}
	p.admitLocked(s, p.groupLocked(p.summary.leaf.GroupLabels(p.store().Labels(s))))
	p.memberIndex = extend(p.memberIndex, memberList{p})
	return len(p.members) - 1
}

// admitLocked adds a member, and leaves the index to the caller.
func (p *part) admitLocked(s store.Series, group int32) {
	lset := p.store().Labels(s)
	p.summary.kind.Note(partial.KindOf(lset))
	m := member{number: p.numberLocked(s.ID), through: never, seen: never, beat: beat{changed: momentOf(p.summary.clock.Load())}}
	p.linkLocked(m, lset, group)
}

func (p *part) groupLocked(lset labels.Labels) int32 {
	if g, ok := find(p.groupIndex, groupList{p}, lset); ok {
		return int32(g)
	}
	p.groups = append(p.groups, group{labels: lset, last: -1})
	p.groupIndex = extend(p.groupIndex, groupList{p})
	p.labelBytes += int64(lset.ByteSize())
	return int32(len(p.groups) - 1)
}

func (p *part) linkLocked(m member, lset labels.Labels, group int32) {
	g := &p.groups[group]
	m.group, m.next = group, g.last
	g.last, g.size = int32(len(p.members)), g.size+1
	if n := len(p.members); n == cap(p.members) { // the built-in append would leave a third unused
		p.members = append(make([]member, 0, n+n/16+1), p.members...)
	}
	if p.members = append(p.members, m); p.summary.needsLabels {
		p.labels = append(p.labels, lset)
	}
}

// observeLocked notes a member's pulse. If that contradicts
// what was assumed of it, its watermark goes back and its group gets dirty.
func (p *part) observeLocked(m *member, now store.Pulse, sc *scratch) (err error) {
	over := now.Newest == store.Retired
	if over {
		if now.Newest, err = p.lastSampleLocked(m, sc); err != nil {
			return err
		}
	}
	if now.Newest > m.seen && m.assumed() {
		if err := p.verifyLocked(m, now, sc); err != nil {
			return err
		}
	}
	if now.Newest > m.seen || over {
		m.seen, m.changed = now.Newest, momentOf(p.summary.clock.Load())
		m.hear(now.Gap)
	}
	m.set(retired, over)
	return nil
}

// verifyLocked settles what was assumed of a member that has a new sample.
func (p *part) verifyLocked(m *member, now store.Pulse, sc *scratch) error {
	ok, err := sc.holds(m, now)
	if !ok {
		p.retractLocked(m)
	}
	m.set(early, false)
	return err
}

// retractLocked takes an assumed member's watermark back to its newest known sample.
func (p *part) retractLocked(m *member) {
	p.soilLocked(m.group, m.seen+1, min(m.through, m.seen+p.summary.leaf.Reach))
	if m.through = m.seen; m.is(early) {
		m.set(early, false)
		m.distrust()
	}
}

// lastSampleLocked returns the time of a retired member's last sample. It returns
// never if the series has samples only beyond the horizon, where they do not matter yet.
func (p *part) lastSampleLocked(m *member, sc *scratch) (int64, error) {
	sh, oldest := p.store(), p.summary.start()-p.summary.leaf.Reach
	last, err := sc.lastFrom(m, max(m.seen+1, oldest))
	if last = max(last, m.seen); err != nil || last <= p.horizon {
		return last, err
	}
	if within, err := lastIn(sh, p.bareLocked(m), oldest, p.horizon, sc); err != nil || within == never {
		return never, err
	}
	return last, nil
}

// lastIn returns the time of a series' last sample in [from, to], or never.
func lastIn(sh *store.Shard, s store.Series, from, to int64, sc *scratch) (int64, error) {
	last := int64(never)
	stats, ok, err := sh.Stats(s, from, to)
	if err != nil {
		return never, err
	}
	if ok && stats.Count > 0 { // then only stale markers are left to decode
		last, from = stats.LastT, stats.LastT+1
	}
	if err := sh.Load(s, from, to, &sc.samples); err != nil {
		return never, err
	}
	if n := len(sc.samples.T); n > 0 {
		last = sc.samples.T[n-1]
	}
	return last, nil
}

// endedLocked reports whether a member is so unlikely to get more samples that it should be folded to its end.
func (p *part) endedLocked(m *member, sc *scratch) (bool, error) {
	switch silence := momentLength * int64(momentOf(p.summary.clock.Load())-m.changed); {
	case m.is(retired) || m.assumed() && !m.is(early) || silence >= endAfterSilence:
		return true, nil
	// A new summary finds many series that ended before it began to listen. Until they are folded, every read evaluates them.
	case m.seen == never || silence < endAfterStale && (m.is(steady) || m.seen > p.summary.edge()-endAfterStale):
		return false, nil
	}
	return sc.endsStale(m)
}

// compactLocked drops the members and groups that have left the window, and moves those that
// need no more work out of the way. It renumbers both, so only upkeep may call it.
func (p *part) compactLocked() {
	s := p.summary
	start, openFrom, reach := s.start(), s.openFrom(), s.leaf.Reach
	expired := func(m *member) bool { return m.is(retired) && m.seen+reach <= start }
	isPast := func(m *member) bool { return m.is(retired) && m.seen+reach <= min(m.through, openFrom) }
	movable := 0
	for i := range p.members {
		if m := &p.members[i]; expired(m) || i >= p.past && isPast(m) {
			movable++
		}
	}
	if movable <= (len(p.members)-p.past)/8 || movable <= len(p.members)/64 || p.dirty != nil {
		return
	}
	members, lsets, groups := p.members, p.labels, p.groups
	p.members, p.labels, p.groups, p.groupIndex, p.labelBytes = make([]member, 0, len(members)), nil, nil, nil, 0
	for _, wantPast := range []bool{true, false} {
		p.past = len(p.members)
		for i := range members {
			if m := &members[i]; !expired(m) && isPast(m) == wantPast {
				p.linkLocked(*m, p.store().Labels(s.handle(p.idLocked(m), lsets, i)), p.groupLocked(groups[m.group].labels))
			}
		}
	}
	for _, lset := range p.labels[:min(p.past, len(p.labels))] {
		p.labelBytes += int64(lset.ByteSize())
	}
	if len(p.members) < cap(p.members)*7/8 {
		p.members = slices.Clone(p.members)
	}
	p.memberIndex = extend(nil, memberList{p})
	p.postings.Store(nil)
	p.outlooks = nil
}
