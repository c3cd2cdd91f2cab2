package store

import (
	"errors"
	"math"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/turn"
)

// Choosing around one sample of a backlog reads hours of its whole family, and a sender puts each sample of a series
// in another request. So such a choice leaves the family in debt. Until further samples have paid that off, entries only make
// the turns around them Unknown, and reads choose for themselves. The entry that clears the debt chooses for all of them.
// Answers are the same either way.

const (
	// Work is counted in samples loaded. streamWork is added for each stream, and a written sample pays for workPerSample.
	streamWork, workPerSample = 16, 64
	// leastBacklog is in milliseconds.
	leastBacklog = 60_000
)

// debt belongs to the first series of a family. No checkpoint has it.
type debt struct {
	work      int
	postponed segment.Range // the times written since the last choice
	backlog   bool          // some of those were a backlog's
}

// isBacklog reports whether a sample is far behind its series' newest, given the last gap of its stream.
func isBacklog(behind int64, gap int32) bool {
	return behind > min(max(dedup.Settled*int64(gap), leastBacklog), dedup.Reach)
}

// add takes in writes that are near enough to the earlier ones to be chosen with them, and reports whether they were.
func (d *debt) add(w familyWrites) bool {
	all := hull(d.postponed, w.Range)
	isNear := widened(d.postponed, 2*dedup.Reach).Overlaps(w.MinT, w.MaxT)
	if !isNear || uint64(all.MaxT-all.MinT) > chosenAtOnce {
		return false
	}
	d.postponed = all
	d.backlog = d.backlog || w.backlog
	return true
}

// postpones charges some writes to the family that begins with c. If it returns false they are to be chosen now, and w has
// grown by those that were postponed.
func (c *choice) postpones(w *familyWrites) bool {
	d := c.debt
	if d == nil {
		return false
	}
	d.work -= workPerSample * w.samples
	if !d.add(*w) {
		return w.backlog && d.work > 0
	}
	if d.work > 0 {
		return true
	}
	c.debt = nil
	w.MinT = widened(d.postponed, dedup.Reach).MinT // The turns are Unknown from there.
	w.MaxT = d.postponed.MaxT
	w.backlog = d.backlog
	return false
}

// reachLead extends a standby's backlog to the newest sample of its series. A choice that sees the lead's steady samples up to
// there settles the family, and the rest of the backlog needs none.
func (w *familyWrites) reachLead(names replicaNames) {
	c := w.list[0].choice
	if !w.backlog || c.lead == noSlot || names.compare(w.list[0].replica, c.turns.Last().Replica) <= 0 {
		return
	}
	if c.leadFrom <= w.MaxT && uint64(c.newest-w.MaxT) <= chosenAtOnce {
		w.MaxT = c.newest
	}
}

// charge notes what a choice has cost the family that begins with c.
func (c *choice) charge(w familyWrites, work int) {
	work -= workPerSample * w.samples
	if w.backlog && work > 0 {
		last := w.list[len(w.list)-1]
		c.debt = &debt{work: work, postponed: last.Range}
	}
}

// forgetChoice leaves to reads the choice in the range that some writes affect.
func (sh *Shard) forgetChoice(f *family, w familyWrites) {
	affected := widened(w.Range, dedup.Reach)
	for i := range f.members {
		m := &f.members[i]
		if m.live() && len(w.to(m.choice)) > 0 {
			sh.findDelayedMarker(m, affected)
		}
		if m.live() && len(f.members) > 1 && !sh.endsWithValue(m) { // dedup.FollowTotal may put off its marker.
			m.life = withDelayedEnd(m.life)
		}
		sh.leaveToReads(m, sh.live.at(w.list[0].choice.slot).metric, affected)
	}
}

// leaveToReads makes a series' turns Unknown in a range, and tells readers that all of it may have changed.
func (sh *Shard) leaveToReads(m *member, metric uint32, in segment.Range) {
	changed := segment.Range{MinT: max(in.MinT, m.life.MinT), MaxT: min(in.MaxT, m.shownUntil())}
	if changed.MinT > changed.MaxT {
		return
	}
	sh.noteNewTurns(m)
	if !m.live() {
		sh.tellRetired(m, metric, changed)
		return
	}
	c := m.choice
	c.turns = m.revise(in, turn.Always(turn.Unknown), sh.floor).Trim(maxTurns)
	c.findLead()
	sh.tellChanges(c, changed, shownEnd{in, changed.MaxT, noSamples})
	if in.Overlaps(c.newest, c.newest) {
		c.gap = 0
		c.withdrawn = true
	}
}

// findDelayedMarker lengthens the life of a live member that now ends with a delayed marker in the affected range. That cannot
// be left to reads, since a shard's copies must agree on each series' newest time.
func (sh *Shard) findDelayedMarker(m *member, affected segment.Range) {
	if m.life.MaxT >= affected.MaxT || sh.endsWithValue(m) {
		return
	}
	if end := sh.delayedEnd(m, affected.MaxT); end > m.life.MaxT && affected.Overlaps(end, end) {
		m.life.MaxT = end
		sh.live.at(m.choice.slot).setNewest(end)
	}
}

// delayedEnd returns the time of a delayed marker at or beyond the end of a live member's life, or else math.MinInt64.
// If only the bucket could tell, it returns a bound that is at most latest.
func (sh *Shard) delayedEnd(m *member, latest int64) int64 {
	f := sh.newFamily(true)
	defer f.release()
	switch err := f.loadAlone(*m, widened(segment.Range{MinT: m.life.MaxT, MaxT: m.life.MaxT}, dedup.DelayedReach)); {
	case errors.Is(err, errRemote):
		last := max(sh.namedSpan(m.key, m.choice).MaxT, m.choice.othersUntil)
		return min(last+dedup.LongestDelay, latest)
	case err != nil:
		sh.err = err
		return math.MinInt64
	}
	return f.chooser.LastDelayed(f.streams[0], m.choice.zeroFails, m.life.MaxT)
}

// endsWithValue reports whether a live stream has a sample other than a stale marker at the end of a live member's life.
func (sh *Shard) endsWithValue(m *member) bool {
	for _, stream := range m.choice.streams {
		if stream.slot == noSlot || sh.live.at(stream.slot).newest != m.life.MaxT {
			continue
		}
		s := sh.live.at(stream.slot)
		if _, v, known := s.last(); known {
			return !value.IsStaleNaN(v)
		}
		last := sh.readUnderLock(s, s.key, s.newest, s.newest)
		return len(last.V) > 0 && !value.IsStaleNaN(last.V[0])
	}
	return false
}
