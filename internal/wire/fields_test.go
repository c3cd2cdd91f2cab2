package wire_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/testing/protopack"

	"harborline.example/tidemark/internal/wire"
)

func TestFieldsAreProtocolBuffers(t *testing.T) {
	b := wire.Field(1).AppendUint(nil, 300)
	b = wire.Field(2).AppendInt(b, -5)
	b = wire.Field(3).AppendBool(b, true)
	b = wire.Field(16).AppendText(b, "text")
	b = (wire.Optional + 1).Append(b, func(b []byte) []byte { return wire.Field(1).AppendBytes(b, []byte{0, 1}) })
	require.Equal(t, protopack.Message{
		protopack.Tag{Number: 1, Type: protopack.VarintType}, protopack.Uvarint(300),
		protopack.Tag{Number: 2, Type: protopack.VarintType}, protopack.Svarint(-5),
		protopack.Tag{Number: 3, Type: protopack.VarintType}, protopack.Bool(true),
		protopack.Tag{Number: 16, Type: protopack.BytesType}, protopack.String("text"),
		protopack.Tag{Number: 1001, Type: protopack.BytesType}, protopack.LengthPrefix{
			protopack.Tag{Number: 1, Type: protopack.BytesType}, protopack.Bytes{0, 1},
		},
	}.Marshal(), b)

	var got []any
	r := wire.NewReader(b)
	for f := range r.Fields() {
		switch f {
		case 1:
			got = append(got, r.Uvarint())
		case 2:
			got = append(got, r.Varint())
		case 3:
			got = append(got, r.Bool())
		case 16:
			got = append(got, r.Text())
		default:
			for inner := range r.Fields() {
				got = append(got, inner, r.Rest())
			}
		}
	}
	require.NoError(t, r.Done())
	require.Equal(t, []any{uint64(300), int64(-5), true, "text", wire.Field(1), []byte{0, 1}}, got)
}

func TestZeroValuesAreNotWritten(t *testing.T) {
	const f wire.Field = 1
	require.Empty(t, f.AppendText(f.AppendBytes(f.AppendBool(f.AppendInt(f.AppendUint(nil, 0), 0), false), nil), ""))
}

func TestALengthIsRightWhateverRoomWasLeft(t *testing.T) {
	const f wire.Field = 1
	sizes := []int{1, 127, 128, 16383, 16384}
	for _, size := range sizes {
		value := bytes.Repeat([]byte("abc"), size)[:size]
		for _, room := range sizes {
			got := f.AppendLarge([]byte("before"), room, func(b []byte) []byte { return append(b, value...) })
			require.Equal(t, f.AppendBytes([]byte("before"), value), got)
		}
	}
}

func TestOnlyOptionalFieldsAreSkipped(t *testing.T) {
	skip := func(b []byte) error {
		r := wire.NewReader(b)
		r.SkipFields()
		return r.Done()
	}
	optional := (wire.Optional + 2).AppendText((wire.Optional+1).AppendUint(nil, 1<<40), "later")
	require.NoError(t, skip(optional))
	require.ErrorIs(t, skip(optional[:len(optional)-1]), wire.ErrMalformed)

	err := skip(wire.Field(40).AppendText(optional, "tenant"))
	require.ErrorIs(t, err, wire.ErrVersion)
	require.ErrorContains(t, err, "a later release wrote it")
	require.False(t, wire.IsDamage(err), "damaged files are deleted")
}

func FuzzFields(f *testing.F) {
	f.Add((wire.Optional + 1).AppendText(wire.Field(1).AppendUint(nil, 300), "text"))
	f.Fuzz(func(t *testing.T, b []byte) {
		r, size := wire.NewReader(b), 0
		for range r.Fields() {
			size += 1 + len(r.Rest())
		}
		require.LessOrEqual(t, size, len(b))
	})
}
