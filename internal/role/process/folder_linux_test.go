package process

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestANewOwnerOrLinkDoesNotMakeAnotherFolder(t *testing.T) {
	path := filepath.Join(t.TempDir(), identityFile)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	first, err := madeAt(path)
	require.NoError(t, err)
	time.Sleep(20 * time.Millisecond) // a file system's clock moves in steps
	require.NoError(t, os.Chown(path, os.Getuid(), os.Getgid()))
	require.NoError(t, os.Link(path, path+".link"))
	later, err := madeAt(path)
	require.NoError(t, err)
	var x unix.Statx_t
	keepsBirth := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &x) == nil && x.Mask&unix.STATX_BTIME != 0 && x.Btime.Sec != 0
	require.Equal(t, keepsBirth, later.Equal(first))
}
