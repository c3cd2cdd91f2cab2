package store_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// A publication that fails after its rename leaves a manifest that the shard does not count as its own.
func TestTheStateOfAnotherCheckpointIsNeverReadBack(t *testing.T) {
	dir := t.TempDir()
	st, err := store.Open(dir, store.Options{})
	require.NoError(t, err)
	defer st.Close()
	sh, path := storetest.Open(t, st, 0), filepath.Join(dir, "0000", "checkpoint")
	write := func(at int64) {
		sh.Append(labels.FromStrings("__name__", "m"), at, 1)
		sh.Flush()
	}
	write(1)
	other, err := os.ReadFile(path)
	require.NoError(t, err)
	write(2)
	require.NoError(t, os.WriteFile(path, other, 0o600))
	_, err = sh.Export()
	require.ErrorContains(t, err, "failed to publish")

	write(3)
	e, err := sh.Export()
	require.NoError(t, err)
	require.Equal(t, sh.Position(), e.Position)
}
