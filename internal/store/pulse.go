package store

import "slices"

// Pulse is the newest end of a series.
type Pulse struct {
	Newest int64 // as Shard.Newest gives it
	// Gap is how far the sample at Newest moved the series' newest time, or 0 if that is not known.
	// A sample between the two is a rewrite.
	Gap int32
	// HasValue says that the sample at Newest is the float Value. It is false if that is not known.
	HasValue bool
	Value    float64
}

// Pulses appends the pulse of each series.
func (sh *Shard) Pulses(dst []Pulse, ss []ID) []Pulse {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	var capacity [viewLen]*series
	for some := range slices.Chunk(ss, viewLen) {
		for _, s := range sh.live.byHandles(capacity[:], some) {
			p := Pulse{Newest: Retired}
			if s != nil {
				t, v, ok := s.buffer.Last()
				p = Pulse{s.newest, s.gap, ok && t == s.newest && t >= sh.floor && sh.err == nil, v}
			}
			dst = append(dst, p)
		}
	}
	return dst
}

// gapBetween returns Pulse.Gap for a series whose newest time moves from one time to a later one.
func gapBetween(from, to int64) int32 {
	if gap := uint64(to - from); gap < 1<<31 {
		return int32(gap)
	}
	return 0
}
