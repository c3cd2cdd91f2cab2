package store_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestTheSourceOfACopyThatFailsItsChecksumLooksForDamage(t *testing.T) {
	dir, found := t.TempDir(), make(chan cluster.ShardID, 10)
	s, err := store.Open(dir, store.Options{OnDamage: func(id cluster.ShardID, _ error) { found <- id }})
	require.NoError(t, err)
	defer s.Close()
	source := storetest.Open(t, s, 7)
	source.Append(fleetLabels(0, 1, 100), 1, 1)
	source.Flush()
	flip(t, filepath.Join(dir, "0007", "00000001.seg"), 40, 0)
	e, err := source.Export()
	require.NoError(t, err)
	_, err = copyShard(t, e, storetest.NewStore(t), nil)
	require.ErrorIs(t, err, store.ErrCorrupt)
	require.NotEmpty(t, found)
}

func TestCheckpointsOutliveTheTemporaryFolder(t *testing.T) {
	sh, seg := onDisk(t)
	require.NoError(t, os.RemoveAll(filepath.Join(seg, "..", "..", "tmp")))
	sh.Append(fleetLabels(0, 1, 100), 1000, 1)
	sh.Flush()
	require.Equal(t, sh.Position(), sh.Durable())
}
