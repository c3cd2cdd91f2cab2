package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeKeys(f *testing.F) {
	f.Add([]byte("a key...another.and a rest"))
	f.Fuzz(func(t *testing.T, b []byte) {
		whole := b[:len(b)/keyBytes*keyBytes]
		require.Equal(t, string(whole), string(encodeKeys(decodeKeys(b))))
	})
}
