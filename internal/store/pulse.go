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
				c := sh.replicas.Of(some[i].ref.Slot())
				p = Pulse{Newest: c.Newest(), Gap: c.Gap(), Withdrawn: c.Withdrawn()}
				s = nil
				if lead := c.Lead(p.Newest); lead != noSlot {
					s = sh.live.at(lead)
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
