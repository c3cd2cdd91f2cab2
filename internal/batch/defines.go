package batch

import (
	"bytes"
	"encoding/binary"
	"math/bits"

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
		raw, count := d.next(r, room[:0])
		if r.Err() != nil {
			break
		}
		labelBytes += len(raw)
		if b != nil {
			b.Defines = append(b.Defines, wire.LabelsOf(string(raw), count))
		}
	}
	return n, labelBytes
}

// next is wire.Reader.SkipLabels for a define of either form. The result may lie in room.
func (d *defineReader) next(r *wire.Reader, room []byte) (raw []byte, count int) {
	raw, count = r.SkipLabels()
	if r.Err() != nil {
		return nil, 0
	}
	if count != sharingMark {
		d.sharable = 0
		if count <= maxSharingLabels {
			d.take(raw, 1<<count-1)
		}
		return raw, count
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
	for _, pair := range d.pairs[:count] {
		room = append(room, pair...)
	}
	return room, count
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
