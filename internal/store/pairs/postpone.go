package pairs

import (
	"errors"
	"math"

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
	all := d.postponed.Hull(w.Range)
	isNear := d.postponed.Widened(2*dedup.Reach).Overlaps(w.MinT, w.MaxT)
	if !isNear || uint64(all.MaxT-all.MinT) > chosenAtOnce {
		return false
	}
	d.postponed = all
	d.backlog = d.backlog || w.backlog
	return true
}

// postpones charges some writes to the family that begins with c. If it returns false they are to be chosen now, and w has
// grown by those that were postponed.
func (c *Choice) postpones(w *familyWrites) bool {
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
	w.MinT = d.postponed.Widened(dedup.Reach).MinT // The turns are Unknown from there.
	w.MaxT = d.postponed.MaxT
	w.backlog = d.backlog
	return false
}

// reachLead extends a standby's backlog to the newest sample of its series. A choice that sees the lead's steady samples up to
// there settles the family, and the rest of the backlog needs none.
func (w *familyWrites) reachLead(names replicaNames) {
	c := w.list[0].choice
	if !w.backlog || c.lead == NoSlot || names.compare(w.list[0].replica, c.turns.Last().Replica) <= 0 {
		return
	}
	if c.leadFrom <= w.MaxT && uint64(c.newest-w.MaxT) <= chosenAtOnce {
		w.MaxT = c.newest
	}
}

// charge notes what a choice has cost the family that begins with c.
func (c *Choice) charge(w familyWrites, work int) {
	work -= workPerSample * w.samples
	if w.backlog && work > 0 {
		last := w.list[len(w.list)-1]
		c.debt = &debt{work: work, postponed: last.Range}
	}
}

// forgetChoice leaves to reads the choice in the range that some writes affect.
func (ch *Chooser) forgetChoice(f *family, w familyWrites) {
	affected := w.Widened(dedup.Reach)
	for i := range f.members {
		m := &f.members[i]
		if m.live() && len(w.to(m.choice)) > 0 {
			ch.findDelayedMarker(m, affected)
		}
		if m.live() && len(f.members) > 1 && !ch.endsWithValue(m) { // dedup.FollowTotal may put off its marker.
			m.life = WithDelayedEnd(m.life)
		}
		ch.leaveToReads(m, w.list[0].choice.slot, affected)
	}
}

// leaveToReads makes a series' turns Unknown in a range, and tells readers that all of it may have changed.
// sibling is as in Shard.TellRetired.
func (ch *Chooser) leaveToReads(m *member, sibling uint32, in segment.Range) {
	changed := segment.Range{MinT: max(in.MinT, m.life.MinT), MaxT: min(in.MaxT, m.shownUntil())}
	if changed.MinT > changed.MaxT {
		return
	}
	ch.noteNewTurns(m)
	if !m.live() {
		ch.tellRetired(m, sibling, changed)
		return
	}
	c := m.choice
	ch.setTurns(c, m.revise(in, turn.Always(turn.Unknown), *ch.floor))
	ch.tellChanges(c, changed, shownEnd{in, changed.MaxT, segment.NoSamples})
	if in.Overlaps(c.newest, c.newest) {
		c.gap = 0
		c.withdrawn = true
	}
}

// findDelayedMarker lengthens the life of a live member that now ends with a delayed marker in the affected range. That cannot
// be left to reads, since a shard's copies must agree on each series' newest time.
func (ch *Chooser) findDelayedMarker(m *member, affected segment.Range) {
	if m.life.MaxT >= affected.MaxT || ch.endsWithValue(m) {
		return
	}
	if end := ch.delayedEnd(m, affected.MaxT); end > m.life.MaxT && affected.Overlaps(end, end) {
		m.life.MaxT = end
		ch.shard.SetNewest(m.choice.slot, end)
	}
}

// delayedEnd returns the time of a delayed marker at or beyond the end of a live member's life, or else math.MinInt64.
// If only the bucket could tell, it returns a bound that is at most latest.
func (ch *Chooser) delayedEnd(m *member, latest int64) int64 {
	f := ch.newFamily(true)
	defer f.release()
	switch err := f.loadAlone(*m, segment.Range{MinT: m.life.MaxT, MaxT: m.life.MaxT}.Widened(dedup.DelayedReach)); {
	case errors.Is(err, segment.ErrRemote):
		last := max(ch.NamedSpan(m.key, m.choice).MaxT, m.choice.othersUntil)
		return min(last+dedup.LongestDelay, latest)
	case err != nil:
		ch.shard.Fail(err)
		return math.MinInt64
	}
	return f.chooser.LastDelayed(f.streams[0], m.choice.zeroFails, m.life.MaxT)
}

// endsWithValue reports whether a live stream has a sample other than a stale marker at the end of a live member's life.
func (ch *Chooser) endsWithValue(m *member) bool {
	for slot := range m.choice.Streams {
		if ch.shard.At(slot).Newest == m.life.MaxT {
			return ch.shard.EndsWithValue(slot)
		}
	}
	return false
}
