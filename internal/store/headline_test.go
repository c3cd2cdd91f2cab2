package store

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

// Any of these calls would deadlock if it took the lock.
func TestTheStartOfAReadDoesNotWaitForAnEntry(t *testing.T) {
	sh, _ := seedShard(t)
	swept := cluster.Position{Epoch: 1, Index: 2}
	require.NoError(t, sh.Apply(swept, batch.Sweep(2), nil))

	sh.mu.Lock()
	defer sh.mu.Unlock()
	listing := sh.listing
	sh.history.Add(cluster.Position{Epoch: 1, Index: 3})
	require.Equal(t, swept, sh.Position(), "half an entry does not count")
	require.EqualValues(t, 2, sh.Floor())
	require.EqualValues(t, sh.live.series.Len(), sh.SeriesCount())
	require.Equal(t, listing, sh.Listing())
	require.True(t, sh.Moves().IsZero())
	require.Empty(t, sh.Suspects(nil, nil, math.MinInt64, math.MaxInt64))
	removed, _ := sh.Removed(0)
	require.Empty(t, removed)
}

func TestAPositionIsNeverOlderThanWhatAReadHasSeen(t *testing.T) {
	const last = 2000
	sh, entry := seedShard(t)
	applied := make(chan error)
	go func() {
		var err error
		for i := uint64(2); i <= last && err == nil; i++ {
			err = sh.Apply(cluster.Position{Epoch: 1, Index: i}, entry, nil)
		}
		applied <- err
	}()
	for {
		before := sh.Position().Index
		var seen uint64
		sh.reading(func() { seen = sh.history.Last.Index })
		require.LessOrEqual(t, before, seen)
		require.LessOrEqual(t, seen, sh.Position().Index)
		select {
		case err := <-applied:
			require.NoError(t, err)
			require.EqualValues(t, last, sh.Position().Index)
			return
		default:
		}
	}
}
