package wire

import (
	"encoding/binary"
	"fmt"
	"iter"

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
	return f.AppendLarge(b, 0, appendValue)
}

// AppendLarge is Append for a value of about sizeHint bytes. It leaves room for such a length, and so seldom has to move the value.
func (f Field) AppendLarge(b []byte, sizeHint int, appendValue func([]byte) []byte) []byte {
	b = f.appendTag(b, protowire.BytesType)
	lengthAt := len(b)
	b = binary.AppendUvarint(b, uint64(sizeHint))
	valueAt := len(b)
	b = appendValue(b)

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
			var f Field
			f, rest = r.enterField(rest)
			if r.err != nil || !yield(f) {
				return
			}
			if len(r.b) > 0 {
				r.Failf("field %d is too long", f)
			}
		}
	}
}

// enterField narrows r to the value of the field that b begins with, and returns what follows that field.
func (r *Reader) enterField(b []byte) (f Field, rest []byte) {
	if r.err != nil {
		return 0, nil
	}
	number, typ, n := protowire.ConsumeTag(b)
	if n < 0 {
		r.Failf("bad field tag")
		return 0, nil
	}
	b = b[n:]
	r.wireType = typ
	if typ == protowire.BytesType {
		r.b, n = protowire.ConsumeBytes(b)
	} else {
		n = protowire.ConsumeFieldValue(number, typ, b)
		r.b = b[:max(n, 0)]
	}
	if n < 0 {
		r.Failf("field %d is cut short", number)
		return 0, nil
	}
	return Field(number), b[n:]
}

// Rest returns all the unread bytes, without copying.
func (r *Reader) Rest() []byte { return r.Take(len(r.b)) }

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
