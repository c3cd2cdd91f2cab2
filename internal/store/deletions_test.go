package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/wire"
)

func TestDeletionsEndWhereThePairsOfAnUntaggedStateBegin(t *testing.T) {
	ds := deletions{{index: 7, Range: allTimes()}, {index: 9, Range: allTimes(), unseen: true}}
	for _, mark := range []byte{0, 1, 3, 4} { // the marks of legacy.State
		r := wire.NewReader(append(ds.append(nil), mark))
		require.Equal(t, ds, readDeletions(r))
		require.Equal(t, mark, r.Byte())
		require.NoError(t, r.Done())
	}
}
