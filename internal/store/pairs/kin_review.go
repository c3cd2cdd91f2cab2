package pairs

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/turn"
)

// kinWrite is a range in which the entry being applied has written a series that may be in a handover nearby.
type kinWrite struct {
	segment.Range
	choice *Choice
	late   bool // Some sample was no append, and so may have undone an event.
}

// kinReview says where an entry may have moved the stale markers of a kin.
type kinReview struct {
	writes []kinWrite    // each with the range of the events that it has changed
	news   segment.Range // of the events that tell the other series something new; it may be empty
	late   bool
}

// noteKinSamples follows each sample of a series with kin, or a run of like ones. own is their stream, unless they are known to be no
// dedup.Event. The other arguments are those of Note.
func (ch *Chooser) noteKinSamples(c *Choice, own *stream, in segment.Range, v float64, appended bool, gap int32) {
	w, l := kinWrite{Range: in, choice: c}, c.kin.list
	outline, mayBeEvent := ch.noteOwnEvents(&w, own, value.IsStaleNaN(v), appended, gap)
	near := w.Widened(dedup.KinReach)
	if w.MinT > c.kin.reachedUntil && !ch.mayBeginAtFloor(near.MinT) {
		ch.dropEventsBefore(c, near.MinT)
		return
	}
	near.MinT = max(near.MinT, ch.shard.At(c.slot).Oldest)
	changesNone := !w.late && ch.listsEvents(c, near) && !slices.ContainsFunc(eventsWithin(c.kin.events.all(), near), w.mayChange)
	switch {
	case changesNone && !mayBeEvent:
		ch.dropEventsBefore(c, near.MinT)
	case changesNone && l.log != nil && !ch.mayBeInHandover(l, outline): // Or the kin's next handover would have to load all its series.
		ch.listOutline(c, outline)
	case !ch.mayHandOver(l, near.Widened(dedup.LongestSkew).MinT):
		ch.forgetEvents(c)
	default:
		ch.kinWrites = appendKinWrite(ch.kinWrites, w)
	}
}

// noteOwnEvents tells a kin of the events that a write may have made. Unless w is late afterwards, there is at most the one returned.
func (ch *Chooser) noteOwnEvents(w *kinWrite, own *stream, isMarker, appended bool, gap int32) (_ dedup.Event, mayBeEvent bool) {
	if own == nil {
		return dedup.Event{}, false
	}
	goesOn := !own.mayHaveEnded && 0 < gap && gap <= dedup.KinReach
	if appended {
		own.mayHaveEnded = isMarker
	} else { // It decides whether the next sample is an event.
		w.MaxT = min(w.Widened(dedup.KinReach).MaxT, ch.shard.At(own.slot).Newest)
		w.late = true
	}
	if !w.late && !isMarker && goesOn {
		return dedup.Event{}, false
	}
	l := w.choice.kin.list
	l.noteChange(w.choice, w.MaxT)
	if w.late {
		l.doubt(w.Range)
		return dedup.Event{}, true
	}
	e := dedup.Outline(dedup.Scrape{Replica: uint32(own.replica), T: w.MinT}, !isMarker, int64(gap)) // The rest of a run follows values.
	ch.noteEvent(l, e)
	return e, true
}

// mayChange reports whether the write can change what an event tells its kin.
func (w kinWrite) mayChange(e dedup.Event) bool {
	return !e.IsOutline() && w.Widened(e.Reach()).Overlaps(e.T, e.T)
}

// appendKinWrite joins w to the last of the list, if that is of the same series.
func appendKinWrite(list []kinWrite, w kinWrite) []kinWrite {
	if len(list) == 0 || list[len(list)-1].choice != w.choice {
		return append(list, w)
	}
	last := &list[len(list)-1]
	last.Range = last.Hull(w.Range)
	last.late = last.late || w.late
	return list
}

// relistKin precedes an entry's choices. It brings up to date the events of the series that were written.
func (ch *Chooser) relistKin() (reviews []kinReview) {
	list := ch.kinWrites
	ch.kinWrites = nil
	slices.SortFunc(list, func(a, b kinWrite) int {
		return cmp.Or(cmp.Compare(a.choice.kin.list.key, b.choice.kin.list.key), cmp.Compare(a.choice.slot, b.choice.slot))
	})
	joined := list[:0]
	for _, w := range list {
		joined = appendKinWrite(joined, w)
	}
	for _, w := range joined {
		changed, news := ch.relistWritten(w)
		if changed.MinT > changed.MaxT {
			continue
		}
		if n := len(reviews); n == 0 || reviews[n-1].writes[0].choice.kin.list != w.choice.kin.list {
			reviews = append(reviews, kinReview{news: segment.NoTimes()})
		}
		r := &reviews[len(reviews)-1]
		w.Range = changed
		r.writes = append(r.writes, w)
		r.news = r.news.Hull(news)
		r.late = r.late || w.late
	}
	for _, r := range reviews {
		if r.news.MinT <= r.news.MaxT {
			ch.handovers.forget(r.writes[0].choice.kin.list.key, r.news)
		}
	}
	return reviews
}

// relistWritten returns the times of the events that a write may have changed, and of those among them that are news to the kin.
func (ch *Chooser) relistWritten(w kinWrite) (changed, news segment.Range) {
	c := w.choice
	m := ch.liveMember(c)
	near := w.Widened(dedup.KinReach)
	near.MinT = max(near.MinT, m.life.MinT)
	old, wasListed := c.kin.events.all(), ch.listsEvents(c, near)
	holding := slices.DeleteFunc(slices.Clone(old), func(e dedup.Event) bool {
		return e.IsOutline() || w.mayChange(e) || ch.mayBeginAtFloor(e.T)
	})

	search := ch.searchKin(true, c.kin.list.key, ch.labelsOf(m))
	defer search.release()
	events, news, err := search.relist(m, near, holding)
	ch.work += search.work
	if err != nil {
		if !isLeftToReads(err) {
			ch.shard.Fail(err)
		}
		ch.forgetEvents(c)
		return near, near
	}
	changed = segment.NoTimes()
	for _, e := range slices.Concat(old, events) {
		if w.mayChange(e) {
			changed = changed.Hull(segment.Instant(e.T))
		}
	}
	if wasListed {
		return changed, segment.Range{MinT: max(news.MinT, changed.MinT), MaxT: min(news.MaxT, changed.MaxT)}
	}
	if w.late {
		changed = changed.Hull(w.Range)
	}
	return changed, changed
}

// reviewKin follows an entry's choices. It chooses again for the series whose turns no longer show the right stale markers.
func (ch *Chooser) reviewKin(r kinReview) error {
	first := r.writes[0].choice
	search := ch.searchKin(true, first.kin.list.key, ch.shard.Labels(first.slot))
	defer search.release()
	review := func(m member, events segment.Range) error {
		wrong, err := search.wrongTurns(m, events.Widened(dedup.HandoverReach+dedup.LongestDelay), r.late)
		if err != nil || wrong.MinT > wrong.MaxT {
			return err
		}
		return ch.correctTurns(m, first.slot, wrong)
	}
	for _, w := range r.writes {
		if r.news.Hull(w.Range) == r.news {
			continue
		}
		if err := review(ch.liveMember(w.choice), w.Range); err != nil {
			return err
		}
	}
	if r.news.MinT > r.news.MaxT {
		return nil
	}
	kin, err := search.findKin(r.news.Widened(dedup.HandoverReach))
	for i := 0; i < len(kin) && err == nil; i++ {
		m := kin[i]
		if m.live() { // Its turns may have changed with another bucket's.
			m = ch.liveMember(m.choice)
		}
		err = review(m, r.news)
	}
	return err
}

// wrongTurns returns the part of a range in which a series' turns may not show its markers. Unless a late sample may have undone
// a handover, a series that is in none has nothing wrong.
func (k kinSearch) wrongTurns(m member, in segment.Range, late bool) (segment.Range, error) {
	in = segment.Range{MinT: max(in.MinT, m.life.MinT), MaxT: min(in.MaxT, WithDelayedEnd(m.life).MaxT)}
	wrong := segment.NoTimes()
	markers, moves, err := k.markersOf(m, in)
	if isLeftToReads(err) {
		return in, nil
	}
	if !moves && !late {
		return wrong, err
	}
	turns := k.ch.Unexpired(m.turns, in.MinT)
	for _, marker := range markers {
		if !showsAsFated(turns.At(marker.T), marker) {
			wrong = wrong.Hull(segment.Instant(marker.T))
		}
	}
	for p := range turns.Within(in.MinT, min(in.MaxT, m.shownUntil())) {
		isKnown := p.MinT == p.MaxT && slices.ContainsFunc(markers, func(marker dedup.Marker) bool { return marker.T == p.MinT })
		if p.Replica == turn.Unknown || (p.Replica == turn.Ended && !isKnown) {
			wrong = wrong.Hull(segment.Range{MinT: p.MinT, MaxT: p.MaxT})
		}
	}
	return wrong, nil
}

// showsAsFated reports whether the turn at a marker's time is right.
func showsAsFated(has turn.Replica, m dedup.Marker) bool {
	switch {
	case m.Fate == dedup.Hidden:
		return has != turn.Ended && (!m.Stored || has != turn.Replica(m.Replica))
	case m.Stored:
		return has == turn.Replica(m.Replica)
	}
	return has == turn.Ended
}

// correctTurns chooses again for a series in a range, or leaves that to reads. sibling is as in Shard.TellRetired.
func (ch *Chooser) correctTurns(m member, sibling uint32, wrong segment.Range) error {
	if m.live() && m.choice.first().debt == nil && ch.kinWork <= extraWorkPerEntry {
		f := ch.newFamily(true)
		defer f.release()
		m.choice.unsettleNear(wrong.MaxT)
		affected, err := f.chooseAround(m.choice, wrong)
		ch.kinWork += f.work
		if err == nil {
			ch.reviseTurns(f, m.choice, familyWrites{}, affected)
		}
		if !isLeftToReads(err) {
			return err
		}
	}
	if m.live() {
		m.choice.unsettleNear(wrong.MaxT)
	}
	m.life.MaxT = max(m.life.MaxT, wrong.MaxT)
	ch.leaveToReads(&m, sibling, wrong)
	return nil
}

// forgetKin drops the turns that a deletion from a time on may have changed in the live kin of some sources' series.
func (ch *Chooser) forgetKin(sources map[uint64]bool, from int64, zones []segment.Range) {
	from = segment.Instant(from).Widened(dedup.KinReach + dedup.HandoverReach).MinT
	for slot, c := range ch.choices {
		hasKin := c != nil && c.slot == uint32(slot) && c.kin.list != nil
		if !hasKin || !sources[ch.shard.At(c.slot).Key.Source()] {
			continue
		}
		c.kin.list.doubt(segment.Range{MinT: math.MinInt64, MaxT: ch.shard.RetiredUntil()}) // Its retired series may have new events too.
		if c.kin.changedUntil >= from || ch.mayBeginAtFloor(from) {
			ch.forgetTurns(c, zones)
			ch.reachMovedMarkers(ch.shard, c)
		}
	}
}

// mayMoveMarkers reports whether other series can have one of this one's stale markers put off.
func (c *Choice) mayMoveMarkers() bool { return c.kin.list != nil || c.histogram != nil }

// reachMovedMarkers lets the reads of a live series go as far as its turns may show a marker that has been put off. It tells no reader.
func (st *State) reachMovedMarkers(live Live, c *Choice) {
	isSent := func(s stream) bool { return dedup.RoleOf(st.names[s.replica].name) == dedup.Sent }
	newest := live.At(c.slot).Newest
	hasEvents := len(c.streams) == 0 || slices.ContainsFunc(c.streams, isSent)
	if !c.mayMoveMarkers() || newest == segment.NoSamples || !hasEvents {
		return
	}
	lastEvent := newest
	if c.kin.list != nil {
		lastEvent = min(c.kin.changedUntil, newest)
	}
	for p := range c.turns.Within(newest, lastEvent+dedup.LongestDelay) {
		if p.Replica == turn.Ended || p.Replica == turn.Unknown {
			c.newest = max(c.newest, p.MaxT)
		}
	}
}
