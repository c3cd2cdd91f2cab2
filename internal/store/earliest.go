package store

import "math"

// Earliest returns a time that no sample is before, or math.MaxInt64 if there is none.
func (sh *Shard) Earliest() int64 {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.earliestLocked()
}

func (sh *Shard) earliestLocked() int64 {
	earliest := int64(math.MaxInt64)
	for _, f := range sh.files {
		earliest = min(earliest, f.MinT)
	}
	if int(sh.live.series.Len()) > 0 {
		earliest = min(earliest, sh.live.earliest)
	}
	if len(sh.limbo) > 0 {
		earliest = min(earliest, sh.limboEarliest)
	}
	return earliest
}

// noteExpiryLocked is called before the floor moves.
func (sh *Shard) noteExpiryLocked(floor int64) {
	if floor > sh.floor && !sh.store.HasExpired() && sh.earliestLocked() < floor {
		sh.store.expired.Store(true)
	}
}

// HasExpired reports whether a shard's floor has passed a sample since the store was opened.
func (s *Store) HasExpired() bool { return s.expired.Load() }
