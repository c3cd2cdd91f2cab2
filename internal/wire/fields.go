package wire

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// A Field is the number of one part of a message or a file, in Protocol Buffers' wire format. A number is never reused.
//
// A field is required unless its number is above Optional. A reader that meets a required field which it does not know fails
// with ErrVersion. Zero values are not written, so a new required field, such as a tenant, stops an older build only where it is set.
type Field int32

// Optional + n numbers a field that a reader may skip with no harm to any answer or sample, such as a timing.
const Optional Field = 1000

func (f Field) appendTag(b []byte, typ protowire.Type) []byte {
	return binary.AppendUvarint(b, protowire.EncodeTag(protowire.Number(f), typ))
}

// AppendUint appends the field unless v is 0. Reader.Uvarint reads the value.
func (f Field) AppendUint(b []byte, v uint64) []byte {
	if v == 0 {
		return b
	}
	return f.appendUint(b, v)
}

func (f Field) appendUint(b []byte, v uint64) []byte {
	return binary.AppendUvarint(f.appendTag(b, protowire.VarintType), v)
}

// AppendInt appends the field unless v is 0. Reader.Varint reads the value.
func (f Field) AppendInt(b []byte, v int64) []byte {
	if v == 0 {
		return b
	}
	return f.appendUint(b, protowire.EncodeZigZag(v))
}

// AppendBool appends the field if v is true. Reader.Bool reads the value.
func (f Field) AppendBool(b []byte, v bool) []byte {
	if !v {
		return b
	}
	return f.appendUint(b, 1)
}

// AppendBytes appends the field unless p is empty. Reader.Rest reads the value.
func (f Field) AppendBytes(b, p []byte) []byte {
	if len(p) == 0 {
		return b
	}
	return AppendBytes(f.appendTag(b, protowire.BytesType), p)
}

// AppendText appends the field unless s is empty. Reader.Text reads the value.
func (f Field) AppendText(b []byte, s string) []byte {
	if s == "" {
		return b
	}
	return AppendString(f.appendTag(b, protowire.BytesType), s)
}

// Append appends the field with the value that appendValue writes, even if that is empty. The value may be packed by hand,
// or have fields of its own.
func (f Field) Append(b []byte, appendValue func([]byte) []byte) []byte {
	b = append(f.appendTag(b, protowire.BytesType), 0)
	valueAt := len(b)
	b = appendValue(b)
	if size := len(b) - valueAt; size < 0x80 {
		b[valueAt-1] = byte(size)
		return b
	}
	return setLength(b, valueAt-1, valueAt)
}

// AppendLarge is Append for a value of about sizeHint bytes. It leaves room for such a length, and so seldom has to move the value.
func (f Field) AppendLarge(b []byte, sizeHint int, appendValue func([]byte) []byte) []byte {
	b = f.appendTag(b, protowire.BytesType)
	lengthAt := len(b)
	b = binary.AppendUvarint(b, uint64(sizeHint))
	valueAt := len(b)
	return setLength(appendValue(b), lengthAt, valueAt)
}

// AppendStart begins a field whose value, of just so many bytes, the caller writes next.
func (f Field) AppendStart(b []byte, size int) []byte {
	return binary.AppendUvarint(f.appendTag(b, protowire.BytesType), uint64(size))
}

// FieldAt reads what AppendStart has written. size is that of the whole field, of which b may hold only the start.
func FieldAt(b []byte) (f Field, size int64, ok bool) {
	number, typ, tagBytes := protowire.ConsumeTag(b)
	if tagBytes < 0 || typ != protowire.BytesType {
		return 0, 0, false
	}
	length, lengthBytes := protowire.ConsumeVarint(b[tagBytes:])
	if lengthBytes < 0 || length > math.MaxUint32 {
		return 0, 0, false
	}
	return Field(number), int64(tagBytes+lengthBytes) + int64(length), true
}

// setLength writes the length of b[valueAt:] at lengthAt. It moves the value if the length does not just fill the room between them.
func setLength(b []byte, lengthAt, valueAt int) []byte {
	size := len(b) - valueAt
	wantedAt := lengthAt + protowire.SizeVarint(uint64(size))
	if wantedAt != valueAt {
		b = append(b, make([]byte, binary.MaxVarintLen64)...)
		copy(b[wantedAt:], b[valueAt:valueAt+size])
		b = b[:wantedAt+size]
	}
	binary.PutUvarint(b[lengthAt:], uint64(size))
	return b
}

// Fields goes through the rest of r as fields. In the loop's body r holds only the field's value. The body must read all of
// the value, or call Skip. A value that has fields of its own takes a loop of its own.
//
//	for f := range r.Fields() {
//		switch f {
//		case limitField:
//			limit = r.Uvarint()
//		default:
//			r.Skip(f)
//		}
//	}
func (r *Reader) Fields() iter.Seq[Field] {
	return func(yield func(Field) bool) {
		for rest := r.b; len(rest) > 0; {
			f, size := r.enterField(rest)
			if size == 0 || !yield(f) {
				return
			}
			if len(r.b) > 0 || r.err != nil {
				r.Failf("field %d is too long", f) // An earlier error stands.
				return
			}
			rest = rest[size:]
		}
	}
}

// enterField narrows r to the value of the field that b begins with, and returns the size of the whole field, or 0 if r fails.
func (r *Reader) enterField(b []byte) (f Field, size int) {
	// Nearly every field is a tag of one byte, and then a number or a length of one or two.
	if len(b) < 2 || b[0] < 8 || b[0] >= 0x80 {
		return r.enterAnyField(b)
	}
	number, numberEnd := int(b[1]), 2
	if number >= 0x80 {
		if len(b) < 3 || b[2] >= 0x80 {
			return r.enterAnyField(b)
		}
		number, numberEnd = number&0x7f|int(b[2])<<7, 3
	}
	r.wireType = protowire.Type(b[0] & 7)
	switch end := numberEnd + number; {
	case r.wireType == protowire.BytesType && end <= len(b):
		r.b = b[numberEnd:end]
		return Field(b[0] >> 3), end
	case r.wireType == protowire.VarintType:
		r.b = b[1:numberEnd]
		return Field(b[0] >> 3), numberEnd
	}
	return r.enterAnyField(b)
}

func (r *Reader) enterAnyField(b []byte) (f Field, size int) {
	number, typ, size := protowire.ConsumeField(b)
	if size < 0 {
		r.Failf("a field: %v", protowire.ParseError(size))
		return 0, 0
	}
	_, _, tagSize := protowire.ConsumeTag(b)
	r.wireType = typ
	r.b = b[tagSize:size]
	if typ == protowire.BytesType {
		r.b, _ = protowire.ConsumeBytes(r.b)
	}
	return Field(number), size
}

// Rest returns all the unread bytes, without copying.
func (r *Reader) Rest() []byte {
	rest := slices.Clip(r.b)
	r.b = r.b[:0]
	return rest
}

// Text returns a copy of all the unread bytes.
func (r *Reader) Text() string { return string(r.Rest()) }

// Skip passes over the value of a field that the caller does not know. If the field is required, r fails with ErrVersion.
func (r *Reader) Skip(f Field) {
	if f <= Optional {
		r.Refuse(f)
	}
	r.b = nil
}

// Refuse fails r with ErrVersion, for a field that the caller neither knows nor can do without.
func (r *Reader) Refuse(f Field) { r.Fail(unknownField(f)) }

func unknownField(name any) error { return Unsupported("a required field (%v)", name) }

// Unsupported returns the ErrVersion for something that this build cannot do without knowing, such as "an entry kind (9)".
func Unsupported(format string, args ...any) error {
	return fmt.Errorf("%w: a later release wrote it, with %s that this one does not know", ErrVersion, fmt.Sprintf(format, args...))
}

// Unknown holds optional fields that a later release wrote, in their encoding, so that this build can pass them on and store them.
// It is a string so that the structs which hold it stay comparable.
type Unknown string

// Keep is Skip, and returns the whole field for the caller to append when it encodes the value again.
func (r *Reader) Keep(f Field) Unknown {
	b := f.appendTag(nil, r.wireType)
	if r.wireType == protowire.BytesType {
		b = binary.AppendUvarint(b, uint64(len(r.b)))
	}
	b = append(b, r.b...)
	r.Skip(f)
	return Unknown(b)
}

// SkipFields reads the rest of r as fields, none of which the caller knows. It lets a later release add to a value that is packed by hand.
func (r *Reader) SkipFields() {
	for f := range r.Fields() {
		r.Skip(f)
	}
}

// Enum reads a byte that is at most last. A greater one is from a later release, so r fails with ErrVersion.
func Enum[T ~uint8](r *Reader, last T) T {
	v := r.Byte()
	if T(v) > last {
		r.Fail(Unsupported("a %T (%d)", last, v))
		return 0
	}
	return T(v)
}

// Fail records the error of a nested decoder as it is, unless err is nil or r has failed already.
func (r *Reader) Fail(err error) {
	if err != nil && r.err == nil {
		r.err = err
		r.b = nil
	}
}

// Untagged reports whether b begins with a version byte, as records did up to release 0.3.0. Those bytes were all below 8, and no
// field's tag is.
func Untagged(b []byte) bool { return len(b) > 0 && b[0] < 8 }

// Extend appends a zero item to the list of a repeated field, and returns the item for the caller to decode into.
// Any spare capacity of the list must be unused.
func Extend[T any](list *[]T) *T {
	n := len(*list)
	if *list == nil {
		*list = make([]T, 1) // cheaper than growing, and many lists have one item
	} else {
		*list = slices.Grow(*list, 1)[:n+1]
	}
	return &(*list)[n]
}

// CountOf returns how often f is among the unread fields, up to a bound, for a caller that allocates their list ahead.
func (r *Reader) CountOf(f Field) (n int) {
	const most = 1024
	ahead := *r
	for rest := r.b; len(rest) > 0 && n < most; {
		next, size := ahead.enterField(rest)
		if size == 0 {
			break
		}
		rest = rest[size:]
		if next == f {
			n++
		}
	}
	return n
}
