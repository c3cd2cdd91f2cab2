package labelpool

import (
	"bytes"
	"encoding/binary"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/wire"
)

// Ref names a set of labels in a Text.
type Ref struct {
	Base    uint32 // an offset in Sets
	Variant uint32 // 1 more than an offset in Sets, or 0 for the base itself
}

// Text holds labels. It only grows, so a copy of it may be read while its Pool changes.
type Text struct {
	pairs chunks // of a Dictionary
	token *token // likewise
	// Sets has bases and variants, which are made of uvarints. A base is a count, and the offsets of so many pairs. A variant
	// is a count, and so many times a position in the base with the offset of the pair that takes it. Positions ascend.
	Sets []byte
}

// uvarint takes a well-formed number, and so is short enough to be inlined.
func uvarint(p []byte) (x int, rest []byte) {
	for i := 0; ; i++ {
		x |= int(p[i]&0x7f) << (7 * i & 63)
		if p[i] < 0x80 {
			return x, p[i+1:]
		}
	}
}

// split returns the name and the value that p begins with, and what follows them.
func split(p []byte) (name, value, rest []byte) {
	n, p := uvarint(p)
	m, rest := uvarint(p[n:])
	return p[:n], rest[:m], rest[m:]
}

// pair returns the bytes of the pair that p begins with.
func pair(p []byte) []byte {
	if name := int(p[0]); name < 0x80 && p[1+name] < 0x80 { // nearly all
		return p[:2+name+int(p[1+name])]
	}
	_, _, rest := split(p)
	return p[:len(p)-len(rest)]
}

// beginsWithPair reports whether p begins with a pair. It reads no further than p's own, since another shard may be
// appending to the dictionary just behind that.
func beginsWithPair(p, item []byte) bool { return bytes.Equal(pair(p), item) }

// variant returns the bytes of the variant that p begins with.
func variant(p []byte) []byte {
	n, rest := uvarint(p)
	for range 2 * n {
		_, rest = uvarint(rest)
	}
	return p[:len(p)-len(rest)]
}

func borrow(p []byte) string { return unsafe.String(unsafe.SliceData(p), len(p)) }

func (t *Text) name(at int) string {
	n, p := uvarint(t.pairs.from(at))
	return borrow(p[:n])
}

func (t *Text) value(at int) string {
	_, value, _ := split(t.pairs.from(at))
	return borrow(value)
}

// usualLabels is as many as most series have.
const usualLabels = 32

// appendOffsets appends the offsets of a set's pairs, in order.
func (t *Text) appendOffsets(dst []int, r Ref) []int {
	first := len(dst)
	n, base := uvarint(t.Sets[r.Base:])
	for range n {
		var at int
		at, base = uvarint(base)
		dst = append(dst, at)
	}
	if r.Variant == 0 {
		return dst
	}
	n, changes := uvarint(t.Sets[r.Variant-1:])
	for range n {
		var position int
		position, changes = uvarint(changes)
		dst[first+position], changes = uvarint(changes)
	}
	return dst
}

// Append appends a set as wire.AppendLabels would.
func (t *Text) Append(dst []byte, r Ref) []byte {
	var capacity [usualLabels]int
	offsets := t.appendOffsets(capacity[:0], r)
	return t.appendPairs(binary.AppendUvarint(dst, uint64(len(offsets))), offsets)
}

func (t *Text) appendPairs(dst []byte, offsets []int) []byte {
	for _, at := range offsets {
		dst = append(dst, pair(t.pairs.from(at))...)
	}
	return dst
}

// Labels builds a set.
func (t *Text) Labels(r Ref) labels.Labels {
	var (
		capacity [usualLabels]int
		text     [1024]byte
	)
	offsets := t.appendOffsets(capacity[:0], r)
	return wire.LabelsOf(string(t.appendPairs(text[:0], offsets)), len(offsets))
}

// Equal reports whether a set is some labels, as wire.AppendLabels wrote them. It does not build the set.
func (t *Text) Equal(r Ref, encoded []byte) bool {
	var capacity [usualLabels]int
	offsets := t.appendOffsets(capacity[:0], r)
	n, encoded := uvarint(encoded)
	if n != len(offsets) {
		return false
	}
	for _, at := range offsets {
		next := pair(encoded)
		if !beginsWithPair(t.pairs.from(at), next) {
			return false
		}
		encoded = encoded[len(next):]
	}
	return true
}

// Warm brings some bases and their pairs into the processor's cache. Labels would wait for each in turn, and here the waits
// overlap. The result means nothing.
func (t *Text) Warm(bases []uint32) (sum byte) {
	for _, base := range bases {
		sum += t.Sets[base]
	}
	var capacity [256]int
	offsets := capacity[:0]
	for k, base := range bases {
		offsets = t.appendOffsets(offsets, Ref{Base: base})
		if len(offsets) > len(capacity)-usualLabels || k == len(bases)-1 {
			for _, at := range offsets {
				sum += t.pairs.from(at)[0]
			}
			offsets = offsets[:0]
		}
	}
	return sum
}

// AppendNames appends the name of each label of a base, and after each a byte 0xff, which no name has.
func (t *Text) AppendNames(dst []byte, base uint32) []byte {
	var capacity [usualLabels]int
	for _, at := range t.appendOffsets(capacity[:0], Ref{Base: base}) {
		dst = append(append(dst, t.name(at)...), 0xff)
	}
	return dst
}

// Get returns the value of one label, or "". A value that is kept keeps all of t alive.
func (t *Text) Get(r Ref, label string) string {
	if value, ok := t.Replacement(r.Variant, label); ok {
		return value
	}
	n, base := uvarint(t.Sets[r.Base:])
	for range n {
		var at int
		at, base = uvarint(base)
		if t.name(at) == label {
			return t.value(at)
		}
	}
	return ""
}

// GetNear is Get for a base, and also returns the label's position. It tries a likely position first: each name that Get
// compares is a cache miss, and a container has five labels before its job.
func (t *Text) GetNear(base uint32, label string, likely int) (value string, position int) {
	n, offsets := uvarint(t.Sets[base:])
	for i, rest := 0, offsets; i <= likely && likely < n; i++ {
		var at int
		at, rest = uvarint(rest)
		if i == likely && t.name(at) == label {
			return t.value(at), likely
		}
	}
	for i := range n {
		var at int
		at, offsets = uvarint(offsets)
		if t.name(at) == label {
			return t.value(at), i
		}
	}
	return "", likely
}

// Replacement returns the value that a variant gives a label, or false if it leaves that of the base.
func (t *Text) Replacement(variant uint32, label string) (string, bool) {
	if variant == 0 {
		return "", false
	}
	n, changes := uvarint(t.Sets[variant-1:])
	for range n {
		var at int
		_, changes = uvarint(changes)
		at, changes = uvarint(changes)
		if t.name(at) == label {
			return t.value(at), true
		}
	}
	return "", false
}
