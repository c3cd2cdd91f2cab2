package backup

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/stretchr/testify/require"
)

func TestASeriesWithTwoDeletionsIsReadFromALogAndFromABlock(t *testing.T) {
	for _, inBlock := range []bool{false, true} {
		db, err := tsdb.Open(t.TempDir(), nil, nil, tsdb.DefaultOptions(), nil)
		require.NoError(t, err)
		app := db.Appender(t.Context())
		for at := range int64(100) {
			_, err = app.Append(0, labels.FromStrings("__name__", "m"), at, 1)
			require.NoError(t, err)
		}
		require.NoError(t, app.Commit())
		if inBlock {
			require.NoError(t, db.CompactHead(tsdb.NewRangeHead(db.Head(), 0, 99)))
		}
		for _, span := range [][2]int64{{10, 19}, {80, math.MaxInt64}} {
			require.NoError(t, db.Delete(t.Context(), span[0], span[1], labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")))
		}
		require.NoError(t, db.Close())

		blocks, err := blocksIn(db.Dir())
		if !inBlock {
			blocks, err = logBlocks(t.Context(), db.Dir(), nil, nil)
		}
		require.NoError(t, err)
		require.Len(t, blocks, 1)
		old := excess{span: Span{0, 49}}
		require.NoError(t, old.addBlock(t.Context(), blocks[0]))
		require.EqualValues(t, 40, old.samples)
	}
}
