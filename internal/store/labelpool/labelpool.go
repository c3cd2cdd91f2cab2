// Package labelpool holds the labels of a shard's live series, with each pair of a name and a value stored once.
//
// A series takes about three bytes a label besides the pairs that are its own, and gives the collector no pointer to
// follow. Nothing is ever removed: the caller copies the series that are left to a new Pool. Nothing here locks.
package labelpool

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"harborline.example/tidemark/internal/wire"
)

// Ref names a set of labels in a Text.
type Ref uint64

// Text is pairs, as wire.AppendLabels writes them, and sets. A set is a count and the offsets of its pairs, all uvarints.
// A Text only grows, so a copy of it may be read while its Pool changes.
type Text []byte

// Pool adds to a Text. The zero value is empty.
type Pool struct {
	Text
	Sets  int      // that have been added
	table []uint32 // open addressing by pair; holds its offset plus 1; at most three quarters full
	pairs int      // in table
	seed  uint64
}

func uvarint(p []byte) (int, []byte) {
	if p[0] < 0x80 {
		return int(p[0]), p[1:]
	}
	x, n := binary.Uvarint(p)
	return int(x), p[n:]
}

// split returns the name and the value that p begins with, and what follows them.
func split(p []byte) (name, value, rest []byte) {
	n, p := uvarint(p)
	m, rest := uvarint(p[n:])
	return p[:n], rest[:m], rest[m:]
}

// pair returns the bytes of the pair that p begins with.
func pair(p []byte) []byte {
	_, _, rest := split(p)
	return p[:len(p)-len(rest)]
}

// Add adds labels as wire.AppendLabels wrote them.
func (p *Pool) Add(encoded []byte) Ref {
	var capacity [128]byte
	n, encoded := uvarint(encoded)
	set := binary.AppendUvarint(capacity[:0], uint64(n))
	for range n {
		next := pair(encoded)
		set, encoded = binary.AppendUvarint(set, p.intern(next)), encoded[len(next):]
	}
	p.Sets++
	return Ref(p.append(set))
}

// append grows the text by an eighth at a time, and returns where b went.
func (p *Pool) append(b []byte) uint64 {
	at := len(p.Text)
	if cap(p.Text)-at < len(b) {
		p.Text = append(make(Text, 0, at+at/8+2*len(b)), p.Text...)
	}
	p.Text = append(p.Text, b...)
	return uint64(at)
}

func (p *Pool) intern(b []byte) uint64 {
	slot := p.slotFor(b)
	if *slot != 0 {
		return uint64(*slot - 1)
	}
	at := p.append(b)
	p.share(slot, at)
	return at
}

// slotFor is probe in a table that has room.
func (p *Pool) slotFor(b []byte) *uint32 {
	if 4*p.pairs >= 3*len(p.table) {
		p.grow()
	}
	return p.probe(b)
}

func (p *Pool) share(slot *uint32, at uint64) {
	if at < math.MaxUint32 { // further pairs are not shared
		*slot, p.pairs = uint32(at+1), p.pairs+1
	}
}

func (p *Pool) probe(b []byte) *uint32 {
	for i := xxh3.HashSeed(b, p.seed); ; i++ {
		if slot := &p.table[i&uint64(len(p.table)-1)]; *slot == 0 || bytes.HasPrefix(p.Text[*slot-1:], b) {
			return slot
		}
	}
}

func (p *Pool) grow() {
	old := p.table
	p.table, p.seed = make([]uint32, 1<<bits.Len(uint(len(old)+8))), rand.Uint64()
	for _, at := range old {
		if at != 0 {
			*p.probe(pair(p.Text[at-1:])) = at
		}
	}
}

// Append appends a set as wire.AppendLabels would.
func (t Text) Append(dst []byte, r Ref) []byte {
	n, set := uvarint(t[r:])
	return t.appendPairs(binary.AppendUvarint(dst, uint64(n)), n, set)
}

func (t Text) appendPairs(dst []byte, n int, set []byte) []byte {
	for range n {
		var at int
		at, set = uvarint(set)
		dst = append(dst, pair(t[at:])...)
	}
	return dst
}

// Warm brings some sets and their pairs into the processor's cache. Labels would wait for each in turn, and here the waits
// overlap. The result means nothing.
func (t Text) Warm(refs []Ref) (sum byte) {
	for _, r := range refs {
		sum += t[r]
	}
	var capacity [256]int
	pairs := capacity[:0]
	for k, r := range refs {
		for n, set := uvarint(t[r:]); n > 0 && len(pairs) < len(capacity); n-- {
			var at int
			at, set = uvarint(set)
			pairs = append(pairs, at)
		}
		if len(pairs) > len(capacity)*3/4 || k == len(refs)-1 {
			for _, at := range pairs {
				sum += t[at]
			}
			pairs = pairs[:0]
		}
	}
	return sum
}

// Labels builds a set.
func (t Text) Labels(r Ref) labels.Labels {
	var capacity [512]byte
	n, set := uvarint(t[r:])
	return wire.LabelsOf(string(t.appendPairs(capacity[:0], n, set)), n)
}

// Each visits the labels of a set, in order, until visit returns false. Strings that are kept keep all of t alive.
func (t Text) Each(r Ref, visit func(name, value string) bool) {
	n, set := uvarint(t[r:])
	for range n {
		var at int
		at, set = uvarint(set)
		if name, value, _ := split(t[at:]); !visit(borrow(name), borrow(value)) {
			return
		}
	}
}

// Get returns the value of one label, or "". It is not for keeping either.
func (t Text) Get(r Ref, label string) string {
	n, set := uvarint(t[r:])
	for range n {
		var at int
		at, set = uvarint(set)
		if length, p := uvarint(t[at:]); borrow(p[:length]) == label {
			length, p = uvarint(p[length:])
			return borrow(p[:length])
		}
	}
	return ""
}

func borrow(p []byte) string { return unsafe.String(unsafe.SliceData(p), len(p)) }
