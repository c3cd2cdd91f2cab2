package wire

import (
	"encoding/binary"
	"strings"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
)

// Prometheus' default label set is one string, of each name and value after a byte that gives its length. While all are
// under 128 bytes, that is this package's encoding too, so a set is copied and not taken apart.
const labelsAreFlat = labels.ImplementationName == "stringlabels"

// shortStrings counts the strings in flat data, and returns false if one's length takes more than a byte.
func shortStrings(data string) (n int, ok bool) {
	at := 0
	for ; at < len(data) && data[at] < 0x80; n++ {
		at += 1 + int(data[at])
	}
	return n, at == len(data)
}

// AppendLabels appends a count and that many names and values.
func AppendLabels(b []byte, ls labels.Labels) []byte {
	if raw, n, ok := RawLabels(ls); ok {
		return append(binary.AppendUvarint(b, uint64(n)), raw...)
	}
	return appendEachLabel(b, ls)
}

// RawLabels undoes LabelsOf, if that takes no copy.
func RawLabels(ls labels.Labels) (raw string, n int, ok bool) {
	if !labelsAreFlat {
		return "", 0, false
	}
	raw = *(*string)(unsafe.Pointer(&ls))
	n, ok = shortStrings(raw)
	return raw, n / 2, ok
}

// LabelBytes returns what ls.Bytes does, with no copy if it can. The caller must not change it.
func LabelBytes(ls labels.Labels) []byte {
	if !labelsAreFlat {
		return ls.Bytes(nil)
	}
	data := *(*string)(unsafe.Pointer(&ls))
	return unsafe.Slice(unsafe.StringData(data), len(data))
}

func appendEachLabel(b []byte, ls labels.Labels) []byte {
	b = binary.AppendUvarint(b, uint64(ls.Len()))
	ls.Range(func(l labels.Label) { b = AppendString(AppendString(b, l.Name), l.Value) })
	return b
}

// Labels reads what AppendLabels wrote. The result shares no memory with the input.
func (r *Reader) Labels() labels.Labels {
	raw, n := r.SkipLabels()
	if r.err != nil {
		return labels.EmptyLabels()
	}
	return LabelsOf(string(raw), n)
}

// LabelsOf returns the n labels whose names and values AppendLabels wrote as raw, which must be well formed.
func LabelsOf(raw string, n int) (ls labels.Labels) {
	if !labelsAreFlat {
		return buildLabels([]byte(raw), n)
	}
	if _, ok := shortStrings(raw); !ok {
		raw = flatten(raw)
	}
	*(*string)(unsafe.Pointer(&ls)) = raw
	return ls
}

// In a flat label set, a length under flatLong takes one byte. Any other is flatLong and three bytes, the lowest first.
const flatLong = 255

// FlatSize returns what a name or a value adds to labels.Labels.ByteSize.
func FlatSize(s string) int {
	if len(s) < flatLong {
		return 1 + len(s)
	}
	return 4 + len(s)
}

// flatten gives well-formed strings the lengths of a flat label set. A container's cgroup is over 127 bytes long, so this is
// the way of every series of cAdvisor.
func flatten(raw string) string {
	data := unsafe.Slice(unsafe.StringData(raw), len(raw))
	var flat strings.Builder
	flat.Grow(len(raw))
	for len(data) > 0 {
		n, size := binary.Uvarint(data)
		if n >= 1<<24 {
			panic("wire: a label is too long for a label set")
		}
		if n < flatLong {
			flat.WriteByte(byte(n))
		} else {
			flat.Write([]byte{flatLong, byte(n), byte(n >> 8), byte(n >> 16)})
		}
		flat.Write(data[size:][:n])
		data = data[size:][n:]
	}
	return flat.String()
}

func buildLabels(raw []byte, n int) labels.Labels {
	in := NewReader(raw)
	scratch := labels.NewScratchBuilder(n)
	for range n {
		scratch.Add(in.String(), in.String())
	}
	return scratch.Labels()
}

// PackLabels moves n label sets into one piece of memory. The collector marks that far faster than a piece for each, but any of
// the sets then keeps it all alive.
func PackLabels(n int, at func(i int) *labels.Labels) {
	if !labelsAreFlat {
		return
	}
	size := 0
	for i := range n {
		size += int(at(i).ByteSize())
	}
	var all strings.Builder
	all.Grow(size)
	for i := range n {
		data, from := (*string)(unsafe.Pointer(at(i))), all.Len()
		all.WriteString(*data)
		*data = all.String()[from:]
	}
}
