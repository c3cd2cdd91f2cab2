package wal

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBothWaysToWriteLeaveTheSameFile(t *testing.T) {
	ordinary := func(f *os.File, b []byte, offset int64) error { return writeThenSync(f, b, offset, (*os.File).Sync) }
	for _, write := range []func(*os.File, []byte, int64) error{ordinary, writeDurably} {
		path := filepath.Join(t.TempDir(), "segment")
		f, err := os.Create(path)
		require.NoError(t, err)
		require.NoError(t, write(f, []byte("first"), 2))
		require.NoError(t, write(f, []byte("second"), 5))
		require.NoError(t, f.Close())
		require.ErrorIs(t, write(f, []byte("closed"), 0), os.ErrClosed)

		f, err = os.Open(path)
		require.NoError(t, err)
		require.ErrorIs(t, write(f, []byte("read-only"), 0), syscall.EBADF)
		require.NoError(t, f.Close())

		got, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, "\x00\x00firsecond", string(got))
	}
}
