package labelpool

import (
	"encoding/binary"

	"harborline.example/tidemark/internal/wire"
)

// A destination is a Pool or a Stored. Its methods return what a set or a Ref needs of an item.
type destination interface {
	addPair([]byte) int
	addBase([]byte) uint32
	addVariant([]byte) uint32
}

// Copier copies sets of labels from one Text. Those that share a base, a variant or a pair there do so again.
type Copier struct {
	from      Text
	to        destination
	pool      *Pool // to, unless that is a Stored
	samePairs bool  // both use one Dictionary

	// These give the new offset by the old. The first sibling of a strip is a miss in each, so recent and lastBase spare most searches.
	pairs           map[int]int
	bases, variants map[uint32]uint32
	recent          [usualLabels]struct{ from, to int } // by position; from is 1 more than an offset
	lastBase        struct{ from, to uint32 }           // likewise

	set []byte
}

func newCopier(from Text, to destination) *Copier {
	return &Copier{from: from, to: to, pairs: map[int]int{}, bases: map[uint32]uint32{}, variants: map[uint32]uint32{}}
}

// Renew replaces p with an empty Pool whose pairs are in d, and returns the means to bring over the sets that are still in use.
func (p *Pool) Renew(d *Dictionary) *Copier {
	old := *p
	*p = New(d)
	c := newCopier(old.Text, p)
	c.pool = p
	if old.Uses(d) {
		c.samePairs = true
		p.pairs = old.pairs
		p.brought = old.brought
		p.told.added = old.told.added - old.told.freed // The Dictionary has counted the sets that stay.
	}
	return c
}

// Copy returns the Ref that a set has in the destination.
func (c *Copier) Copy(r Ref) Ref {
	if c.pool != nil {
		c.pool.Added++
	}
	if c.lastBase.from != r.Base+1 {
		base, ok := c.bases[r.Base]
		if !ok {
			base = c.copyBase(r.Base)
			c.bases[r.Base] = base
		}
		c.lastBase.from = r.Base + 1
		c.lastBase.to = base
	}
	if r.Variant == 0 {
		return Ref{Base: c.lastBase.to}
	}
	variant, ok := c.variants[r.Variant]
	if !ok {
		variant = c.copyVariant(r.Variant)
		c.variants[r.Variant] = variant
	}
	return Ref{Base: c.lastBase.to, Variant: variant}
}

func (c *Copier) copyBase(base uint32) uint32 {
	n, offsets := uvarint(c.from.Sets[base:])
	c.set = binary.AppendUvarint(c.set[:0], uint64(n))
	for position := range n {
		var at int
		at, offsets = uvarint(offsets)
		c.set = binary.AppendUvarint(c.set, uint64(c.copyPair(at, position)))
	}
	return c.to.addBase(c.set)
}

func (c *Copier) copyVariant(variant uint32) uint32 {
	n, changes := uvarint(c.from.Sets[variant-1:])
	c.set = binary.AppendUvarint(c.set[:0], uint64(n))
	for range n {
		var position, at int
		position, changes = uvarint(changes)
		at, changes = uvarint(changes)
		c.set = binary.AppendUvarint(c.set, uint64(position))
		c.set = binary.AppendUvarint(c.set, uint64(c.copyPair(at, position)))
	}
	return c.to.addVariant(c.set)
}

func (c *Copier) copyPair(at, position int) int {
	if c.samePairs {
		return at
	}
	recent := &c.recent[position%usualLabels]
	if recent.from == at+1 {
		return recent.to
	}
	to, ok := c.pairs[at]
	if !ok {
		to = c.addPair(pair(c.from.pairs.from(at)))
		c.pairs[at] = to
	}
	recent.from = at + 1
	recent.to = to
	return to
}

func (c *Copier) addPair(item []byte) int {
	if c.pool == nil {
		return c.to.addPair(item)
	}
	before := c.pool.brought
	at := c.pool.addPair(item)
	if size := c.pool.brought - before; size > 0 {
		c.pool.dictionary.copied.Add(int64(size))
	}
	return at
}

// Stored is some labels as a checkpoint has them. It is like a Text, but has only its own pairs, in one piece.
type Stored struct{ Pairs, Sets []byte }

// Fill returns the means to add sets of a Text to s.
func (s *Stored) Fill(from Text) *Copier { return newCopier(from, s) }

func (s *Stored) addPair(item []byte) int {
	s.Pairs = append(s.Pairs, item...)
	return len(s.Pairs) - len(item)
}

func (s *Stored) addBase(set []byte) uint32 {
	s.Sets = append(s.Sets, set...)
	return uint32(len(s.Sets) - len(set))
}

func (s *Stored) addVariant(set []byte) uint32 { return 1 + s.addBase(set) }

// Restorer is a Copier from a Stored, which may be damaged.
type Restorer struct {
	copier *Copier
	stored Stored
	// checked has, for each variant that is whole, the fewest labels that its base must have.
	checked map[uint32]int
	base    uint32 // 1 more than the last that was found whole
	labels  int    // of that base
}

// Restore returns the means to add sets of s to p, which keeps none of s' memory.
func (p *Pool) Restore(s Stored) *Restorer {
	text := Text{Sets: s.Sets}
	for at := 0; at < len(s.Pairs); at += chunkBytes {
		text.pairs = append(text.pairs, s.Pairs[at:])
	}
	c := newCopier(text, p)
	c.pool = p
	return &Restorer{copier: c, stored: s, checked: map[uint32]int{}}
}

// Copy is Copier.Copy. It returns false if the set is not whole.
func (r *Restorer) Copy(ref Ref) (Ref, bool) {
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

func (r *Restorer) checkBase(base uint32) bool {
	in := wire.NewReader(r.stored.Sets[base:])
	labels := in.Count()
	for range labels {
		if !r.hasPair(in.Uvarint()) {
			return false
		}
	}
	r.base = base + 1
	r.labels = labels
	return in.Err() == nil
}

// checkVariant checks a variant of the last base.
func (r *Restorer) checkVariant(variant uint32) bool {
	if labels, ok := r.checked[variant]; ok {
		return labels <= r.labels
	}
	in, labels := wire.NewReader(r.stored.Sets[variant-1:]), 0
	for range in.Count() {
		position := in.Uvarint()
		if position >= uint64(r.labels) || !r.hasPair(in.Uvarint()) {
			return false
		}
		labels = max(labels, int(position)+1)
	}
	r.checked[variant] = labels
	return in.Err() == nil
}

func (r *Restorer) hasPair(at uint64) bool {
	const maxLength = 1<<24 - 1 // that labels.Labels can hold
	if at >= uint64(len(r.stored.Pairs)) {
		return false
	}
	in := wire.NewReader(r.stored.Pairs[at:])
	name, value := in.Bytes(), in.Bytes()
	return in.Err() == nil && max(len(name), len(value)) <= maxLength
}
