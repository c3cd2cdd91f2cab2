package labelpool

// Sum is a hash of a pair, or the sum of those of a set's pairs, half by half.
type Sum [2]uint64

// A Summer adds up the hashes of the pairs of one Text's sets. It neither builds a set nor hashes a recent pair again.
type Summer struct {
	text    *Text
	hash    func(name, value string) Sum
	offsets []int
	recent  [1 << recentBits]struct {
		at  int // 1 more than the pair's offset
		sum Sum
	}
}

const recentBits = 11

// Summer returns one for a hash, which must not keep its strings.
func (t *Text) Summer(hash func(name, value string) Sum) *Summer { return &Summer{text: t, hash: hash} }

// Sum returns that of a set.
func (s *Summer) Sum(r Ref) Sum {
	s.offsets = s.text.appendOffsets(s.offsets[:0], r)
	var low, high uint64
	for _, at := range s.offsets {
		known := &s.recent[uint32(at)*0x9e3779b1>>(32-recentBits)]
		if known.at != at+1 {
			name, value, _ := split(s.text.pairs.from(at))
			known.at, known.sum = at+1, s.hash(borrow(name), borrow(value))
		}
		low += known.sum[0]
		high += known.sum[1]
	}
	return Sum{low, high}
}
