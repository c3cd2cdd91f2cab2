package store

// Verify is one scrub of the shard, at full speed.
func (sh *Shard) Verify() error { return sh.verify(unpaced) }
