package store

// Verify is one scrub of the shard, at full speed.
func (sh *Shard) Verify() error { return sh.verify(unpaced) }

// EachSlot visits every live series and stream.
func (sh *Shard) EachSlot(visit func(Vitals)) {
	sh.reading(func() {
		for slot := range sh.live.all {
			visit(sh.vitals(slot))
		}
	})
}
