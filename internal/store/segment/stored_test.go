package segment

import (
	"flag"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/lane"
)

var writeStored = flag.Bool("write-stored", false, "make TestStoredTilesStayReadable write its files with this build, which only an unreleased format allows")

// The files have every form of lane and of column, with holes. A change to the packing must go on reading them.
func TestStoredTilesStayReadable(t *testing.T) {
	r, m := rand.New(rand.NewPCG(7, 7)), model{}
	plain := write(t, func(w *Writer) {
		for source := range uint64(4) {
			s := newSiblings(r, source, 300)
			s.used = lane.Full
			s.addUpTo(r, w, m, len(s.rows))
		}
	})
	dense := build(t, func(out io.Writer) error {
		return Merge(t.Context(), out, []*Segment{plain}, MergeOptions{Floor: math.MinInt64, Dense: true})
	})
	for path, fresh := range map[string]*Segment{"testdata/plain.seg": plain, "testdata/dense.seg": dense} {
		if *writeStored {
			require.NoError(t, os.WriteFile(path, fresh.data, 0o600))
		}
		stored, err := Open(path)
		require.NoError(t, err)
		require.Equal(t, fresh.Dense, stored.Dense)
		m.check(t, r, stored)
	}
}
