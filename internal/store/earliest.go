package store

import "math"

// Earliest returns a time that no sample is before, or math.MaxInt64 if there is none. It visits every series in memory.
func (sh *Shard) Earliest() int64 {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	earliest := int64(math.MaxInt64)
	for _, f := range sh.files {
		earliest = min(earliest, f.MinT)
	}
	for slot := range sh.live.places {
		if s := sh.live.inSlot(uint32(slot)); s != nil {
			earliest = min(earliest, s.oldest)
		}
	}
	for _, retirees := range sh.limbo {
		for _, r := range retirees {
			earliest = min(earliest, r.oldest)
		}
	}
	return earliest
}
