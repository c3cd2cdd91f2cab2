package bucket

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/knownbug"
)

const ownerKey = "owners/000000000001"

// save appends to the chain of a cluster's only shard.
func save(t *testing.T, dir string, overwrite bool) error {
	s, err := object.Open(t.Context(), "file://"+dir)
	require.NoError(t, err)
	m := new(cluster.Map)
	m.Layout.Shards = 1
	c := chain.New(s, 0)
	head, err := c.Head(t.Context())
	require.NoError(t, err)
	_, err = c.Append(t.Context(), head, chain.Draft{Cluster: "c", Checkpoint: chain.Checkpoint{Settings: m.Settings()}, Overwrite: overwrite})
	return err
}

func TestACheckNamesADamagedOwner(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, save(t, dir, false))
	_, err := Check(t.Context(), "file://"+dir)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(filepath.Join(dir, ownerKey), 5))
	_, err = Check(t.Context(), "file://"+dir)
	require.ErrorContains(t, err, ownerKey+" is damaged")
}

func TestKnownADamagedOwnerKeepsAShardWithNoSoundHeadFromSaving(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, save(t, dir, false))
	require.NoError(t, os.Truncate(filepath.Join(dir, chain.ManifestKey(0, 1)), 5))
	require.NoError(t, save(t, dir, true))
	require.NoError(t, os.Truncate(filepath.Join(dir, chain.ManifestKey(0, 2)), 5))
	require.NoError(t, os.Truncate(filepath.Join(dir, ownerKey), 5))
	knownbug.Open(t, "check-passes-damaged-owner", save(t, dir, true))
}
