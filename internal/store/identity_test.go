package store

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

func emptyShard(t *testing.T) *Shard {
	s, err := Open(t.TempDir(), Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	sh, err := s.Open(0)
	require.NoError(t, err)
	return sh
}

// writeOne writes a sample to the metric, or to the ref if there is no name.
func writeOne(t *testing.T, sh *Shard, epoch uint32, name string, ref batch.Ref) (res batch.Result) {
	var b batch.Builder
	if name != "" {
		ref = b.Define(labels.FromStrings("__name__", name))
	}
	index := sh.Position().Index + 1
	b.Float(ref, int64(index), 1)
	require.NoError(t, sh.Apply(cluster.Position{Epoch: epoch, Index: index}, b.Append(nil), &res))
	return res
}

func TestRefFromALostHistoryNamesNoSeries(t *testing.T) {
	cached := writeOne(t, emptyShard(t), 1, "a", 0).Refs[0]
	restarted := emptyShard(t)
	writeOne(t, restarted, 2, "b", 0)
	require.Equal(t, []batch.Reject{{Cause: batch.UnknownRef}}, writeOne(t, restarted, 2, "", cached).Rejects)
}

func TestSeriesWithOneKeyAreNotMerged(t *testing.T) {
	sh := emptyShard(t)
	writeOne(t, sh, 1, "a", 0)
	sh.relabel(0, sh.live.pool.Add(wire.AppendLabels(nil, labels.FromStrings("__name__", "a", "with", "the same key"))))
	res := writeOne(t, sh, 1, "a", 0)
	require.Equal(t, []batch.Reject{{Cause: batch.Conflict}}, res.Rejects)
	require.Len(t, writeOne(t, sh, 1, "", res.Refs[0]).Rejects, 1)
}

// After a kill between a checkpoint's rename and its sync, a power cut can still bring back the checkpoint before.
func TestOpenTrustsNoCheckpointThatItCannotSync(t *testing.T) {
	sh := emptyShard(t)
	writeOne(t, sh, 1, "a", 0)
	cp, err := sh.Checkpoint()
	require.NoError(t, err)
	require.NoError(t, cp.Publish())
	earlier := filepath.Join(sh.dir, "00000099.seg")
	require.NoError(t, os.WriteFile(earlier, nil, 0o600))

	failed := errors.New("no sync")
	sh.store.syncDir = func(string) error { return failed }
	_, err = sh.store.Open(0)
	require.ErrorIs(t, err, failed)
	require.FileExists(t, earlier)
}

func TestLongLabelsWeighMore(t *testing.T) {
	sh := emptyShard(t)
	writeOne(t, sh, 1, "short", 0)
	writeOne(t, sh, 1, strings.Repeat("x", 4*WeightBytes), 0)
	require.EqualValues(t, 1+5, sh.Usage().Weight)
	for i := range uint64(retireAfter) {
		require.NoError(t, sh.Apply(cluster.Position{Epoch: 1, Index: 3 + i}, batch.Sweep(0), nil))
	}
	require.Zero(t, sh.Usage().Weight)
}

func TestMetadataStopsAtItsLimit(t *testing.T) {
	sh := emptyShard(t)
	sh.store.maxMetadata = 10_000
	var b batch.Builder
	for i := range 100 {
		b.Metadata(strconv.Itoa(i), metadata.Metadata{Help: strings.Repeat("h", 850)})
	}
	for i, entry := range [][]byte{b.Append(nil), batch.Sweep(0), b.Append(nil)} {
		require.NoError(t, sh.Apply(cluster.Position{Epoch: 1, Index: uint64(i + 1)}, entry, nil))
		require.Len(t, sh.Metadata(""), 10)
	}
}
