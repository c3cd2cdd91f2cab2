package bucket

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/cluster"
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
	_, err = c.Append(t.Context(), head, chain.Draft{Cluster: "c", Checkpoint: chain.Checkpoint{Settings: m.Settings()}, Overwrite: overwrite, Spare: true})
	return err
}

func TestACheckNamesEitherCopyOfAManifestOrAnOwner(t *testing.T) {
	manifestKey := chain.ManifestKey(0, 1)
	for _, key := range []string{ownerKey, ownerKey + ".spare", manifestKey, manifestKey + ".spare"} {
		dir := t.TempDir()
		require.NoError(t, save(t, dir, false))
		sound, err := Check(t.Context(), "file://"+dir)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(filepath.Join(dir, key), 5))
		origin, err := Check(t.Context(), "file://"+dir)
		require.EqualError(t, err, key+" is damaged")
		require.Equal(t, sound, origin)
	}
}

func TestACheckNamesAMissingManifestButNoMissingSpare(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, save(t, dir, false))
	require.NoError(t, os.Remove(filepath.Join(dir, chain.ManifestKey(0, 1))))
	_, err := Check(t.Context(), "file://"+dir)
	require.EqualError(t, err, chain.ManifestKey(0, 1)+" is missing")

	require.NoError(t, save(t, dir, false))
	require.NoError(t, os.Remove(filepath.Join(dir, chain.ManifestKey(0, 2)+".spare")))
	_, err = Check(t.Context(), "file://"+dir)
	require.NoError(t, err)
}

func TestAShardWithNoSoundHeadSavesPastADamagedOwnerAndMendsIt(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, save(t, dir, false))
	require.NoError(t, os.Truncate(filepath.Join(dir, chain.ManifestKey(0, 1)), 5))
	require.NoError(t, os.Truncate(filepath.Join(dir, chain.ManifestKey(0, 1)+".spare"), 6))
	require.NoError(t, os.Truncate(filepath.Join(dir, ownerKey), 5))
	require.NoError(t, save(t, dir, true))
	_, err := Check(t.Context(), "file://"+dir)
	require.NoError(t, err)
}
