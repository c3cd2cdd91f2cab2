package store

import (
	"math"
	"slices"

	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/index"
)

// This file takes series out of a liveSet. Every write to the cluster waits for the slowest shard, and a sweep retires about one
// series in sixty. So the work follows the series that go, and a pass over all of them waits until it would free much.

// removal is what a liveSet has lost since the last tidy.
type removal struct {
	holes    []uint32 // indexes in series
	slots    []uint32 // that those had
	metrics  []uint32 // that have lost series, with repeats
	earliest bool     // one of them had liveSet.earliest
}

// remove frees a slot. Nothing may be added until tidy.
func (l *liveSet) remove(slot uint32) life {
	s, r := l.lifeAt(slot), &l.removal
	r.holes = append(r.holes, *l.places.At(slot)-1)
	r.slots = append(r.slots, slot)
	if len(r.metrics) == 0 || r.metrics[len(r.metrics)-1] != s.metric {
		r.metrics = append(r.metrics, s.metric)
	}
	r.earliest = r.earliest || s.oldest <= l.earliest
	l.count(slot, -1)
	l.discharge(l.identityAt(slot).cohort)
	l.at(slot).gen = 0
	*l.places.At(slot) = 0
	l.taken = min(l.taken, slot)
	return s
}

// tidy follows the removal of some series. arena knows the slots of the rest.
func (l *liveSet) tidy(arena *head.Arena) {
	r := l.removal
	l.removal = removal{}
	if len(r.slots) == 0 {
		return
	}
	l.fillHoles(r.holes, arena)

	gone := index.GoneSlots(r.slots)
	l.writes.Unlist(gone.Has)
	hasEmptyMetric := false
	slices.Sort(r.metrics)
	for _, i := range slices.Compact(r.metrics) {
		l.metrics[i].Remove(gone)
		hasEmptyMetric = hasEmptyMetric || len(l.metrics[i].Slots) == 0
	}
	if hasEmptyMetric {
		l.dropEmptyMetrics()
	}
	if 6*l.freeCohorts > int(l.cohorts.Len()) {
		l.packCohorts()
	}

	slots := l.slots()
	for slots > 0 && !l.has(slots-1) {
		slots--
	}
	l.places.Truncate(slots)
	l.taken = min(l.taken, slots)
	if 4*l.series.Len() < 3*l.series.Cap() { // In a rollout new series are about to take the rest. A sweep trims what they leave.
		l.trim()
	}
	l.shrinkKeys(len(r.slots))
	if r.earliest {
		l.findEarliestFrom(l.earliest)
	}
}

// fillHoles moves the last series to the indexes of those that are gone. Both go in order, so neighbours mostly stay so.
func (l *liveSet) fillHoles(holes []uint32, arena *head.Arena) {
	slices.Sort(holes)
	n := l.series.Len() - uint32(len(holes))
	from := n
	for _, to := range holes {
		if to >= n {
			break
		}
		for l.series.At(from).gen == 0 {
			from++
		}
		*l.series.At(to) = *l.series.At(from)
		*l.identities.At(to) = *l.identities.At(from)
		*l.tallies.At(to) = *l.tallies.At(from)
		*l.places.At(slotOf(l.series.At(to), arena)) = to + 1
		from++
	}
	l.series.Truncate(n)
	l.identities.Truncate(n)
	l.tallies.Truncate(n)
}

// slotOf takes a live series.
func slotOf(s *series, arena *head.Arena) uint32 {
	p := s.buffer.Place()
	return arena.Slot(p.Strip, int(p.Lane))
}

// findEarliest follows whatever may have raised the oldest time of some series.
func (l *liveSet) findEarliest() { l.findEarliestFrom(math.MinInt64) }

// findEarliestFrom knows that no series is older than some time.
func (l *liveSet) findEarliestFrom(least int64) {
	l.earliest = math.MaxInt64
	for i, s := range l.series.All() {
		if s.marks&lacksOldest == 0 {
			l.earliest = min(l.earliest, l.cohorts.At(l.identities.At(i).cohort).oldest)
		}
		if l.earliest <= least {
			return
		}
	}
}

// dropEmptyMetrics numbers the others afresh.
func (l *liveSet) dropEmptyMetrics() {
	l.keepAllSlots()
	old := l.metrics
	l.metrics = nil
	l.byTenant = nil
	l.byName = map[string]uint32{}
	renumbered := make([]uint32, len(old))
	for i, m := range old {
		if len(m.Slots) == 0 {
			continue
		}
		renumbered[i] = uint32(len(l.metrics))
		l.byName[m.name] = renumbered[i]
		l.metrics = append(l.metrics, m)
		l.linkToTenant(m)
	}
	l.writes.Keep(func(i int) bool { return len(old[i].Slots) > 0 })
	for _, c := range l.cohorts.All() {
		if c.members() > 0 {
			c.metric = renumbered[c.metric]
		}
	}
	for i, s := range l.series.All() {
		if s.nearMetric == farMetric {
			s.nearMetric = uint16(min(l.cohorts.At(l.identities.At(i).cohort).metric, farMetric))
		} else {
			s.nearMetric = uint16(renumbered[s.nearMetric])
		}
	}
}

// packCohorts drops the free cohorts.
func (l *liveSet) packCohorts() {
	renumbered, kept := make([]uint32, l.cohorts.Len()), uint32(0)
	for i, c := range l.cohorts.All() {
		if c.members() > 0 {
			renumbered[i] = kept
			*l.cohorts.At(kept) = *c
			kept++
		}
	}
	l.cohorts.Truncate(kept)
	l.freeCohort = 0
	l.freeCohorts = 0
	for _, id := range l.identities.All() {
		id.cohort = renumbered[id.cohort]
	}
}

// trim gives up spare room, but for what churn takes between sweeps.
func (l *liveSet) trim() {
	l.places.Trim()
	l.series.Trim()
	l.identities.Trim()
	l.tallies.Trim()
	l.cohorts.Trim()
}
