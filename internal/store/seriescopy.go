package store

import (
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/store/paged"
)

// A checkpoint needs all live series as they were in one instant, and copying seven million would keep writes out for a tenth of a
// second. So it copies a few thousand at a time, with entries applied in between. Before an entry changes a slot that is still to be
// copied, it sets that slot's page aside. An entry that may change slots which it does not name sets all of them aside.

const (
	pageSlots   = 16
	slotsAtOnce = 256 * pageSlots
)

// copiedSeries is what a checkpoint needs of a slot. Its generation is 0 if the slot is free.
type copiedSeries struct {
	life
	weight uint8
}

// seriesCopy is guarded by Shard.mu. Its one reader changes it under the read lock.
type seriesCopy struct {
	from      *liveSet                            // the shard's own, until all slots are set aside
	next, end uint32                              // the slots that are still to be copied
	kept      map[uint32]*[pageSlots]copiedSeries // by page
}

func newSeriesCopy(l *liveSet) *seriesCopy {
	return &seriesCopy{from: l, end: l.slots(), kept: map[uint32]*[pageSlots]copiedSeries{}}
}

// take copies the next slots into capacity, which has slotsAtOnce. It returns none at the end.
func (c *seriesCopy) take(capacity []copiedSeries) []copiedSeries {
	n := min(c.end-c.next, slotsAtOnce)
	for at := uint32(0); at < n; at += pageSlots {
		page, dst := (c.next+at)/pageSlots, (*[pageSlots]copiedSeries)(capacity[at:])
		if kept := c.kept[page]; kept != nil {
			*dst = *kept
			delete(c.kept, page)
		} else {
			c.from.copyPage(dst, page)
		}
	}
	c.next += n
	return capacity[:n]
}

func (l *liveSet) copyPage(dst *[pageSlots]copiedSeries, page uint32) {
	for i := range dst {
		s, slot := &dst[i], page*pageSlots+uint32(i)
		if !l.has(slot) {
			s.gen = 0
			continue
		}
		id := l.identityAt(slot)
		c := l.cohorts.At(id.cohort)
		s.series = *l.at(slot)
		s.key = l.keyOf(id)
		s.oldest = c.oldestOf(&s.series)
		s.birth = c.birth + uint64(id.birth)
		s.labels = labelpool.Ref{Base: c.base, Variant: id.variant}
		s.metric = c.metric
		s.weight = l.tallyAt(slot).weight
	}
}

// keepSlot comes before a change to the series in a slot, or before a free slot is filled.
func (l *liveSet) keepSlot(slot uint32) {
	if c := l.copying; c != nil && c.next <= slot && slot < c.end {
		c.keep(slot / pageSlots)
	}
}

func (c *seriesCopy) keep(page uint32) {
	if c.kept[page] == nil {
		c.kept[page] = new([pageSlots]copiedSeries)
		c.from.copyPage(c.kept[page], page)
	}
}

// keepAllSlots comes before a change that may reach any series.
func (l *liveSet) keepAllSlots() { l.keepAllSlotsIn(new(liveSet)) }

// keepAllSlotsIn uses the memory of room, if that is enough.
func (l *liveSet) keepAllSlotsIn(room *liveSet) {
	if l.copying == nil {
		return
	}
	room.places.CopyFrom(&l.places)
	room.series.CopyFrom(&l.series)
	room.identities.CopyFrom(&l.identities)
	room.tallies.CopyFrom(&l.tallies)
	room.cohorts.CopyFrom(&l.cohorts)
	l.copying.from = room
	l.copying = nil
}

// touchedRoom returns memory for keepAllSlotsIn that has been written once, since getting new memory takes longer than filling it.
func touchedRoom(slots, series, cohorts uint32) *liveSet {
	var room liveSet
	touch(&room.places, slots)
	touch(&room.series, series)
	touch(&room.identities, series)
	touch(&room.tallies, series)
	touch(&room.cohorts, cohorts)
	return &room
}

func touch[T any](list *paged.List[T], n uint32) {
	var zero T
	list.Expect(n + n/64)
	list.Extend(n + n/64)
	for _, x := range list.All() {
		*x = zero
	}
}

// writesReachFar reports whether a sample may change other series than its own, as that of a replica's stream does.
func (st *state) writesReachFar() bool {
	return !st.replicas.IsEmpty() || !st.legacy.IsEmpty() || !st.writers.IsEmpty()
}

// keepSlotsOf comes before an entry is applied. Those of the series that it defines, ages or retires are kept as they are found.
func (sh *Shard) keepSlotsOf(b *batch.Batch) {
	l := &sh.live
	if l.copying == nil {
		return
	}
	if b.Step != nil || len(b.Runs) > 0 || sh.writesReachFar() {
		l.keepAllSlots()
		return
	}
	for i := range b.Floats {
		l.keepSlot(b.Floats[i].Ref.Slot())
	}
	for i := range b.Histograms {
		l.keepSlot(b.Histograms[i].Ref.Slot())
	}
}
