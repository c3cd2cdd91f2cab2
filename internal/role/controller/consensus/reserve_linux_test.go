package consensus

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTheLogGrowsIntoItsReserve(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, logFile)
	stat := func() (s unix.Stat_t) {
		require.NoError(t, unix.Stat(path, &s))
		return s
	}
	store, err := openStore(dir, func([]byte) error { return nil })
	require.NoError(t, err)
	defer store.Close()
	err = reserve(path, stat().Size)
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip("this file system cannot allocate ahead")
	}
	require.NoError(t, err)

	before := stat()
	for i := range uint64(8) {
		require.NoError(t, store.StoreLog(&raft.Log{Index: i + 1, Data: make([]byte, 1<<20)}))
	}
	after := stat()
	require.Greater(t, after.Size, before.Size+8<<20)
	require.InDelta(t, before.Blocks*512, after.Blocks*512, 64<<10, "the log neither takes blocks nor gives up its reserve")
}
