// Package labelpool holds the labels of live series, with each pair of a name and a value stored once for a whole node.
//
// A Dictionary has the pairs, and each shard's Pool has sets of them. Siblings, such as a histogram's buckets, share one whole
// set, their base. Each of them adds a variant: the pairs that it has instead of the base's, such as le="0.5". Other sources
// have the same variants, so those are stored once too. A sibling then takes no room here, and no series gives the collector
// a pointer to follow.
//
// Nothing is ever removed: the caller copies the series that are left to a new Pool, with a Copier. A Pool does not lock.
package labelpool

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"

	"github.com/zeebo/xxh3"
)

// Pool adds to a Text. The zero value is empty, and has a Dictionary of its own.
type Pool struct {
	Text
	Added int // sets of labels
	// Renewals is equal as long as the Text only grows.
	Renewals int

	dictionary *Dictionary
	brought    int // bytes of the dictionary
	borrowed   borrowed
	told       struct{ added, freed int }
	variants   table
	// recent has the offset, plus 1, of the last pair in each position. Series mostly come target by target.
	recent [usualLabels]int
}

// New returns an empty Pool.
func New(d *Dictionary) Pool { return Pool{dictionary: d} }

// Uses reports whether the pool's pairs are in d.
func (p *Pool) Uses(d *Dictionary) bool { return p.dictionary == d }

// SetLive tells the Dictionary how many of the pool's sets are still in use. If some are, it takes over what it may have borrowed from closed pools.
func (p *Pool) SetLive(sets int) {
	if p.dictionary == nil {
		return
	}
	freed := p.Added - sets
	p.dictionary.joined.Add(int64(p.Added - p.told.added))
	p.dictionary.freed.Add(int64(freed - p.told.freed))
	p.told.added = p.Added
	p.told.freed = freed
	if sets > 0 {
		p.inherit()
	}
}

// Close leaves the pairs that the pool has brought to those that use them too.
func (p *Pool) Close() {
	p.SetLive(0)
	if p.dictionary != nil {
		p.dictionary.unowned.Add(int64(p.brought))
	}
	p.brought = 0
}

// Bytes returns the pool's memory, with that of the pairs which it was the first to put in the Dictionary.
func (p *Pool) Bytes() int {
	return cap(p.Sets) + 4*len(p.variants.slots) + p.borrowed.memory() + p.brought
}

// PairBytes returns the part of Bytes that is in the Dictionary.
func (p *Pool) PairBytes() int { return p.brought }

// Add adds labels as wire.AppendLabels wrote them. They become a base.
func (p *Pool) Add(encoded []byte) Ref {
	var capacity [128]byte
	n, encoded := uvarint(encoded)
	base := binary.AppendUvarint(capacity[:0], uint64(n))
	for position := range n {
		next := pair(encoded)
		base = binary.AppendUvarint(base, uint64(p.internAt(next, position)))
		encoded = encoded[len(next):]
	}
	p.Added++
	return Ref{Base: p.addBase(base)}
}

// AddLike is Add for labels that become a variant of a base. It adds nothing, and returns false, unless the two have the same names.
func (p *Pool) AddLike(encoded []byte, base uint32) (Ref, bool) {
	n, encoded := uvarint(encoded)
	m, offsets := uvarint(p.Sets[base:])
	if n != m {
		return Ref{}, false
	}
	type change struct {
		position int
		pair     []byte
	}
	var capacity [usualLabels]change
	changes := capacity[:0]
	for position := range n {
		var at int
		at, offsets = uvarint(offsets)
		own := pair(encoded)
		encoded = encoded[len(own):]
		if beginsWithPair(p.pairs.from(at), own) {
			continue
		}
		if name, _, _ := split(own); p.name(at) != borrow(name) {
			return Ref{}, false
		}
		changes = append(changes, change{position, own})
	}
	p.Added++
	if len(changes) == 0 {
		return Ref{Base: base}, true
	}
	var room [128]byte
	variant := binary.AppendUvarint(room[:0], uint64(len(changes)))
	for _, c := range changes {
		variant = binary.AppendUvarint(variant, uint64(c.position))
		variant = binary.AppendUvarint(variant, uint64(p.internAt(c.pair, c.position)))
	}
	return Ref{Base: base, Variant: p.addVariant(variant)}, true
}

// internAt is intern for a new series' pair that has some position in its set.
func (p *Pool) internAt(item []byte, position int) int {
	recent := &p.recent[position%usualLabels]
	if *recent == 0 || !beginsWithPair(p.pairs.from(*recent-1), item) {
		*recent = 1 + p.intern(item, false)
	}
	return *recent - 1
}

func (p *Pool) addPair(item []byte) int { return p.intern(item, true) }

// intern returns the offset of a pair, which it adds if the Dictionary lacks it.
func (p *Pool) intern(item []byte, isCopy bool) int {
	if p.dictionary == nil {
		p.dictionary = NewDictionary()
	}
	at, size := p.dictionary.intern(item, isCopy)
	p.brought += size
	p.borrowed.note(at, len(item)+slotBytes, size > 0)
	if at>>chunkBits >= len(p.pairs) {
		p.pairs = *p.dictionary.chunks.Load()
		p.token = p.dictionary.token
	}
	return at
}

// addBase and addVariant return the fields of a Ref.
func (p *Pool) addBase(set []byte) uint32    { return appendTight(&p.Sets, set) }
func (p *Pool) addVariant(set []byte) uint32 { return 1 + p.variants.intern(&p.Sets, set) }

// appendTight grows some sets by an eighth at a time, and returns where another went.
func appendTight(sets *[]byte, set []byte) uint32 {
	at := len(*sets)
	if at >= math.MaxUint32-1 { // A shard's series would fill hundreds of gigabytes first.
		panic("labelpool: over 4 GiB of sets")
	}
	if cap(*sets)-at < len(set) {
		*sets = append(make([]byte, 0, at+at/8+2*len(set)), *sets...)
	}
	*sets = append(*sets, set...)
	return uint32(at)
}

// table finds the variants among some sets. No variant is the beginning of another.
type table struct {
	// Open addressing, at most three quarters full. A slot holds an offset plus 1, and above that a tag from the variant's hash, so
	// that a search seldom reads another variant.
	slots []uint32
	items int
	seed  uint64
}

// offsetMask is the part of a slot that is no tag. Variants beyond it are not shared.
const offsetMask = 1<<28 - 1

// intern returns the offset of a variant, which it appends if the sets lack it.
func (t *table) intern(sets *[]byte, item []byte) uint32 {
	if 4*t.items >= 3*len(t.slots) {
		t.grow(*sets)
	}
	slot, tag := t.probe(*sets, item)
	if *slot != 0 {
		return *slot&offsetMask - 1
	}
	at := appendTight(sets, item)
	if at < offsetMask {
		*slot = tag | (at + 1)
		t.items++
	}
	return at
}

// probe returns the slot that holds a variant, or else would.
func (t *table) probe(sets, item []byte) (_ *uint32, tag uint32) {
	hash := xxh3.HashSeed(item, t.seed)
	tag = uint32(hash>>32) &^ offsetMask
	for i := hash; ; i++ {
		slot := &t.slots[i&uint64(len(t.slots)-1)]
		if *slot == 0 {
			return slot, tag
		}
		if *slot&^offsetMask == tag && bytes.HasPrefix(sets[*slot&offsetMask-1:], item) {
			return slot, tag
		}
	}
}

func (t *table) grow(sets []byte) {
	old := t.slots
	t.slots = touched[uint32](1 << bits.Len(uint(len(old)+8)))
	t.seed = rand.Uint64()
	for _, was := range old {
		if at := was & offsetMask; at != 0 {
			slot, tag := t.probe(sets, variant(sets[at-1:]))
			*slot = tag | at
		}
	}
}
