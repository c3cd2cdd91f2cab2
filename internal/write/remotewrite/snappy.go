package remotewrite

import "encoding/binary"

// snappySlack is the room that unsnappy needs past the end of its output.
const snappySlack = 64

// unsnappy decodes a snappy block, less its leading length, into all of dst but the slack. It reports whether the block
// is well formed and has that length.
//
// A series is mostly long copies of the one before it, which the libraries move eight bytes at a time in a loop whose
// end is hard to predict. No copy is longer than 64 bytes, so this moves 64 each time (journal/ingest.md).
func unsnappy(dst, src []byte) bool {
	d, size := 0, len(dst)-snappySlack
	for s := 0; s < len(src) && d <= size; {
		var word uint64 // the tag, and what follows it
		if s+8 <= len(src) {
			word = binary.LittleEndian.Uint64(src[s:])
		} else {
			var end [8]byte
			copy(end[:], src[s:])
			word = binary.LittleEndian.Uint64(end[:])
		}
		tag, arg := int(word&0xff), int(word>>8&0xffff_ffff)
		length, offset := tag>>2+1, 0
		switch tag & 3 {
		case 0: // a literal
			if s++; length <= 32 && s+32 <= len(src) {
				to, from := (*[32]byte)(dst[d:]), (*[32]byte)(src[s:])
				move16(to[:], from[:])
				move16(to[16:], from[16:])
			} else {
				if n := length - 60; n > 0 {
					s, length = s+n, arg&(1<<(8*n)-1)+1
				}
				if length > len(src)-s || length > size-d {
					return false
				}
				copy(dst[d:], src[s:s+length])
			}
			s, d = s+length, d+length
			continue
		case 1:
			s, length, offset = s+2, tag>>2&7+4, tag>>5<<8|arg&0xff
		case 2:
			s, offset = s+3, arg&0xffff
		default:
			s, offset = s+5, arg
		}
		if offset == 0 || offset > d || s > len(src) {
			return false
		}
		to, from := (*[64]byte)(dst[d:]), (*[64]byte)(dst[d-offset:])
		if d += length; offset >= 16 {
			move16(to[:], from[:])
			move16(to[16:], from[16:])
			move16(to[32:], from[32:])
			move16(to[48:], from[48:])
			continue
		}
		for i := range length { // it may repeat what it has just written
			to[i] = from[i]
		}
	}
	return d == size
}

func move16(to, from []byte) { *(*[16]byte)(to) = *(*[16]byte)(from) }
