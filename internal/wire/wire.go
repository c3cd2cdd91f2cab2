// Package wire holds the primitives that every Tidemark frame and small file is built from.
//
// Encoders append to a slice that the caller owns; integers use encoding/binary's Append functions. A Reader never
// panics and never allocates more than its input could hold. Its first error sticks and later reads give zero values,
// so a caller decodes a whole message and checks Err once.
//
// Whatever a later release may add to is made of fields: numbered ones (see Field), or named ones where speed matters less (see JSON).
// The values of numbered fields are packed by hand.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/prometheus/prometheus/model/labels"
	"google.golang.org/protobuf/encoding/protowire"
)

// ErrMalformed is the cause of every decoding error, except for those of ErrVersion.
var ErrMalformed = errors.New("malformed data")

// AppendString appends s after its length.
func AppendString(b []byte, s string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

// AppendStrings appends the strings after their number.
func AppendStrings(b []byte, ss []string) []byte {
	b = binary.AppendUvarint(b, uint64(len(ss)))
	for _, s := range ss {
		b = AppendString(b, s)
	}
	return b
}

// AppendBytes appends p after its length.
func AppendBytes(b, p []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(p))), p...)
}

// AppendFloat appends the eight bytes of f, little-endian.
func AppendFloat(b []byte, f float64) []byte {
	return binary.LittleEndian.AppendUint64(b, math.Float64bits(f))
}

// AppendBool appends one byte.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendMatchers appends the number of matchers, then each type, name and value.
func AppendMatchers(b []byte, ms []*labels.Matcher) []byte {
	b = binary.AppendUvarint(b, uint64(len(ms)))
	for _, m := range ms {
		b = AppendString(AppendString(append(b, byte(m.Type)), m.Name), m.Value)
	}
	return b
}

// Reader decodes one message.
type Reader struct {
	b        []byte
	err      error
	wireType protowire.Type // of the field that Fields has last yielded
}

// NewReader reads from b, which it does not copy.
func NewReader(b []byte) *Reader { return &Reader{b: b} }

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Done is Err, and also an error if bytes are left.
func (r *Reader) Done() error {
	if len(r.b) > 0 {
		r.Failf("%d bytes after the end", len(r.b))
	}
	return r.err
}

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.b) }

// Failf records an error, unless there is one already.
func (r *Reader) Failf(format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
	}
	r.b = nil
}

// Version reads one byte and fails unless it is want.
func (r *Reader) Version(want byte) {
	if got := r.Byte(); got != want {
		r.Failf("format version %d, expected %d", got, want)
	}
}

// Uvarint reads an unsigned integer.
func (r *Reader) Uvarint() uint64 {
	b := r.b
	switch {
	case len(b) > 0 && b[0] < 0x80:
		r.b = b[1:]
		return uint64(b[0])
	case len(b) > 1 && b[1] < 0x80:
		r.b = b[2:]
		return uint64(b[0]&0x7f) | uint64(b[1])<<7
	case len(b) > 2 && b[2] < 0x80:
		r.b = b[3:]
		return uint64(b[0]&0x7f) | uint64(b[1]&0x7f)<<7 | uint64(b[2])<<14
	}
	v, n := protowire.ConsumeVarint(b)
	if n <= 0 {
		r.Failf("bad integer")
		return 0
	}
	r.b = b[n:]
	return v
}

// Varint reads a signed integer.
func (r *Reader) Varint() int64 {
	u := r.Uvarint()
	return int64(u>>1) ^ -int64(u&1)
}

// Take returns the next n bytes without copying, or nil if there are fewer.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > len(r.b) {
		r.Failf("cut short")
		return nil
	}
	p := r.b[:n:n]
	r.b = r.b[n:]
	return p
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	b := r.b
	if len(b) == 0 {
		r.Failf("cut short")
		return 0
	}
	r.b = b[1:]
	return b[0]
}

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Uint64 reads eight bytes, little-endian.
func (r *Reader) Uint64() uint64 {
	if p := r.Take(8); p != nil {
		return binary.LittleEndian.Uint64(p)
	}
	return 0
}

// Float reads what AppendFloat wrote.
func (r *Reader) Float() float64 { return math.Float64frombits(r.Uint64()) }

// Count reads the number of items that follow. Each must take at least a byte, which bounds what a caller allocates.
func (r *Reader) Count() int {
	n := r.Uvarint()
	if n > uint64(len(r.b)) {
		r.Failf("%d items in %d bytes", n, len(r.b))
		return 0
	}
	return int(n)
}

// Bytes reads what AppendBytes wrote, without copying.
func (r *Reader) Bytes() []byte { return r.Take(r.Count()) }

// String reads what AppendString wrote.
func (r *Reader) String() string { return string(r.Bytes()) }

// Strings reads what AppendStrings wrote.
func (r *Reader) Strings() []string {
	var ss []string
	for range r.Count() {
		ss = append(ss, r.String())
	}
	return ss
}

// SkipLabels checks what AppendLabels wrote, and returns the encoding of its n labels.
func (r *Reader) SkipLabels() (raw []byte, n int) {
	n = r.Count()
	return r.SkipPairs(n), n
}

// SkipPairs is SkipLabels for so many names and values with no count before them.
func (r *Reader) SkipPairs(n int) (raw []byte) {
	start := r.b
	for range 2 * n {
		if b := r.b; len(b) > 0 && b[0] < 0x80 && int(b[0]) < len(b) {
			r.b = b[1+b[0]:]
		} else {
			r.skipLongString()
		}
	}
	return start[:len(start)-len(r.b)]
}

// skipLongString refuses a length that takes more bytes than it needs, since a series' key is a hash of its encoded labels.
func (r *Reader) skipLongString() {
	before := len(r.b)
	size := len(r.Bytes())
	switch {
	case r.Err() != nil:
	case size > maxLabelBytes:
		r.Failf("label too long")
	case before-len(r.b) != protowire.SizeBytes(size):
		r.Failf("a label's length is padded")
	}
}

// maxLabelBytes is the longest name or value that labels.Labels holds without panicking.
const maxLabelBytes = 1<<24 - 1
