package store

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

// A real collision takes 2^40 hashes to find, so the labels of a live series are changed under its key.
func TestASeriesIsNotMergedWithARetiredOneOfTheSameKey(t *testing.T) {
	for _, filed := range []bool{false, true} {
		sh := emptyShard(t)
		sweep := func(floor int64) {
			require.NoError(t, sh.Apply(cluster.Position{Epoch: 1, Index: sh.Position().Index + 1}, batch.Sweep(floor), nil))
		}
		writeOne(t, sh, 1, "a", 0)
		writeOne(t, sh, 1, "b", 0)
		sh.relabel(0, sh.live.pool.Add(wire.AppendLabels(nil, labels.FromStrings("__name__", "a", "with", "the same key"))))
		for range retireAfter {
			sweep(0)
		}
		if filed {
			_, err := sh.Checkpoint()
			require.NoError(t, err)
		}
		require.Equal(t, []batch.Reject{{Cause: batch.Conflict}}, writeOne(t, sh, 1, "a", 0).Rejects)
		require.Empty(t, writeOne(t, sh, 1, "b", 0).Rejects)
		sweep(2)
		require.Empty(t, writeOne(t, sh, 1, "a", 0).Rejects, "the other is past retention")
	}
}
