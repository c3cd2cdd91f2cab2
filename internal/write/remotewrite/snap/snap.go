// Package snap decompresses snappy blocks of remote write. Those are short copies and literals in no regular order, on which
// a decoder that branches by kind and length spends most of its time in mispredictions.
package snap

import (
	"encoding/binary"

	"github.com/klauspost/compress/s2"
)

// reach is how many bytes the fast loop moves for each element, whatever its length.
const reach = 64

// Decode is s2.Decode for a dst that has exactly the decoded length.
func Decode(dst, src []byte) error {
	if hasFastLoop() && decodeUsual(dst, src) {
		return nil
	}
	_, err := s2.Decode(dst, src)
	return err
}

// decodeUsual reports false if the block is malformed, or has an extension of S2.
func decodeUsual(dst, src []byte) bool {
	size, s := binary.Uvarint(src)
	if s <= 0 || s > binary.MaxVarintLen32 || size != uint64(len(dst)) {
		return false
	}
	d, ok := 0, true
	for ok && s < len(src) {
		d, s = fastLoop(dst, src, d, s)
		d, s, ok = element(dst, src, d, s)
	}
	return ok && d == len(dst)
}

// element decodes the element at src[s] to dst[d], and returns the places that follow.
func element(dst, src []byte, d, s int) (_, _ int, ok bool) {
	kind, high := src[s]&3, int(src[s]>>2)
	fieldBytes := [4]int{max(high-59, 0), 1, 2, 4}[kind]
	s++
	if fieldBytes > len(src)-s {
		return 0, 0, false
	}
	var field uint64
	for i, b := range src[s : s+fieldBytes] {
		field |= uint64(b) << (8 * i)
	}
	s += fieldBytes

	length, back := uint64(high+1), field
	switch {
	case kind == 0 && fieldBytes > 0:
		length = field + 1
	case kind == 1:
		length = uint64(high&7 + 4)
		back |= uint64(high >> 3 << 8)
	}
	if length > uint64(len(dst)-d) {
		return 0, 0, false
	}
	out := dst[d : d+int(length)]
	if kind == 0 {
		return d + len(out), s + len(out), copy(out, src[s:]) == len(out)
	}
	if back == 0 || back > uint64(d) {
		return 0, 0, false
	}
	for n := 0; n < len(out); { // A copy may overlap what it makes.
		n += copy(out[n:], dst[d-int(back):d+n])
	}
	return d + len(out), s, true
}
