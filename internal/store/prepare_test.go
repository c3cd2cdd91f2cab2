package store

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

// The steps of PrepareDeletion are taken one by one here, with a write between the list of keys and the checkpoint.
func TestADeletionRemovesWhatWasWrittenWhileItPrepared(t *testing.T) {
	s, err := Open(t.TempDir(), Options{})
	require.NoError(t, err)
	defer s.Close()
	sh, err := s.Open(0)
	require.NoError(t, err)
	apply := func(entry []byte) {
		require.NoError(t, sh.Apply(cluster.Position{Epoch: 1, Index: sh.Position().Index + 1}, entry, nil))
	}
	write := func(id string, at int64) {
		var b batch.Builder
		b.Float(b.Define(labels.FromStrings("__name__", "m", "id", id)), at, 1)
		apply(b.Append(nil))
	}
	d := batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MinT: 10, MaxT: 20}
	write("listed", 15)
	write("older", 5)
	listed, err := sh.removalOf(&d)
	require.NoError(t, err)
	write("born", 15)
	write("older", 15)
	_, err = sh.Checkpoint()
	require.NoError(t, err)
	sh.compacting.Lock()
	require.NoError(t, sh.rewriteFiles(t.Context(), d, listed))
	sh.compacting.Unlock()

	apply(d.Append(nil))
	left, err := sh.Select(nil, nil, math.MinInt64, math.MaxInt64)
	require.NoError(t, err)
	require.Len(t, left, 1)
	var got Samples
	require.NoError(t, sh.Load(left[0], math.MinInt64, math.MaxInt64, &got))
	require.Equal(t, []int64{5}, got.T)
}
