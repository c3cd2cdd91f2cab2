package shardfile

import (
	"encoding/binary"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/wire"
)

// hollowFile has the size and the footer of a segment, and takes no disk.
func hollowFile(t *testing.T, series, bytesEach int) *File {
	header, size := []byte("TMSEG\x07"), series*bytesEach
	footer := make([]byte, 5*8)
	footer = binary.LittleEndian.AppendUint32(footer, uint32(size-series*20-series/4)) // where the table and its checksums begin
	footer = binary.LittleEndian.AppendUint64(footer, uint64(series))
	footer = binary.LittleEndian.AppendUint64(footer, uint64(wire.Checksum(header)^wire.Checksum(footer)))

	path := filepath.Join(t.TempDir(), "hollow")
	require.NoError(t, os.WriteFile(path, header, 0o600))
	out, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = out.WriteAt(footer, int64(size))
	require.NoError(t, err)
	require.NoError(t, out.Close())
	s, err := segment.Open(path)
	require.NoError(t, err)
	return &File{Segment: s}
}

func TestTheCheckpointsOfAVeryLargeShardMergeToo(t *testing.T) {
	for _, c := range []struct{ series, bytesEach, merged int }{
		{series: 7_000_000, bytesEach: 54, merged: 4},
		{series: 1_000_000, bytesEach: 378, merged: 0}, // These files are as large, but would not get much smaller.
		{series: 16_000_000, bytesEach: 54, merged: 0}, // A merge could come near 4 GiB.
	} {
		f := hollowFile(t, c.series, c.bytesEach)
		picked := PickMerge([]*File{f, f, f, f}, math.MaxInt64, 40, func(*File) bool { return true })
		require.Len(t, picked, c.merged, "%+v", c)
	}
}
