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
	r.holes = append(r.holes, l.places[slot]-1)
	r.slots = append(r.slots, slot)
	if len(r.metrics) == 0 || r.metrics[len(r.metrics)-1] != s.metric {
		r.metrics = append(r.metrics, s.metric)
	}
	r.earliest = r.earliest || s.oldest <= l.earliest
	l.count(slot, -1)
	l.discharge(l.identityAt(slot).cohort)
	l.at(slot).gen = 0
	l.places[slot] = 0
	l.taken = min(l.taken, int(slot))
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
	if 6*l.freeCohorts > len(l.cohorts) {
		l.packCohorts()
	}

	for len(l.places) > 0 && l.places[len(l.places)-1] == 0 {
		l.places = l.places[:len(l.places)-1]
	}
	l.taken = min(l.taken, len(l.places))
	if 4*len(l.series) < 3*cap(l.series) { // In a rollout new series are about to take the rest. A sweep trims what they leave.
		l.trim()
	}
	if 100*len(l.series) < emptyPercent*len(l.byKey.cells) {
		l.rehash(tidyPercent)
	}
	if r.earliest {
		l.findEarliest()
	}
}

// fillHoles moves the last series to the indexes of those that are gone. Both go in order, so neighbours mostly stay so.
func (l *liveSet) fillHoles(holes []uint32, arena *head.Arena) {
	slices.Sort(holes)
	n := len(l.series) - len(holes)
	from := n
	for _, to := range holes {
		if int(to) >= n {
			break
		}
		for l.series[from].gen == 0 {
			from++
		}
		l.series[to] = l.series[from]
		l.identities[to] = l.identities[from]
		l.tallies[to] = l.tallies[from]
		l.places[slotOf(&l.series[to], arena)] = to + 1
		from++
	}
	l.series = l.series[:n]
	l.identities = l.identities[:n]
	l.tallies = l.tallies[:n]
}

// slotOf takes a live series.
func slotOf(s *series, arena *head.Arena) uint32 {
	p := s.buffer.Place()
	return arena.Slot(p.Strip, int(p.Lane))
}

// findEarliest follows whatever may have raised the oldest time of some series.
func (l *liveSet) findEarliest() {
	l.earliest = math.MaxInt64
	for i := range l.series {
		if l.series[i].marks&lacksOldest == 0 {
			l.earliest = min(l.earliest, l.cohorts[l.identities[i].cohort].oldest)
		}
	}
}

// dropEmptyMetrics numbers the others afresh.
func (l *liveSet) dropEmptyMetrics() {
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
	for i := range l.cohorts {
		if c := &l.cohorts[i]; c.members() > 0 {
			c.metric = renumbered[c.metric]
		}
	}
	for i := range l.series {
		s := &l.series[i]
		if s.nearMetric == farMetric {
			s.nearMetric = uint16(min(l.cohorts[l.identities[i].cohort].metric, farMetric))
		} else {
			s.nearMetric = uint16(renumbered[s.nearMetric])
		}
	}
}

// packCohorts drops the free cohorts.
func (l *liveSet) packCohorts() {
	renumbered := make([]uint32, len(l.cohorts))
	kept := l.cohorts[:0]
	for i, c := range l.cohorts {
		if c.members() > 0 {
			renumbered[i] = uint32(len(kept))
			kept = append(kept, c)
		}
	}
	l.cohorts = kept
	l.freeCohort = 0
	l.freeCohorts = 0
	for i := range l.identities {
		l.identities[i].cohort = renumbered[l.identities[i].cohort]
	}
}

// trim gives up spare room, but for what churn takes between sweeps. It leaves what appendTight does, or the two would copy in turns.
func (l *liveSet) trim() {
	l.places = trimmed(l.places)
	l.series = trimmed(l.series)
	l.identities = trimmed(l.identities)
	l.tallies = trimmed(l.tallies)
	l.cohorts = trimmed(l.cohorts)
}

func trimmed[T any](list []T) []T {
	n := len(list)
	if cap(list) <= n+n/6+4 {
		return list
	}
	return append(make([]T, 0, n+n/16), list...)
}
