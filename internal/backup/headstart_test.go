package backup

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"github.com/prometheus/prometheus/util/compression"
	"github.com/stretchr/testify/require"
)

func TestALogIsReadUnderABlockThatLateSamplesHaveStretched(t *testing.T) {
	t.Run("merged", func(t *testing.T) { testStretchedBlock(t, false) })
	t.Run("and then cleaned", func(t *testing.T) { testStretchedBlock(t, true) })
}

func testStretchedBlock(t *testing.T, isCleaned bool) {
	const minute = 60_000
	options := tsdb.DefaultOptions()
	options.MaxBlockDuration, options.OutOfOrderTimeWindow = 18*60*minute, 60*minute
	db, err := tsdb.Open(t.TempDir(), nil, nil, options, nil)
	require.NoError(t, err)
	defer db.Close()
	db.DisableCompactions()
	put := func(from, to int64) {
		app := db.Appender(t.Context())
		for at := from; at < to; at += minute {
			_, err := app.Append(0, labels.FromStrings("__name__", "m"), at, 1)
			require.NoError(t, err)
		}
		require.NoError(t, app.Commit())
	}
	all := labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")
	put(0, 290*minute)
	require.NoError(t, db.Compact(t.Context()))
	put(280*minute+1, 285*minute)
	put(370*minute, 375*minute)
	put(365*minute, 370*minute)
	require.NoError(t, db.Compact(t.Context()))
	require.EqualValues(t, 360*minute, db.Blocks()[0].MaxTime())
	require.EqualValues(t, 240*minute, db.Head().MinTime())
	require.NoError(t, db.Delete(t.Context(), 230*minute, 250*minute, all))
	if isCleaned {
		require.NoError(t, db.CleanTombstones())
	}

	addTimes := func(times map[int64]bool, q storage.Querier) {
		defer q.Close()
		for set := q.Select(t.Context(), false, nil, all); set.Next(); {
			for it := set.At().Iterator(nil); it.Next() != chunkenc.ValNone; {
				times[it.AtT()] = true
			}
		}
	}
	shown, imported := map[int64]bool{}, map[int64]bool{}
	q, err := db.Querier(0, math.MaxInt64)
	require.NoError(t, err)
	addTimes(shown, q)
	found, err := new(Job).findBlocks(t.Context(), t.TempDir(), []string{db.Dir()}, AllTime)
	require.NoError(t, err)
	for _, b := range found.blocks {
		block, err := tsdb.OpenBlock(nil, b.Dir, nil, nil)
		require.NoError(t, err)
		q, err := tsdb.NewBlockQuerier(block, 0, math.MaxInt64)
		require.NoError(t, err)
		addTimes(imported, q)
		require.NoError(t, block.Close())
	}
	require.Len(t, shown, 290+5+10-21)
	require.Equal(t, shown, imported)
}

// Blocks are cut every half hour here, and the log passes the last cut by 20 minutes.
func TestARewrittenBlockEndsAtACutIfBlocksAreShort(t *testing.T) {
	const minute = 60_000
	log, err := wlog.New(nil, nil, t.TempDir(), compression.None)
	require.NoError(t, err)
	require.NoError(t, log.Log(new(record.Encoder).Samples([]record.RefSample{{T: 290 * minute}}, nil)))
	require.NoError(t, log.Close())
	var rewritten, late Block
	rewritten.MaxTime, rewritten.Compaction.Parents = 270*minute, []tsdb.BlockDesc{{MaxTime: 270 * minute}}
	late.MinTime, late.MaxTime = 270*minute, 300*minute
	late.Compaction.SetOutOfOrder()
	start, err := headStart(log.Dir(), []Block{rewritten, late})
	require.NoError(t, err)
	require.EqualValues(t, 270*minute, start)

	_, err = headStart(log.Dir(), []Block{rewritten})
	require.ErrorContains(t, err, "take a snapshot", "with cuts every two hours, the block would have been stretched")
	var next Block
	next.MinTime, next.MaxTime = 270*minute, 275*minute
	start, err = headStart(log.Dir(), []Block{rewritten, next})
	require.NoError(t, err)
	require.EqualValues(t, 275*minute, start, "a later cut leaves nothing to guess")
}
