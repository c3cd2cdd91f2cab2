package pairs

import (
	"cmp"
	"math"
	"slices"

	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/turn"
)

// unchosen is a range in which the entry being applied has added samples to a stream, and of which the turns know nothing yet.
type unchosen struct {
	segment.Range
	choice  *Choice
	replica turn.Replica
	samples int
	backlog bool // as isBacklog tells of some sample
}

// familySlot is the same for all of a family.
func (u unchosen) familySlot() uint32 { return u.choice.first().slot }

// familyWrites is an entry's writes to one family that lie near each other.
type familyWrites struct {
	segment.Range
	list    []unchosen // by slot
	samples int
	backlog bool
}

// joinWrites sorts its argument.
func joinWrites(list []unchosen) familyWrites {
	slices.SortStableFunc(list, func(a, b unchosen) int { return cmp.Compare(a.choice.slot, b.choice.slot) })
	w := familyWrites{Range: segment.NoTimes(), list: list}
	for _, u := range list {
		w.Range = w.Hull(u.Range)
		w.samples += u.samples
		w.backlog = w.backlog || u.backlog
	}
	return w
}

// to returns the writes to one series. c may be nil.
func (w familyWrites) to(c *Choice) []unchosen {
	if c == nil {
		return nil
	}
	from, _ := slices.BinarySearchFunc(w.list, c.slot, func(u unchosen, slot uint32) int { return cmp.Compare(u.choice.slot, slot) })
	to := from
	for to < len(w.list) && w.list[to].choice == c {
		to++
	}
	return w.list[from:to]
}

func (ch *Chooser) noteUnchosen(u unchosen) {
	u.choice.unsettleNear(u.MaxT)
	if n := len(ch.unchosen); n > 0 {
		last := &ch.unchosen[n-1]
		if last.choice == u.choice && last.replica == u.replica && last.Widened(dedup.Reach).Overlaps(u.MinT, u.MaxT) {
			last.Range = last.Hull(u.Range)
			last.samples += u.samples
			last.backlog = last.backlog || u.backlog
			return
		}
	}
	ch.unchosen = append(ch.unchosen, u)
}

// joinHistogram is for a series that has just got its first replica. If it is a bucket, its samples so far now bear on
// the other buckets, wherever those have replicas.
func (ch *Chooser) joinHistogram(c *Choice) {
	s := ch.shard.At(c.slot)
	if c.histogram == nil || s.Newest == segment.NoSamples {
		return
	}
	f := ch.newFamily(true)
	defer f.release()
	own := segment.Range{MinT: s.Oldest, MaxT: s.Newest}
	ch.shard.Fail(f.addLive(c, own.Widened(dedup.Reach).MinT))
	named := segment.NoTimes()
	for _, m := range f.members {
		if m.key != s.Key {
			named = named.Hull(ch.NamedSpan(m.key, m.choice))
		}
	}
	if near := named.Widened(dedup.Reach); near.Overlaps(own.MinT, own.MaxT) {
		shared := segment.Range{MinT: max(own.MinT, near.MinT), MaxT: min(own.MaxT, near.MaxT)}
		ch.noteUnchosen(unchosen{Range: shared, choice: c, replica: turn.Unnamed})
	}
}

// NamedSpan returns the times of the samples that replicas have sent of a series. c is nil unless the series is in memory.
// The caller holds the lock for writing, and a failure stops the shard.
func (ch *Chooser) NamedSpan(key segment.Key, c *Choice) segment.Range {
	span := segment.NoTimes()
	replicas, err := appendFiledReplicas(c.appendReplicas(nil), ch.shard.Files(), key, segment.Range{MinT: math.MinInt64, MaxT: ch.shard.RetiredUntil()})
	ch.shard.Fail(err)
	for _, r := range ch.names.keepNamed(replicas) {
		span = span.Hull(ch.shard.Span(StreamKey(key, r)))
	}
	return span
}

// EndEntry follows the writes of an entry. It chooses again around the unchosen samples, and tells readers what that has changed.
func (ch *Chooser) EndEntry() {
	defer ch.returnBorrowed()
	list := ch.unchosen
	if len(list) == 0 && len(ch.kinWrites) == 0 {
		return
	}
	ch.unchosen = nil
	ch.revision++
	reviews := ch.relistKin()
	slices.SortFunc(list, func(a, b unchosen) int {
		return cmp.Or(cmp.Compare(a.familySlot(), b.familySlot()), cmp.Compare(a.MinT, b.MinT))
	})
	for len(list) > 0 && ch.shard.Err() == nil {
		written := list[0].Range
		n := 1
		for n < len(list) && list[n].familySlot() == list[0].familySlot() && list[n].MinT <= written.Widened(dedup.Reach).MaxT {
			written = written.Hull(list[n].Range)
			n++
		}
		ch.shard.Fail(ch.rechooseFamily(joinWrites(list[:n])))
		list = list[n:]
	}
	for i := 0; i < len(reviews) && ch.shard.Err() == nil; i++ {
		ch.shard.Fail(ch.reviewKin(reviews[i]))
	}
	ch.kinWork = 0
}

// rechooseFamily chooses again around some writes, or leaves that to reads.
func (ch *Chooser) rechooseFamily(written familyWrites) error {
	c := written.list[0].choice
	due := written
	postponed := c.first().postpones(&due)
	due.reachLead(ch.names)
	f := ch.newFamily(true)
	defer f.release()
	if postponed {
		if err := f.addLive(c, due.Range.Widened(2*dedup.Reach).MinT); err != nil {
			return err
		}
		ch.forgetChoice(f, written)
		return ch.shard.Err()
	}
	affected, err := f.chooseAround(c, due.Range)
	if isLeftToReads(err) {
		ch.forgetChoice(f, written)
		return ch.shard.Err()
	}
	if err != nil {
		return err
	}
	ch.work += f.work
	c.first().charge(due, f.work)
	for i := range f.members {
		if m := &f.members[i]; m.live() && f.ends[i] > m.life.MaxT { // a delayed marker
			m.life.MaxT = f.ends[i]
			ch.shard.SetNewest(m.choice.slot, f.ends[i])
		}
	}
	ch.reviseTurns(f, c, written, affected)
	return nil
}

// chooseAround makes f the family of a live series, and chooses wherever samples in a range can have a bearing. It returns those times.
func (f *family) chooseAround(c *Choice, in segment.Range) (affected segment.Range, _ error) {
	around := in.Widened(2 * dedup.Reach)
	if err := f.addLive(c, around.MinT); err != nil {
		return affected, err
	}
	if err := f.findReplicas(around); err != nil {
		return affected, err
	}
	if f.isTooLarge() {
		return affected, errTooMuchWork
	}
	affected, err := f.loadAround(in, int64(c.gap))
	if err != nil {
		return affected, err
	}
	return affected, f.choose(c.zeroFails, affected)
}

// reviseTurns takes in what f has chosen for the family of c, and tells readers what has changed.
func (ch *Chooser) reviseTurns(f *family, c *Choice, written familyWrites, affected segment.Range) {
	for i := range f.members {
		m := &f.members[i]
		end := f.lastShown(i, affected)
		if m.life.MaxT < affected.MinT && (!m.live() || m.choice.newest < affected.MinT) {
			continue
		}
		turns := m.revise(affected, f.turnsOf(i), *ch.floor)
		if !slices.Equal(turns, m.turns) {
			ch.noteNewTurns(m)
		}
		changed := f.changes(i, turns, affected, written.to(m.choice))
		if m.live() {
			ch.setTurns(m.choice, turns)
			ch.tellChanges(m.choice, changed, end)
		} else if changed.MinT <= changed.MaxT {
			ch.tellRetired(m, c.slot, changed)
		}
	}
	f.settle(affected)
}

// loadAround loads what the choice depends on, wherever samples in a range can affect it. It returns those times.
// Mostly that takes only a few dozen samples of each stream, so it begins with so many times a recent gap.
func (f *family) loadAround(written segment.Range, gap int64) (affected segment.Range, _ error) {
	const usualGaps, leastLookback = 4 * dedup.Settled, 120_000
	affected = written.Widened(dedup.Reach)
	widest := affected.Widened(dedup.Reach)
	for lookback := max(usualGaps*gap, leastLookback); ; lookback *= 2 {
		from := max(written.Widened(lookback).MinT, widest.MinT)
		if err := f.loadFrom(from, widest); err != nil {
			return affected, err
		}
		var needed int64
		affected.MinT, needed = dedup.Affected(f.streams, written.MinT)
		if needed >= from || from == widest.MinT {
			return affected, nil
		}
	}
}

// revise returns the member's turns with new ones for a range. Where no sample lies beyond the range, the new ones go on for ever.
func (m *member) revise(in segment.Range, chosen turn.List, floor int64) turn.List {
	if in.MinT <= max(m.life.MinT, floor) {
		in.MinT = math.MinInt64
	}
	if in.MaxT >= m.life.MaxT {
		in.MaxT = math.MaxInt64
	}
	return m.turns.Replace(in.MinT, in.MaxT, chosen)
}

// changes returns the span of the samples that member i has begun or ceased to show, given its new turns and the writes to it.
func (f *family) changes(i int, turns turn.List, affected segment.Range, writes []unchosen) segment.Range {
	m := &f.members[i]
	changed := segment.NoTimes()
	old := f.ch.Unexpired(m.turns, affected.MinT)
	for now := range turns.Within(affected.MinT, affected.MaxT) {
		for before := range old.Within(now.MinT, now.MaxT) {
			if before.Replica != now.Replica {
				changed = changed.Hull(f.timesIn(i, before))
				changed = changed.Hull(f.timesIn(i, turn.Piece{MinT: before.MinT, MaxT: before.MaxT, Replica: now.Replica}))
			}
		}
	}
	for _, w := range writes {
		for now := range turns.Within(w.MinT, w.MaxT) {
			if now.Replica == w.replica {
				changed = changed.Hull(f.timesIn(i, now))
			}
		}
	}
	return changed
}

// shownEnd describes the end of what a series shows within a range.
type shownEnd struct {
	within         segment.Range
	last, previous int64 // the times of the last two samples, or segment.NoSamples
}

func (f *family) lastShown(i int, within segment.Range) shownEnd {
	end := shownEnd{within, segment.NoSamples, segment.NoSamples}
	for _, run := range f.runs[i] {
		times := segment.TimesWithin(f.streams[i][run.Stream].T[run.From:run.To], within.MinT-run.Delay, within.MaxT-run.Delay)
		for _, t := range times[max(len(times)-2, 0):] {
			end.previous = end.last
			end.last = t + run.Delay
		}
	}
	return end
}

// tellChanges tells readers that a live series has changed within a range, which may be empty. Up to its newest time that
// is a rewrite, and beyond it an append.
func (ch *Chooser) tellChanges(c *Choice, changed segment.Range, end shownEnd) {
	s := ch.shard.At(c.slot)
	if changed.MinT <= changed.MaxT {
		ch.shard.TellChange(c.slot, changed, changed.MinT <= c.newest)
	}
	// A reader that has heard of the series' birth expects no append before its oldest sample, even if that is hidden.
	if newest := max(end.last, min(s.Oldest, s.Newest)); newest > c.newest {
		c.gap = segment.GapBetween(max(c.newest, end.previous), newest)
		first := min(max(changed.MinT, c.newest+1), newest)
		c.newest = newest
		ch.shard.TellAppend(c.slot, first)
	}
	if end.within.Overlaps(c.newest, c.newest) {
		c.withdrawn = end.last != c.newest
	}
}

// tellRetired tells readers that a retired series has changed, because of a write to the live one in the slot sibling.
func (ch *Chooser) tellRetired(m *member, sibling uint32, changed segment.Range) {
	ch.outdate(m.key.Metric(), changed)
	ch.shard.TellRetired(m.key, sibling, changed)
}

// settle marks the members that dedup.Lead covers. The choice is known within a range.
func (f *family) settle(known segment.Range) {
	if slices.ContainsFunc(f.members, func(m member) bool { return m.life.MaxT > known.MaxT }) {
		return
	}
	lead, ok := f.chooser.Lead()
	if !ok {
		return
	}
	for i := range f.members {
		m := &f.members[i]
		times := segment.TimesWithin(f.streams[i][lead.Rank].T, lead.Since, math.MaxInt64)
		if !m.live() || len(times) == 0 || m.choice.lead == NoSlot || m.choice.withdrawn {
			continue
		}
		m.choice.gap = int32(times[len(times)-1] - times[len(times)-2])
		m.choice.hiddenFrom = lead.HiddenFrom
		f.ch.setPace(m.choice, lead.Pace)
		m.choice.settled = true
	}
}
