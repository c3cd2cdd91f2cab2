package store

// DisownHistory makes the shard stop recognizing its earlier log positions. Call it once a shard that was restored from another
// cluster has applied an entry of a new epoch. Those positions may mean something else to this cluster's caches and copies.
func (sh *Shard) DisownHistory() {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.history.Disown()
}

// IsEmpty reports whether the shard holds nothing that a client has written.
func (sh *Shard) IsEmpty() bool {
	usage := sh.Usage()
	registers, err := sh.Registers(0)
	hasSamples := usage.Series+usage.Files+usage.Unflushed+sh.ExemplarBytes() > 0
	hasOther := len(registers.Registers)+len(sh.Metadata("")) > 0 || !sh.Moves().IsZero()
	return err == nil && !hasSamples && !hasOther
}
