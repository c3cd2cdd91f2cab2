package store

import (
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

// A window that reads a block takes room for a whole block, even if it keeps one sample.
func TestAResendOfManySeriesKeepsItsWindowsWithinTheirBound(t *testing.T) {
	t.Parallel()
	const series = 20_000
	s, err := Open(t.TempDir(), Options{})
	require.NoError(t, err)
	defer s.Close()
	sh, err := s.Open(0)
	require.NoError(t, err)

	var b batch.Builder
	for i := range series {
		b.Float(b.Define(labels.FromStrings("__name__", "m", "instance", strconv.Itoa(i))), 1000, 1)
	}
	entry := batch.Stamp{}.Append(nil, b.Append(nil))
	require.NoError(t, sh.Apply(cluster.Position{Epoch: 1, Index: 1}, entry, nil))
	_, err = sh.Checkpoint()
	require.NoError(t, err)

	var x scratch
	var res batch.Result
	require.NoError(t, x.batch.DecodeLazily(entry))
	require.NoError(t, sh.applyDecoded(&x, cluster.Position{Epoch: 1, Index: 2}, entry, &res))
	require.Empty(t, res.Rejects)

	room := 0
	for _, w := range x.stored.pool {
		room += cap(w.T)
	}
	require.LessOrEqual(t, room, maxWindowed)
}
