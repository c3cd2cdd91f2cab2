package labelpool

// borrowed estimates the bytes of the pairs that a Pool uses and another has brought. It keeps a sample of its pairs, in which each is
// the likelier the longer it is. The error is about the square root of the result times sampleBytes: 4% of 10 MB.
type borrowed struct {
	bytes   int
	sampled map[int]struct{} // by offset
}

const (
	sampleBits  = 14
	sampleBytes = 1 << sampleBits // that one pair of the sample stands for
)

// note takes a pair that a set has, and what it takes of the Dictionary.
func (b *borrowed) note(at, size int, isBrought bool) {
	hash := uint64(at+1) * 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>32) * 0xbf58476d1ce4e5b9
	if int(hash>>(64-sampleBits)) >= size {
		return
	}
	if _, known := b.sampled[at]; known {
		return
	}
	if b.sampled == nil {
		b.sampled = map[int]struct{}{}
	}
	b.sampled[at] = struct{}{}
	if !isBrought {
		b.bytes += max(size, sampleBytes)
	}
}

func (b *borrowed) memory() int {
	const entryBytes = 26
	return entryBytes * len(b.sampled)
}

// AllPairBytes returns about what PairBytes would be in a Dictionary of the pool's own.
func (p *Pool) AllPairBytes() int { return p.brought + p.borrowed.bytes }

// inherit counts unowned bytes as brought, up to those that the pool has borrowed.
func (p *Pool) inherit() {
	unowned := p.dictionary.unowned.Load()
	bytes := min(unowned, int64(p.borrowed.bytes))
	if bytes > 0 && p.dictionary.unowned.CompareAndSwap(unowned, unowned-bytes) {
		p.brought += int(bytes)
		p.borrowed.bytes -= int(bytes)
	}
}
