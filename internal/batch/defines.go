package batch

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/wire"
)

// This file encodes the label sets that an entry defines. The series of one target differ in a label or two, so a define leaves
// out each label that the previous define has in the same position. Here a "pair" is a label's name and value.
//
// For example, after {__name__="x", job="j", le="1"}, the define {__name__="x", job="j", le="2"} is sharingMark, the count 3, the
// bit mask 0b011 of shared positions, and le="2".
const (
	// sharingMark begins a define that shares labels. Any other define begins with its count of labels.
	sharingMark = 0
	// These bound what a few bytes of an entry can decode to.
	maxSharingLabels = 64
	maxSharedPair    = 128 // bytes
)

// defineWriter is the section of defines.
type defineWriter struct {
	section
	last, spare []byte // as wire.AppendLabels wrote them
}

func (w *defineWriter) reset() {
	w.section.reset()
	w.last = w.last[:0]
}

func (w *defineWriter) define(lset labels.Labels) {
	previous, whole := w.last, wire.AppendLabels(w.spare[:0], lset)
	w.last = whole
	w.spare = previous

	var room [512]byte
	count, shared, own := compareLabels(room[:0], whole, previous)
	if shared == 0 && count != sharingMark {
		w.add(append(w.data, whole...))
		return
	}
	data := binary.AppendUvarint(append(w.data, sharingMark, byte(count)), shared)
	w.add(append(data, own...))
}

// compareLabels returns the number of pairs in a set, and a mask of those that it may take from another. It appends the rest to own.
func compareLabels(own, set, other []byte) (count int, shared uint64, _ []byte) {
	count, set = cutCount(set)
	otherCount, other := cutCount(other)
	if max(count, otherCount) > maxSharingLabels {
		return count, 0, nil
	}
	for i := range min(count, otherCount) {
		size := pairSize(set)
		if size <= maxSharedPair && bytes.HasPrefix(other, set[:size]) {
			shared |= 1 << i
			other = other[size:]
		} else {
			own = append(own, set[:size]...)
			other = other[pairSize(other):]
		}
		set = set[size:]
	}
	return count, shared, append(own, set...)
}

func cutCount(data []byte) (int, []byte) {
	count, size := binary.Uvarint(data)
	return int(count), data[size:]
}

// pairSize takes well-formed pairs, and returns the size of the first.
func pairSize(data []byte) int {
	if size := wire.ShortPairSize(data); size != 0 {
		return size
	}
	name, rest := cutCount(data)
	value, rest := cutCount(rest[name:])
	return len(data) - len(rest) + value
}

// defineReader decodes defines in order. Its fields describe the previous define, from which the next may take labels.
type defineReader struct {
	size     int // of its labels
	count    int
	sizes    [maxSharingLabels]int // of its pairs, if any is sharable
	sharable uint64
	long     uint64 // the pairs with a length of more than one byte

	// spells is false if the defines are only validated. Otherwise they are written out in full, and text[:end] ends with the last.
	spells bool
	text   []byte
	end    int
}

// readDefines counts and validates the defines and, unless b is nil, appends them to b. It returns the size of their labels too.
func readDefines(r *wire.Reader, b *Batch) (n, labelBytes int) {
	n = r.Count()
	if n == 0 {
		return 0, 0
	}
	d := defineReader{spells: b != nil}
	if d.spells {
		d.text = b.text[:cap(b.text)]
	}
	for range n {
		d.next(r)
		if r.Err() != nil {
			break
		}
		labelBytes += d.size
		if d.spells {
			b.Defines = append(b.Defines, d.labels())
		}
	}
	if d.spells {
		b.text = d.text[:d.end]
	}
	return n, labelBytes
}

// labels returns the last define, which may share the memory of text.
func (d *defineReader) labels() labels.Labels {
	raw := unsafe.String(unsafe.SliceData(d.text[d.end-d.size:]), d.size)
	if d.long == 0 {
		return wire.ShortLabelsOf(raw, d.count)
	}
	return wire.LabelsOf(raw, d.count)
}

// next reads a define of either form.
func (d *defineReader) next(r *wire.Reader) {
	own, count := r.SkipLabels()
	var shared uint64
	if count == sharingMark {
		count = int(r.Byte())
		shared = r.Uvarint()
		if count > maxSharingLabels || shared&^(d.sharable&(1<<count-1)) != 0 {
			r.Failf("a define shares labels that the one before does not have")
			return
		}
		own = r.SkipPairs(count - bits.OnesCount64(shared))
	}
	if r.Err() != nil {
		return
	}
	d.reserve(d.size + len(own))
	d.count = count
	if count <= maxSharingLabels {
		d.merge(shared, own)
		return
	}
	d.size = len(own)
	d.sharable = 0
	d.long = math.MaxUint64
	d.spell(0, 0, own)
}

// merge makes the next define of some of the last one's pairs, and of well-formed pairs for its other positions.
func (d *defineReader) merge(shared uint64, own []byte) {
	// The shared pairs in text[from:to] are still to be spelled.
	from := d.end - d.size
	to := from
	d.size = len(own)
	d.sharable = shared
	d.long &= shared
	for i, old := range d.sizes[:d.count] {
		if shared>>i&1 != 0 {
			to += old
			d.size += old
			continue
		}
		size := wire.ShortPairSize(own)
		if size == 0 {
			size = pairSize(own)
			d.long |= 1 << i
		}
		if size <= maxSharedPair {
			d.sharable |= 1 << i
		}
		d.sizes[i] = size
		d.spell(from, to, own[:size])
		own = own[size:]
		to += old
		from = to
	}
	d.spell(from, to, nil)
}

// spell adds a part of text to its end, and then some pairs. An empty part may lie anywhere.
func (d *defineReader) spell(from, to int, pairs []byte) {
	if !d.spells {
		return
	}
	if from < to {
		d.end += copy(d.text[d.end:], d.text[from:to])
	}
	d.end += copy(d.text[d.end:], pairs)
}

// reserve makes room in text for so many more bytes. The defines before the last stay where they are.
func (d *defineReader) reserve(size int) {
	if d.spells && len(d.text)-d.end < size {
		last := d.text[d.end-d.size : d.end]
		d.text = make([]byte, max(2*len(d.text), d.size+size))
		d.end = copy(d.text, last)
	}
}
