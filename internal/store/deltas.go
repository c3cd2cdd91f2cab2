package store

import "harborline.example/tidemark/internal/lane"

// HoldsDeltas reports whether the series has OTLP delta temporality (see delta.Is). It works even if the handle lacks the labels.
func (s *Series) HoldsDeltas() bool { return s.holdsDeltas }

// DeltaLanes appends, for each strip, its live lanes that hold deltas. It appends nothing if no series of the strips' metric
// can. The metric "" stands for any.
func (sh *Shard) DeltaLanes(dst []lane.Mask, metric string, strips []Strip) []lane.Mask {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if !sh.live.hasDeltas {
		return dst
	}
	if i, isLive := sh.live.byName[metric]; isLive && !sh.live.metrics[i].hasDeltas {
		return dst
	}
	for _, strip := range strips {
		var deltas lane.Mask
		for l := range (strip.Mask & sh.arena.Live(strip.ID)).All {
			if sh.live.at(sh.arena.Slot(strip.ID.Number, l)).is(holdsDeltas) {
				deltas |= lane.Only(l)
			}
		}
		dst = append(dst, deltas)
	}
	return dst
}
