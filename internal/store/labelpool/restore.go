package labelpool

import (
	"encoding/binary"

	"harborline.example/tidemark/internal/wire"
)

// Restorer is a Copier from a Stored, which may be damaged.
type Restorer struct {
	copier *Copier
	stored Stored
	whole  []uint64 // a bit for each offset at which a pair is known to be whole

	// These are of the last base.
	base  uint32   // 1 more than its offset
	pairs [][]byte // in stored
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

// Copy is Copier.Copy, and also appends the set as wire.AppendLabels would. It returns false if the set is not whole.
func (r *Restorer) Copy(dst []byte, ref Ref) (_ []byte, _ Ref, whole bool) {
	if int(ref.Base) >= len(r.stored.Sets) || int(ref.Variant) > len(r.stored.Sets) {
		return dst, Ref{}, false
	}
	if r.base != ref.Base+1 && !r.readBase(ref.Base) {
		return dst, Ref{}, false
	}
	dst = binary.AppendUvarint(dst, uint64(len(r.pairs)))
	next := 0 // the first position that dst lacks
	if ref.Variant != 0 {
		in := wire.NewReader(r.stored.Sets[ref.Variant-1:])
		for range in.Count() {
			position := in.Uvarint()
			replacement := r.pairAt(in.Uvarint())
			if position < uint64(next) || position >= uint64(len(r.pairs)) || replacement == nil {
				return dst, Ref{}, false
			}
			dst = append(appendAll(dst, r.pairs[next:position]), replacement...)
			next = int(position) + 1
		}
		if in.Err() != nil {
			return dst, Ref{}, false
		}
	}
	return appendAll(dst, r.pairs[next:]), r.copier.Copy(ref), true
}

func appendAll(dst []byte, pairs [][]byte) []byte {
	for _, pair := range pairs {
		dst = append(dst, pair...)
	}
	return dst
}

func (r *Restorer) readBase(base uint32) (whole bool) {
	r.base = 0
	r.pairs = r.pairs[:0]
	in := wire.NewReader(r.stored.Sets[base:])
	for range in.Count() {
		pair := r.pairAt(in.Uvarint())
		if pair == nil {
			return false
		}
		r.pairs = append(r.pairs, pair)
	}
	if in.Err() != nil {
		return false
	}
	r.base = base + 1
	return true
}

// pairAt returns nil unless a whole pair is at an offset.
func (r *Restorer) pairAt(at uint64) []byte {
	const maxLength = 1<<24 - 1 // that labels.Labels can hold
	if at >= uint64(len(r.stored.Pairs)) {
		return nil
	}
	data := r.stored.Pairs[at:]
	if r.whole[at/64]&(1<<(at%64)) == 0 {
		in := wire.NewReader(data)
		if name, value := in.Bytes(), in.Bytes(); in.Err() != nil || max(len(name), len(value)) > maxLength {
			return nil
		}
		r.whole[at/64] |= 1 << (at % 64)
	}
	return pair(data)
}
