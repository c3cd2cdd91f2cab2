package block

import "encoding/binary"

// Input is a cursor for the decoders on the scan path. Unlike wire.Reader it is a small value, builds no error, and
// lets bit unpacking read ahead. After a failure every read gives zero.
type Input struct {
	rest   []byte
	failed bool
}

// NewInput reads from b, which it does not copy.
func NewInput(b []byte) Input { return Input{rest: b} }

// Len is the number of unread bytes.
func (in *Input) Len() int { return len(in.rest) }

// Fail marks the input as damaged.
func (in *Input) Fail() { in.rest, in.failed = nil, true }

// Err is ErrCorrupt after a failure.
func (in *Input) Err() error {
	if in.failed {
		return ErrCorrupt
	}
	return nil
}

// Take returns the next n bytes.
func (in *Input) Take(n int) []byte {
	if uint(n) > uint(len(in.rest)) {
		in.Fail()
		return nil
	}
	p := in.rest[:n]
	in.rest = in.rest[n:]
	return p
}

// Bytes returns a length and then that many bytes.
func (in *Input) Bytes() []byte { return in.Take(int(in.Uvarint())) }

// Byte returns one byte.
func (in *Input) Byte() byte {
	if len(in.rest) == 0 {
		in.failed = true
		return 0
	}
	b := in.rest[0]
	in.rest = in.rest[1:]
	return b
}

// Uint32 returns four bytes, little-endian.
func (in *Input) Uint32() uint32 {
	if p := in.Take(4); p != nil {
		return binary.LittleEndian.Uint32(p)
	}
	return 0
}

// Uint64 returns eight bytes, little-endian.
func (in *Input) Uint64() uint64 { return uint64(in.Uint32()) | uint64(in.Uint32())<<32 }

// Uvarint returns an unsigned integer.
func (in *Input) Uvarint() uint64 {
	var x uint64
	for i, b := range in.rest {
		x |= uint64(b&0x7f) << (7 * uint(i) & 63)
		if b < 0x80 {
			in.rest = in.rest[i+1:]
			return x
		}
	}
	in.Fail()
	return 0
}

// Varint returns a signed integer.
func (in *Input) Varint() int64 {
	u := in.Uvarint()
	return int64(u>>1) ^ -int64(u&1)
}
