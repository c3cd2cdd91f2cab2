package labelpool

import "harborline.example/tidemark/internal/wire"

// Restorer is a Copier from a Stored, which may be damaged.
type Restorer struct {
	copier *Copier
	stored Stored
	whole  []uint64 // a bit for each offset at which a pair is known to be whole

	// These are of the last base.
	base  uint32 // 1 more than its offset
	pairs int
}

// Restore returns the means to add sets of s to p, which keeps none of s' memory.
func (p *Pool) Restore(s Stored) *Restorer {
	text := Text{Sets: s.Sets}
	for at := 0; at < len(s.Pairs); at += chunkBytes {
		text.pairs = append(text.pairs, s.Pairs[at:])
	}
	c := &Copier{from: text, to: p, pool: p}
	return &Restorer{copier: c.expect(len(s.Sets)), stored: s, whole: make([]uint64, len(s.Pairs)/64+1)}
}

// Copy is Copier.Copy. It returns false if the set is not whole.
func (r *Restorer) Copy(ref Ref) (_ Ref, whole bool) {
	if int(ref.Base) >= len(r.stored.Sets) || int(ref.Variant) > len(r.stored.Sets) {
		return Ref{}, false
	}
	if r.base != ref.Base+1 && !r.checkBase(ref.Base) {
		return Ref{}, false
	}
	if ref.Variant != 0 && !r.checkVariant(ref.Variant) {
		return Ref{}, false
	}
	return r.copier.Copy(ref), true
}

func (r *Restorer) checkBase(base uint32) (whole bool) {
	r.base = 0
	in := wire.NewReader(r.stored.Sets[base:])
	r.pairs = in.Count()
	for range r.pairs {
		if !r.hasPairAt(in.Uvarint()) {
			return false
		}
	}
	if in.Err() != nil {
		return false
	}
	r.base = base + 1
	return true
}

// checkVariant takes a variant of the last base.
func (r *Restorer) checkVariant(variant uint32) (whole bool) {
	in := wire.NewReader(r.stored.Sets[variant-1:])
	var next uint64 // the least position that may follow
	for range in.Count() {
		position := in.Uvarint()
		if position < next || position >= uint64(r.pairs) || !r.hasPairAt(in.Uvarint()) {
			return false
		}
		next = position + 1
	}
	return in.Err() == nil
}

// hasPairAt reports whether a whole pair is at an offset.
func (r *Restorer) hasPairAt(at uint64) bool {
	const maxLength = 1<<24 - 1 // that labels.Labels can hold
	if at >= uint64(len(r.stored.Pairs)) {
		return false
	}
	if r.whole[at/64]&(1<<(at%64)) == 0 {
		in := wire.NewReader(r.stored.Pairs[at:])
		if name, value := in.Bytes(), in.Bytes(); in.Err() != nil || max(len(name), len(value)) > maxLength {
			return false
		}
		r.whole[at/64] |= 1 << (at % 64)
	}
	return true
}
