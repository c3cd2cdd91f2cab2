package labelpool

import "encoding/binary"

// A destination is a Pool or a Saver. Its methods return what a set or a Ref needs of an item.
type destination interface {
	addPair([]byte) int
	addBase([]byte) uint32
	addVariant([]byte) uint32
}

// Copier copies sets of labels from one Text. Those that share a base, a variant or a pair there do so again.
type Copier struct {
	from      Text
	to        destination
	pool      *Pool // to, unless that is a Saver
	samePairs bool  // both use one Dictionary

	// These give the new offset by the old. The first sibling of a strip is a miss in each, so recent and lastBase spare most searches.
	pairs, bases, variants offsets
	recent                 [usualLabels]struct{ from, to int } // by position; from is 1 more than an offset
	lastBase               struct{ from, to uint32 }           // likewise

	set []byte
}

// cachedPairs bounds Copier.pairs for a Pool, whose Dictionary finds a pair again anyway. Where each series has a pair of its
// own, the table would take more memory than the labels.
const cachedPairs = 1<<16 - 1

// Renewal fills a Pool that is to replace another. It shares nothing with that but the Dictionary, and so needs none of its locks.
type Renewal struct {
	copier   Copier
	next     Pool
	setBytes int // of the old Pool, until the copier has made room for those
}

// Renewal begins an empty Pool whose pairs are in d.
func (p *Pool) Renewal(d *Dictionary) *Renewal {
	r := &Renewal{next: New(d)}
	r.next.Renewals = p.Renewals + 1
	r.copier = Copier{to: &r.next, pool: &r.next, samePairs: p.Uses(d)}
	r.setBytes = len(p.Sets)
	return r
}

// IsOf reports whether p has not been replaced since r began.
func (r *Renewal) IsOf(p *Pool) bool { return r.next.Renewals == p.Renewals+1 }

// from prepares the copier for a Text of the old Pool, which may have grown.
func (r *Renewal) from(t *Text) *Copier {
	if r.setBytes > 0 {
		r.copier.expect(r.setBytes)
		r.setBytes = 0
	}
	if len(r.copier.from.Sets) != len(t.Sets) {
		r.copier.from = *t
	}
	return &r.copier
}

// Copy returns the Ref that a set of the old Pool has in the new one.
func (r *Renewal) Copy(t *Text, ref Ref) Ref { return r.from(t).Copy(ref) }

// Base is Copy for Ref.Base alone.
func (r *Renewal) Base(t *Text, base uint32) uint32 { return r.from(t).base(base) }

// Variant is Copy for Ref.Variant alone.
func (r *Renewal) Variant(t *Text, variant uint32) uint32 {
	if variant == 0 {
		return 0
	}
	return r.from(t).variant(variant)
}

// Finish replaces the old Pool, of which so many sets are still in use. All of those must have been copied.
func (r *Renewal) Finish(p *Pool, live int) {
	if r.copier.samePairs {
		r.next.pairs = p.pairs
		r.next.token = p.token
		r.next.brought = p.brought
		r.next.borrowed = p.borrowed
		r.next.told.added = p.told.added - p.told.freed // The Dictionary has counted the sets that stay.
	}
	r.next.Added = live
	*p = r.next
	p.SetLive(live)
}

// These are a little over the bytes of sets that Kubernetes' series have for each.
const bytesPerPair, bytesPerBase, bytesPerVariant = 24, 128, 64

// expect spares the growth of the tables, for sets with so many bytes.
func (c *Copier) expect(setBytes int) *Copier {
	if !c.samePairs {
		c.pairs.reserve(min(setBytes/bytesPerPair, cachedPairs))
	}
	c.bases.reserve(setBytes / bytesPerBase)
	c.variants.reserve(setBytes / bytesPerVariant)
	return c
}

// Copy returns the Ref that a set has in the destination.
func (c *Copier) Copy(r Ref) Ref {
	if c.lastBase.from != r.Base+1 {
		c.lastBase.from = r.Base + 1
		c.lastBase.to = c.base(r.Base)
	}
	if r.Variant == 0 {
		return Ref{Base: c.lastBase.to}
	}
	return Ref{Base: c.lastBase.to, Variant: c.variant(r.Variant)}
}

// base and variant return the fields of a Ref in the destination, and copy each set once.

func (c *Copier) base(from uint32) uint32 {
	to, known := c.bases.cell(int(from))
	if !known {
		*to = int(c.copyBase(from))
	}
	return uint32(*to)
}

func (c *Copier) variant(from uint32) uint32 {
	to, known := c.variants.cell(int(from))
	if !known {
		*to = int(c.copyVariant(from))
	}
	return uint32(*to)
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
	if c.pool != nil && c.pairs.taken >= cachedPairs {
		clear(c.pairs.cells)
		c.pairs.taken = 0
	}
	to, known := c.pairs.cell(at)
	if !known {
		*to = c.to.addPair(pair(c.from.pairs.from(at)))
	}
	recent.from = at + 1
	recent.to = *to
	return *to
}
