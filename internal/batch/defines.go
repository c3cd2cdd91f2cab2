package batch

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/wire"
)

// The series of one target differ in a label or two. So a define leaves out the pairs of a name and a value that the define
// before has in the same position.
const (
	// sharingMark begins such a define, in the place of a whole one's count.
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
	if name := int(data[0]); name < 0x80 && data[1+name] < 0x80 {
		return 2 + name + int(data[1+name])
	}
	name, rest := cutCount(data)
	value, rest := cutCount(rest[name:])
	return len(data) - len(rest) + value
}

// defineReader has the pairs of the last define, where the entry spells them out.
type defineReader struct {
	pairs    [maxSharingLabels][]byte
	sharable uint64
	whole    [1][]byte // a define that shares none
}

// encodedDefines is an entry's defines, as wire.AppendLabels writes them.
type encodedDefines struct {
	lazily bool
	list   [][]byte
	text   []byte // that they lie in. When it grows, the earlier ones keep the old memory
}

// EncodedDefines returns each of the entry's defines as wire.AppendLabels writes it. They are valid until the next Decode.
func (b *Batch) EncodedDefines() [][]byte {
	e := &b.encoded
	for _, lset := range b.Defines[min(len(e.list), len(b.Defines)):] {
		from := len(e.text)
		e.text = wire.AppendLabels(e.text, lset)
		e.list = append(e.list, e.text[from:])
	}
	return e.list
}

// buildDefines fills Defines after DecodeLazily.
func (b *Batch) buildDefines() {
	for _, encoded := range b.encoded.list[min(len(b.Defines), len(b.encoded.list)):] {
		count, raw := cutCount(encoded)
		b.Defines = append(b.Defines, wire.LabelsOf(string(raw), count))
	}
}

// MetricOf returns the metric's name in one of EncodedDefines, or nil.
func MetricOf(encoded []byte) []byte {
	const name = "\x08" + model.MetricNameLabel
	for _, pairs := cutCount(encoded); len(pairs) > 0; {
		size := pairSize(pairs)
		if value, ok := bytes.CutPrefix(pairs[:size], []byte(name)); ok {
			_, value = cutCount(value)
			return value
		}
		pairs = pairs[size:]
	}
	return nil
}

// readDefines counts and validates the defines and, unless b is nil, appends them to b. It returns the size of their labels too.
func readDefines(r *wire.Reader, b *Batch) (n, labelBytes int) {
	n = r.Count()
	if n == 0 {
		return 0, 0
	}
	var (
		d    defineReader
		room [1024]byte
	)
	for range n {
		pairs, count := d.next(r)
		if r.Err() != nil {
			break
		}
		for _, some := range pairs {
			labelBytes += len(some)
		}
		switch {
		case b == nil:
		case b.encoded.lazily:
			e := &b.encoded
			from := len(e.text)
			e.text = appendAll(binary.AppendUvarint(e.text, uint64(count)), pairs)
			e.list = append(e.list, e.text[from:])
		default:
			b.Defines = append(b.Defines, wire.LabelsOf(string(appendAll(room[:0], pairs)), count))
		}
	}
	return n, labelBytes
}

func appendAll(dst []byte, pieces [][]byte) []byte {
	for _, piece := range pieces {
		dst = append(dst, piece...)
	}
	return dst
}

// next is wire.Reader.SkipLabels for a define of either form. It returns the pairs in pieces, which are valid until the next call.
func (d *defineReader) next(r *wire.Reader) (pairs [][]byte, count int) {
	raw, count := r.SkipLabels()
	if r.Err() != nil {
		return nil, 0
	}
	if count != sharingMark {
		d.sharable = 0
		if count <= maxSharingLabels {
			d.take(raw, 1<<count-1)
		}
		d.whole[0] = raw
		return d.whole[:], count
	}

	count = int(r.Byte())
	shared := r.Uvarint()
	all := uint64(1)<<count - 1
	if count > maxSharingLabels || shared&^(d.sharable&all) != 0 {
		r.Failf("a define shares labels that the one before does not have")
		return nil, 0
	}
	own := r.SkipPairs(count - bits.OnesCount64(shared))
	if r.Err() != nil {
		return nil, 0
	}
	d.sharable = shared
	d.take(own, all&^shared)
	return d.pairs[:count], count
}

// take gives well-formed pairs to some positions, in order.
func (d *defineReader) take(pairs []byte, positions uint64) {
	for ; positions != 0; positions &= positions - 1 {
		i, size := bits.TrailingZeros64(positions), pairSize(pairs)
		d.pairs[i] = pairs[:size]
		pairs = pairs[size:]
		if size <= maxSharedPair {
			d.sharable |= 1 << i
		}
	}
}
