package store

import (
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/lane"
)

// newestEnds is Table.Ends for a window that needs only its last sample. Just after a checkpoint the tables are empty, but each
// live series still remembers its newest value, so no file need be read. The lanes must be live. The caller holds mu.
func (sh *Shard) newestEnds(e *Ends, w *Window, strip uint32, lanes lane.Mask) (tried lane.Mask) {
	newest := sh.live.at(sh.arena.Slot(strip, lanes.First())).newest
	e.Lanes = 0
	if newest > w.Until {
		return lanes
	}
	e.Count = 0
	if newest > w.After {
		e.Count = 1
	}
	e.FirstT = newest
	e.LastT = newest
	for l := range lanes.All {
		t, v, known := sh.live.at(sh.arena.Slot(strip, l)).last()
		if t != newest {
			continue
		}
		tried |= lane.Only(l)
		isLast := known && (w.KeepsStale || !value.IsStaleNaN(v))
		if isLast || e.Count == 0 {
			e.Lanes |= lane.Only(l)
			e.Last[l] = v
		}
	}
	return tried
}
