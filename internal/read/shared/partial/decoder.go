package partial

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/wire"
)

// decoder reads packed groups. Unlike wire.Reader it bounds each number as it reads it, and lends
// its input without copying. After a failure it has no input left, and returns zeros.
type decoder struct {
	b      []byte
	at     int // an offset, since reslicing b would cost a write barrier
	failed bool

	series []rankedSeries // the group's dictionary
}

// rankedSeries is decoded when first used, since most reads touch few steps of a group.
type rankedSeries struct {
	encoded []byte
	labels  labels.Labels
}

// maxCount bounds counts of series.
const maxCount = 1 << 40

func (d *decoder) fail() { d.at, d.failed = len(d.b), true }

func (d *decoder) left() int { return len(d.b) - d.at }

func (d *decoder) take(n int) []byte {
	if n > d.left() {
		d.fail()
		return nil
	}
	d.at += n
	return d.b[d.at-n : d.at]
}

func (d *decoder) byte() byte {
	for _, b := range d.take(1) {
		return b
	}
	return 0
}

func (d *decoder) uvarint() uint64 {
	v, n := binary.Uvarint(d.b[d.at:])
	if n <= 0 {
		d.fail()
		return 0
	}
	d.at += n
	return v
}

func (d *decoder) varint() int64 {
	v := d.uvarint()
	return int64(v>>1) ^ -int64(v&1)
}

// upTo reads a number in [0, limit].
func (d *decoder) upTo(limit int) int {
	if d.at < len(d.b) {
		if v := int(d.b[d.at]); v <= min(limit, 0x7f) {
			d.at++
			return v
		}
	}
	v := d.uvarint()
	if limit < 0 || v > uint64(limit) {
		d.fail()
		return 0
	}
	return int(v)
}

// count reads the length of a list whose items take at least a byte each.
func (d *decoder) count() int { return d.upTo(d.left()) }

func (d *decoder) bytes() []byte { return d.take(d.count()) }

// appendWord writes the bits of a float so that its trailing zeros cost nothing.
func appendWord(b []byte, w uint64) []byte { return binary.AppendUvarint(b, bits.ReverseBytes64(w)) }

func (d *decoder) word() uint64 { return bits.ReverseBytes64(d.uvarint()) }

// prefixLength turns b[start:] into a byte string with its length in front.
func prefixLength(b []byte, start int) []byte {
	var buf [binary.MaxVarintLen64]byte
	return slices.Insert(b, start, binary.AppendUvarint(buf[:0], uint64(len(b)-start))...)
}

func appendLabels(b []byte, lset labels.Labels) []byte {
	if raw, _, ok := wire.RawLabels(lset); ok {
		return wire.AppendString(b, raw)
	}
	start := len(b)
	b = append(b, 0) // Most lengths take one byte.
	lset.Range(func(l labels.Label) {
		b = append(binary.AppendUvarint(b, uint64(len(l.Name))), l.Name...)
		b = append(binary.AppendUvarint(b, uint64(len(l.Value))), l.Value...)
	})
	if n := len(b) - start - 1; n < 0x80 {
		b[start] = byte(n)
		return b
	}
	return prefixLength(slices.Delete(b, start, start+1), start)
}

// maxLabelBytes is the longest name or value that Prometheus' labels can hold.
const maxLabelBytes = 1<<24 - 1

// borrowLabels decodes labels, which may then point into encoded.
func borrowLabels(encoded []byte) (_ labels.Labels, ok bool) {
	d, n := decoder{b: encoded}, 0
	for last := ""; d.left() > 0; n++ {
		name := d.borrowString()
		d.borrowString()
		if name <= last {
			return labels.EmptyLabels(), false
		}
		last = name
	}
	if d.failed {
		return labels.EmptyLabels(), false
	}
	return wire.LabelsOf(unsafe.String(unsafe.SliceData(encoded), len(encoded)), n), true
}

func (d *decoder) borrowString() string {
	p := d.take(d.upTo(maxLabelBytes))
	return unsafe.String(unsafe.SliceData(p), len(p))
}

func (d *decoder) seriesByNumber() labels.Labels {
	i := d.upTo(len(d.series) - 1)
	if d.failed {
		return labels.EmptyLabels()
	}
	s := &d.series[i]
	if s.encoded != nil {
		lset, ok := borrowLabels(s.encoded)
		if !ok {
			d.fail()
		}
		s.encoded, s.labels = nil, lset.Copy()
	}
	return s.labels
}
