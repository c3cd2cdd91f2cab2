package store_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store"
)

func TestAFailedListingIsNoEmptyStore(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "shards")
	st, err := store.Open(dir, store.Options{})
	require.NoError(t, err)
	defer st.Close()
	require.NoError(t, os.RemoveAll(dir))
	_, err = st.Shards()
	require.Error(t, err)
}
