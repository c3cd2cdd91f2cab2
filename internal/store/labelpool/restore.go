package labelpool

import (
	"slices"

	"harborline.example/tidemark/internal/wire"
)

// Restorer is a Copier from a Stored, which may be damaged.
type Restorer struct {
	copier *Copier
	stored Stored
	whole  []uint64 // a bit for each offset at which a pair is known to be whole

	// copied has 1 more than the new offset of each set, by the old, and isVariant a bit for each that was copied as such. Sets are
	// mostly asked for in the order in which they lie, so this waits for memory far less often than a hash table.
	copied    []uint32
	isVariant []uint64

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
	c.pairs.reserve(min(len(s.Sets)/bytesPerPair, cachedPairs))
	p.Sets = slices.Grow(p.Sets, len(s.Sets))
	return &Restorer{
		copier: c, stored: s, whole: make([]uint64, len(s.Pairs)/64+1),
		copied: touched[uint32](len(s.Sets)), isVariant: make([]uint64, len(s.Sets)/64+1),
	}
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
	if r.copied[ref.Base] == 0 {
		r.copied[ref.Base] = 1 + r.copier.copyBase(ref.Base)
	}
	copied := Ref{Base: r.copied[ref.Base] - 1}
	if ref.Variant == 0 {
		return copied, !r.wasVariant(ref.Base)
	}
	at := ref.Variant - 1
	if r.copied[at] == 0 {
		r.copied[at] = r.copier.copyVariant(ref.Variant)
		r.isVariant[at/64] |= 1 << (at % 64)
	}
	copied.Variant = r.copied[at]
	return copied, !r.wasVariant(ref.Base) && r.wasVariant(at)
}

func (r *Restorer) wasVariant(at uint32) bool { return r.isVariant[at/64]&(1<<(at%64)) != 0 }

func (r *Restorer) checkBase(base uint32) (whole bool) {
	r.base = 0
	in := wire.NewReader(r.stored.Sets[base:])
	r.pairs = in.Count()
	for i := 0; i < r.pairs && r.copied[base] == 0; i++ {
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
