package wal

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

// mirrored writes two segments of two groups each, and returns the paths of each and of its mirror.
func mirrored(t *testing.T) (dir string, opts Options, paths [2][2]string) {
	dir, opts = filepath.Join(t.TempDir(), "log"), Options{Sync: noSync, SegmentBytes: 60, Alone: func() bool { return true }}
	l, _ := open(t, dir, opts)
	for i := range uint64(4) {
		require.NoError(t, l.Append([]Record{record(1, i+1, 9)}))
	}
	require.Len(t, l.segments, 2)
	for i, seg := range l.segments {
		paths[i] = [2]string{l.path(seg.start), l.mirrorPath(seg.start)}
	}
	return dir, opts, paths
}

func flip(t *testing.T, path string, at int) {
	b, err := os.ReadFile(path)
	require.NoError(t, err)
	b[(at+len(b))%len(b)] ^= 4
	require.NoError(t, os.WriteFile(path, b, 0o600))
}

func TestAMirroredLogLosesNothingWithOneFile(t *testing.T) {
	dir, opts, paths := mirrored(t)
	for _, path := range slices.Concat(paths[0][:], paths[1][:]) {
		whole, err := os.ReadFile(path)
		require.NoError(t, err)
		mends := func() {
			l, found := open(t, dir, opts)
			require.Len(t, found, 4)
			require.False(t, l.Damaged())
			mended, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, whole, mended)
		}
		for at := range whole {
			flip(t, path, at)
			mends()
		}
		require.NoError(t, os.Truncate(path, 20))
		mends()
	}
	require.NoError(t, os.RemoveAll(dir))
	_, found := open(t, dir, opts)
	require.Len(t, found, 4)
}

func TestAGroupThatIsLostTwiceStopsAMirroredLog(t *testing.T) {
	dir, opts, paths := mirrored(t)
	flip(t, paths[1][0], 20)
	flip(t, paths[1][1], -1)
	_, found := open(t, dir, opts)
	require.Len(t, found, 4, "each file had the group that the other lost")

	flip(t, paths[1][0], 20)
	flip(t, paths[1][1], 21)
	_, err := Open(dir, opts)
	require.ErrorContains(t, err, filepath.Base(paths[1][0]))
	for _, path := range paths[1] {
		require.NoError(t, os.Remove(path))
	}
	_, found = open(t, dir, opts)
	require.Len(t, found, 2)
}

func TestAMirrorGoesWithItsSegmentAndItsTornTail(t *testing.T) {
	dir, opts, paths := mirrored(t)
	flip(t, paths[1][0], -1)
	flip(t, paths[1][1], -1)
	l, _ := open(t, dir, opts)
	require.NoError(t, l.Append([]Record{record(1, 4, 9)}))
	require.NoError(t, l.Trim(func(cluster.ShardID) uint64 { return 2 }, 0, 0))
	require.NoFileExists(t, paths[0][1])
	_, found := open(t, dir, opts)
	require.Len(t, found, 2)
}

// badSector fails every read that touches its second sector.
type badSector []byte

func (d badSector) ReadAt(b []byte, at int64) (int, error) {
	if at < 2*sectorBytes && at+int64(len(b)) > sectorBytes {
		return 0, syscall.EIO
	}
	return copy(b, d[at:]), nil
}

func TestAReadErrorCostsOnlyItsSector(t *testing.T) {
	disk, b := badSector(bytes.Repeat([]byte{7}, 10_000)), bytes.Repeat([]byte{1}, 10_000)
	holes, err := readAround(disk, b)
	require.NoError(t, err)
	require.True(t, holes)
	clear(disk[sectorBytes : 2*sectorBytes])
	require.Equal(t, []byte(disk), b)
}
