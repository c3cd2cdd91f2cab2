package store

import "slices"

// Pulse describes the newest sample of a live series, as far as the shard knows it without reading samples.
type Pulse struct {
	Newest int64 // as Shard.Newest gives it
	// Gap is the milliseconds from the series' previous newest time to Newest, or 0 if that is not known. A sample that comes
	// between the two times is reported as a rewrite.
	Gap int32
	// HasValue says that the sample at Newest is the float Value. It is false if that is not known.
	HasValue bool
	// Withdrawn says that there may be no sample at Newest, since another replica's has taken its place.
	Withdrawn bool
	Value     float64
}

// Pulses appends the pulse of each series.
func (sh *Shard) Pulses(dst []Pulse, ss []ID) []Pulse {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	var capacity [viewLen]*series
	for some := range slices.Chunk(ss, viewLen) {
		found := sh.live.byHandles(capacity[:], some)
		sh.warmLeads(len(some), func(i int) uint32 { return some[i].ref.Slot() })
		for i, s := range found {
			p := Pulse{Newest: Retired}
			if s != nil && s.is(replicated) {
				c := sh.replicas.choices[some[i].ref.Slot()]
				p = Pulse{Newest: c.newest, Gap: c.gap, Withdrawn: c.withdrawn}
				s = nil
				if c.lead != noSlot && c.leadFrom <= c.newest {
					s = sh.live.at(c.lead)
				}
			} else if s != nil {
				p = Pulse{Newest: s.newest, Gap: s.gap}
			}
			if s != nil {
				t, v, ok := s.last()
				p.HasValue = ok && t == p.Newest && t >= sh.floor && sh.err == nil
				p.Value = v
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
