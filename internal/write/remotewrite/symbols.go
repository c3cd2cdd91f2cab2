package remotewrite

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/route"
)

// A 2.0 body has one table of strings (symbols), and its series refer to them by index (refs). When the body is stored in pieces,
// the table may itself be too large for a request. So each piece gets a table of only the symbols that it uses, numbered in order
// of first use. For example, the refs 900, 17, 900 become 1, 2, 1. Ref 0 stays 0.

const (
	// markBytes is the spacing of the index. It keeps one symbol's offset (a mark) about this often, and finds the others by
	// scanning.
	markBytes = 16 << 10
	// numberingBytes is what a piece takes for each of its symbols, besides the text.
	numberingBytes = 64
	// noSymbol is outside every table.
	noSymbol = math.MaxUint32
)

var errLongSymbols = fault.Limit("the symbols of a piece are too long")

// symbolIndex finds the symbols of a 2.0 body on its tape.
type symbolIndex struct {
	tape  *tape
	count uint64
	marks []mark
}

type mark struct {
	ref uint64
	at  int
}

func indexSymbols(t *tape) (*symbolIndex, error) {
	x := &symbolIndex{tape: t}
	return x, t.walk(t.whole(), func(f span) error {
		if f.tag == v2Symbol {
			if x.count == 0 || f.start-x.marks[len(x.marks)-1].at >= markBytes {
				x.marks = append(x.marks, mark{x.count, f.start})
			}
			x.count++
		}
		return nil
	})
}

// numbering gives one piece a table of its own, with only the symbols that it uses.
type numbering struct {
	*symbolIndex
	refs     map[uint64]uint64 // in the piece, by that in the body
	capacity int
}

func (x *symbolIndex) number(capacity int) *numbering {
	n := &numbering{x, map[uint64]uint64{}, capacity}
	n.of(0) // which a ref that is left out stands for
	return n
}

func (n *numbering) of(ref uint64) uint64 {
	if ref >= n.count || n.capacity < 0 {
		return noSymbol
	}
	if _, ok := n.refs[ref]; !ok {
		n.refs[ref], n.capacity = uint64(len(n.refs)), n.capacity-numberingBytes
	}
	return n.refs[ref]
}

// appendHead appends a series' labels and metadata under the new numbers.
func (n *numbering) appendHead(dst, head []byte) ([]byte, error) {
	var (
		md   description
		refs []byte
	)
	for f := (fields{data: head}); f.next(); {
		if f.tag == v2Metadata {
			g := fields{data: f.bytes()}
			for g.next() {
				md.set(g.tag, g.uint())
			}
			if g.bad {
				return nil, errMalformed
			}
			continue
		}
		refs = n.appendRefs(refs, f.bytes())
	}
	described := binary.AppendUvarint([]byte{v2Type}, md.kind)
	described = binary.AppendUvarint(append(described, v2Help), n.of(md.help))
	described = binary.AppendUvarint(append(described, v2Unit), n.of(md.unit))
	return appendField(appendField(dst, v2Refs, refs), v2Metadata, described), nil
}

// appendRefs appends packed refs under the new numbers.
func (n *numbering) appendRefs(dst, refs []byte) []byte {
	for len(refs) > 0 {
		ref, size := binary.Uvarint(refs)
		if size <= 0 {
			ref, size = noSymbol, len(refs)
		}
		dst = binary.AppendUvarint(dst, n.of(ref))
		refs = refs[size:]
	}
	return dst
}

// appendRest appends a series' samples as they are, and its exemplars under the new numbers. What is malformed stays so.
func (n *numbering) appendRest(dst, rest []byte) []byte {
	f := fields{data: rest}
	for f.next() {
		if f.tag == v2Exemplar {
			dst = appendField(dst, v2Exemplar, n.renumberExemplar(f.bytes()))
		} else {
			dst = append(dst, rest[f.start:f.at]...)
		}
	}
	return append(dst, rest[f.at:]...)
}

func (n *numbering) renumberExemplar(data []byte) (out []byte) {
	f := fields{data: data}
	for f.next() {
		if f.tag == v2Refs || f.tag == v2Ref {
			out = appendField(out, v2Refs, n.appendRefs(nil, f.bytes()))
		} else {
			out = append(out, data[f.start:f.at]...)
		}
	}
	return append(out, data[f.at:]...)
}

// appendTable appends the symbols. One that is too long for any use is cut, and stays too long.
func (n *numbering) appendTable(dst []byte) ([]byte, error) {
	texts, next := make([][]byte, len(n.refs)), mark{}
	for _, ref := range slices.Sorted(maps.Keys(n.refs)) {
		f, err := n.find(ref, next)
		var text []byte
		if err == nil {
			text, err = n.tape.appendTo(nil, f.from, min(f.to, f.from+route.MaxValueBytes+1))
		}
		if err != nil {
			return nil, err
		}
		n.capacity -= len(text)
		if n.capacity < 0 {
			return nil, errLongSymbols
		}
		texts[n.refs[ref]], next = text, mark{ref + 1, f.to}
	}
	for _, text := range texts {
		dst = appendField(dst, v2Symbol, text)
	}
	return dst, nil
}

// find looks for a symbol from the last mark before it, or from a given place if that is nearer.
func (x *symbolIndex) find(ref uint64, from mark) (span, error) {
	after, _ := slices.BinarySearchFunc(x.marks, ref+1, func(m mark, ref uint64) int { return cmp.Compare(m.ref, ref) })
	if m := x.marks[after-1]; m.at > from.at {
		from = m
	}
	for {
		f, err := x.tape.field(from.at, x.tape.whole().to)
		if err != nil || (f.tag == v2Symbol && from.ref == ref) {
			return f, err
		}
		from.at = f.to
		if f.tag == v2Symbol {
			from.ref++
		}
	}
}

func appendField(dst []byte, tag uint64, value []byte) []byte {
	return protowire.AppendBytes(binary.AppendUvarint(dst, tag), value)
}
