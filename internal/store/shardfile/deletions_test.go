package shardfile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/wire"
)

func TestDeletionsEndWhereThePairsOfAnUntaggedStateBegin(t *testing.T) {
	ds := Deletions{{Index: 7, Range: segment.AllTimes()}, {Index: 9, Range: segment.AllTimes(), Unseen: true}}
	for _, mark := range []byte{0, 1, 3, 4} { // the marks of legacy.State
		r := wire.NewReader(append(ds.Append(nil), mark))
		require.Equal(t, ds, ReadDeletions(r))
		require.Equal(t, mark, r.Byte())
		require.NoError(t, r.Done())
	}
}
