package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReuseKeepsAllButLargeIdleBuffers(t *testing.T) {
	require.Equal(t, 1<<20, cap(Reuse(make([]byte, 1<<19, 1<<20))))
	require.Equal(t, 1<<16, cap(Reuse(make([]byte, 1, 1<<16))))
	require.Empty(t, Reuse(make([]byte, 1, 1<<16)))
	require.Nil(t, Reuse(make([]int64, 1, 1<<16)))
}
