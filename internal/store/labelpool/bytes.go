package labelpool

// Bytes returns the memory that the pool holds.
func (p *Pool) Bytes() int64 {
	const slotBytes = 4
	return int64(cap(p.Pairs) + cap(p.Sets) + slotBytes*(len(p.pairs.slots)+len(p.variants.slots)))
}
