// Package wiretest makes the messages and files of a later release, for tests.
package wiretest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"harborline.example/tidemark/internal/wire"
)

// Two fields that no decoder knows.
const (
	Required = wire.Optional - 1
	Optional = wire.Optional + 999
)

// Path leads to a value that has fields. The empty path is the whole message, and {6} is each value of its field 6.
type Path []wire.Field

// With returns b with one more field at the end of each value that path leads to.
func With(t testing.TB, b []byte, path Path, extra wire.Field) (out []byte) {
	if len(path) == 0 {
		return extra.AppendText(slices.Clone(b), "from a later release")
	}
	for rest := b; len(rest) > 0; {
		number, _, size := protowire.ConsumeField(rest)
		require.Positive(t, size)
		if wire.Field(number) == path[0] {
			value, _ := protowire.ConsumeBytes(rest[protowire.SizeTag(number):])
			out = path[0].AppendBytes(out, With(t, value, path[1:], extra))
		} else {
			out = append(out, rest[:size]...)
		}
		rest = rest[size:]
	}
	require.NotEqual(t, b, out, "the example has no field %d", path[0])
	return out
}

// RequireSkips checks that a decoder skips an unknown optional field and refuses a required one, at the top of b and at each
// nested path. recode decodes a message and encodes it again.
func RequireSkips(t testing.TB, b []byte, recode func([]byte) ([]byte, error), nested ...Path) {
	t.Helper()
	for _, path := range append(nested, nil) {
		require.Equal(t, b, recodeGrown(t, b, path, recode), "at %v", path)
	}
}

// RequireKeeps is RequireSkips for a decoder that passes unknown optional fields on.
func RequireKeeps(t testing.TB, b []byte, recode func([]byte) ([]byte, error), nested ...Path) {
	t.Helper()
	for _, path := range append(nested, nil) {
		require.Equal(t, With(t, b, path, Optional), recodeGrown(t, b, path, recode), "at %v", path)
	}
}

func recodeGrown(t testing.TB, b []byte, path Path, recode func([]byte) ([]byte, error)) []byte {
	t.Helper()
	_, err := recode(With(t, b, path, Required))
	require.ErrorIs(t, err, wire.ErrVersion, "at %v", path)
	require.False(t, wire.IsDamage(err), "at %v: %v", path, err)
	again, err := recode(With(t, b, path, Optional))
	require.NoError(t, err, "at %v", path)
	return again
}
