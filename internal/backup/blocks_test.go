package backup

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The first block's meta.json is a pipe, which holds the reader between the listing and the other blocks.
func TestBlocksThatAreMergedAfterTheListingAreFound(t *testing.T) {
	dir := t.TempDir()
	meta := func(block string) string { return filepath.Join(dir, block, "meta.json") }
	add := func(block string) error {
		return errors.Join(os.MkdirAll(filepath.Join(dir, block), 0o700), os.WriteFile(meta(block), []byte("{}"), 0o600))
	}
	require.NoError(t, errors.Join(add("a"), add("b"), os.Remove(meta("a")), syscall.Mkfifo(meta("a"), 0o600)))
	merged := make(chan error, 1)
	go func() {
		pipe, err := os.OpenFile(meta("a"), os.O_WRONLY, 0)
		err = errors.Join(err, add("merged"), os.RemoveAll(filepath.Join(dir, "b")), os.Remove(meta("a")), add("a"))
		_, unwritten := pipe.WriteString("{}")
		merged <- errors.Join(err, unwritten, pipe.Close())
	}()

	blocks, err := blocksIn(dir)
	require.NoError(t, errors.Join(err, <-merged))
	require.Equal(t, []Block{{Dir: filepath.Join(dir, "a")}, {Dir: filepath.Join(dir, "merged")}}, blocks)
}
