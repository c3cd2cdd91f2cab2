package keys

import (
	"bytes"
)

// MaxLabels is the most labels that a Walker takes of one series.
const MaxLabels = 64

// labelTag begins each label of a series in remote write 1.0.
const labelTag = 0x0a

// A Walker hashes a label itself only if it has from shortestHashed to longestHashed bytes.
const shortestHashed, longestHashed = 8, 127

// Names is a filter of label names: a bit for each length and first byte, so it also passes "pid" if it has "pod".
type Names [32]uint32

// Add adds a name, which must not be empty.
func (n *Names) Add(name string) { n[len(name)%32] |= 1 << (name[0] % 32) }

// MayHave reports whether a name, which must not be empty, may have been added.
func (n *Names) MayHave(name string) bool { return n[len(name)%32]>>(name[0]%32)&1 != 0 }

// A Walker adds up the keys of the labels of one series after another, in a message of remote write 1.0. Neighbours mostly
// differ in a few labels, so it hashes only a label that is not the last one seen at its position.
//
// It adds up only plain labels. The others are special, and left to the caller: those with one of some names, those that are
// empty, very short or long, and those that are not encoded as senders do. The layout is known to walkAVX2.
type Walker struct {
	// Of the last series. The masks have a bit for each position.
	Sum     Key // of the plain labels
	Count   int
	Special uint64
	Changed uint64 // the labels that are not the last seen at their positions

	secret  *secret
	names   Names
	message []byte

	// Of the last label seen at each position.
	seen, notPlain uint64
	starts         [MaxLabels]uint32 // of its field in message
	keys           [MaxLabels]Key    // if it has a length that is hashed
	terms          [MaxLabels]Key    // its key if it is plain, and otherwise zero
}

// Reset begins a message. Labels with some names will be special.
func (w *Walker) Reset(h Hasher, names *Names, message []byte) {
	w.secret = h.secret
	w.names = *names
	w.message = message
	w.seen = 0
	clear(w.starts[:])
}

// Walk takes the leading labels of the series at message[from:to], and returns where those end. Each series must come after the last.
func (w *Walker) Walk(from, to int) (end int) {
	if canWalkFast(len(w.message) - to) {
		return walkFast(w, from, to)
	}
	return w.walkSlowly(from, to)
}

// walkSlowly is the portable twin of walkFast.
func (w *Walker) walkSlowly(at, to int) (end int) {
	w.Sum, w.Count, w.Changed = Key{}, 0, 0
	for ; w.Count < MaxLabels; w.Count++ {
		label, rest, ok := CutField(w.message[at:to], labelTag)
		if !ok {
			break
		}
		position, bit := w.Count, uint64(1)<<w.Count
		field := w.message[at : to-len(rest)]
		if w.seen&bit == 0 || !bytes.HasPrefix(w.message[w.starts[position]:], field) {
			w.Changed |= bit
			w.hash(position, label)
		}
		w.seen |= bit
		w.starts[position] = uint32(at)
		w.Sum = w.Sum.Plus(w.terms[position])
		at += len(field)
	}
	w.Special = w.notPlain & (1<<w.Count - 1)
	return at
}

func (w *Walker) hash(position int, label []byte) {
	w.notPlain |= 1 << position
	w.terms[position] = Key{}
	if !isHashed(label) {
		return
	}
	w.keys[position] = w.secret.sum(label)
	name, value, ok := CutLabel(label)
	if ok && len(name) > 0 && len(value) > 0 && !w.names.MayHave(string(name)) {
		w.notPlain &^= 1 << position
		w.terms[position] = w.keys[position]
	}
}

func isHashed(label []byte) bool { return len(label) >= shortestHashed && len(label) <= longestHashed }

// Label returns the last series' encoded label at a position, and its key.
func (w *Walker) Label(position int) ([]byte, Key) {
	label, _, _ := CutField(w.message[w.starts[position]:], labelTag)
	if isHashed(label) {
		return label, w.keys[position]
	}
	return label, Hasher{w.secret}.Sum(label)
}

// CutLabel returns false unless a label is encoded as senders do. Only then is its Sum that of Hasher.Label, or it has no value.
func CutLabel(label []byte) (name, value []byte, ok bool) {
	name, rest, ok := CutField(label, nameTag)
	if !ok || len(rest) == 0 {
		return name, nil, ok
	}
	value, rest, ok = CutField(rest, valueTag)
	return name, value, ok && len(rest) == 0
}

// CutField cuts off a leading protobuf field that has some tag, and a length of up to two bytes in its shortest form.
func CutField(data []byte, tag byte) (value, rest []byte, ok bool) {
	if len(data) < 2 || data[0] != tag {
		return nil, nil, false
	}
	from, size := 2, int(data[1])
	if size >= 0x80 {
		if len(data) < 3 || data[2]-1 >= 0x7f {
			return nil, nil, false
		}
		from, size = 3, size&0x7f|int(data[2])<<7
	}
	if from+size > len(data) {
		return nil, nil, false
	}
	return data[from : from+size], data[from+size:], true
}
