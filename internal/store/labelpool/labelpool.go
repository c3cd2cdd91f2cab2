// Package labelpool holds the labels of a shard's live series, with each pair of a name and a value stored once.
//
// Siblings, such as a histogram's buckets, share one whole set of labels, their base. Each of them adds a variant: the pairs
// that it has instead of the base's, such as le="0.5". Other sources have the same variants, so those are stored once too.
// A sibling then takes no room here, and no series gives the collector a pointer to follow.
//
// Nothing is ever removed: the caller copies the series that are left to a new Pool. Nothing here locks.
package labelpool

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"

	"github.com/zeebo/xxh3"
)

// Pool adds to a Text. The zero value is empty.
type Pool struct {
	Text
	Added int // sets of labels

	pairs, variants table
	fresh           bool // Sets ends with a base that only the last Add has returned
	// recent has the offset, plus 1, of the last pair in each position. Series mostly come target by target.
	recent [usualLabels]uint32
}

// Add adds labels as wire.AppendLabels wrote them. They become a base.
func (p *Pool) Add(encoded []byte) Ref {
	var capacity [128]byte
	n, encoded := uvarint(encoded)
	base := binary.AppendUvarint(capacity[:0], uint64(n))
	for position := range n {
		next := pair(encoded)
		base = binary.AppendUvarint(base, p.internPair(next, position))
		encoded = encoded[len(next):]
	}
	p.Added++
	p.fresh = true
	return Ref{Base: setOffset(appendTight(&p.Sets, base))}
}

// internPair returns the offset of a pair, which it appends if Pairs lacks it.
func (p *Pool) internPair(item []byte, position int) uint64 {
	recent := &p.recent[position%usualLabels]
	if *recent != 0 && bytes.HasPrefix(p.Pairs[*recent-1:], item) {
		return uint64(*recent - 1)
	}
	at := p.pairs.intern(&p.Pairs, item, pair)
	if at < math.MaxUint32 {
		*recent = uint32(at + 1)
	}
	return at
}

// setOffset narrows an offset in Sets. A shard's series would fill hundreds of gigabytes before that fails.
func setOffset(at uint64) uint32 {
	if at >= math.MaxUint32 {
		panic("labelpool: over 4 GiB of sets")
	}
	return uint32(at)
}

// Rebase returns the labels of a base as a variant of another. It returns false unless the two have the same label names.
// If the last Add returned own, and no copy of the Text has been made since, then own's room is used again.
func (p *Pool) Rebase(own, onto uint32) (Ref, bool) {
	n, mine := uvarint(p.Sets[own:])
	m, theirs := uvarint(p.Sets[onto:])
	if n != m || own == onto {
		return Ref{Base: own}, own == onto
	}
	var capacity [128]byte
	changes := capacity[:0]
	count := 0
	for position := range n {
		var a, b int
		a, mine = uvarint(mine)
		b, theirs = uvarint(theirs)
		if a == b {
			continue
		}
		if p.name(a) != p.name(b) {
			return Ref{Base: own}, false
		}
		changes = binary.AppendUvarint(changes, uint64(position))
		changes = binary.AppendUvarint(changes, uint64(a))
		count++
	}
	if p.fresh && len(mine) == 0 {
		p.Sets = p.Sets[:own]
	}
	p.fresh = false
	var whole [160]byte
	encoded := append(binary.AppendUvarint(whole[:0], uint64(count)), changes...)
	return Ref{Base: onto, Variant: 1 + setOffset(p.variants.intern(&p.Sets, encoded, variant))}, true
}

// appendTight grows a text by an eighth at a time, and returns where b went.
func appendTight(text *[]byte, b []byte) uint64 {
	at := len(*text)
	if cap(*text)-at < len(b) {
		*text = append(make([]byte, 0, at+at/8+2*len(b)), *text...)
	}
	*text = append(*text, b...)
	return uint64(at)
}

// table finds the items of one kind in a text. No item of that kind is the beginning of another.
type table struct {
	// Open addressing, at most three quarters full. A slot holds an offset plus 1, and above that a tag: some bits of the
	// item's hash. So a search reads little of the text but what it is looking for.
	slots []uint32
	items int
	seed  uint64
}

// offsetMask is the part of a slot that is no tag. Items beyond it are not shared.
const offsetMask = 1<<28 - 1

// A cutter returns the item that some bytes begin with.
type cutter func([]byte) []byte

// intern returns the offset of an item, which it appends if the text lacks it.
func (t *table) intern(text *[]byte, item []byte, cut cutter) uint64 {
	at := t.share(*text, item, uint64(len(*text)), cut)
	if at == uint64(len(*text)) {
		appendTight(text, item)
	}
	return at
}

// share returns the offset at which the table knows an item. If there is none, that becomes at.
func (t *table) share(text, item []byte, at uint64, cut cutter) uint64 {
	if 4*t.items >= 3*len(t.slots) {
		t.grow(text, cut)
	}
	slot, tag := t.probe(text, item)
	if *slot != 0 {
		return uint64(*slot&offsetMask - 1)
	}
	if at < offsetMask {
		*slot = tag | uint32(at+1)
		t.items++
	}
	return at
}

// probe returns the slot that holds an item, or else would.
func (t *table) probe(text, item []byte) (_ *uint32, tag uint32) {
	hash := xxh3.HashSeed(item, t.seed)
	tag = uint32(hash>>32) &^ offsetMask
	for i := hash; ; i++ {
		slot := &t.slots[i&uint64(len(t.slots)-1)]
		if *slot == 0 {
			return slot, tag
		}
		if *slot&^offsetMask == tag && bytes.HasPrefix(text[*slot&offsetMask-1:], item) {
			return slot, tag
		}
	}
}

func (t *table) grow(text []byte, cut cutter) {
	old := t.slots
	t.slots = make([]uint32, 1<<bits.Len(uint(len(old)+8)))
	t.seed = rand.Uint64()
	for _, was := range old {
		if at := was & offsetMask; at != 0 {
			slot, tag := t.probe(text, cut(text[at-1:]))
			*slot = tag | at
		}
	}
}
