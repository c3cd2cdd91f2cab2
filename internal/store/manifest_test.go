package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/wire/wiretest"
)

func TestACheckpointCanGrow(t *testing.T) {
	sh, _ := seedShard(t)
	cp, err := sh.Checkpoint()
	require.NoError(t, err)
	require.NoError(t, cp.Publish())
	path := filepath.Join(sh.dir, manifestName)
	payload, err := wire.ReadFile(path, manifestMagic, manifestVersion)
	require.NoError(t, err)
	files, err := os.ReadDir(sh.dir)
	require.NoError(t, err)

	wiretest.RequireSkips(t, payload, func(payload []byte) ([]byte, error) {
		require.NoError(t, wire.WriteFile(path, manifestMagic, manifestVersion, payload))
		opened := sh.store.newShard(0)
		defer opened.cancel()
		if err := opened.restore(); err != nil {
			require.NotErrorIs(t, err, ErrCorrupt, "a corrupt copy is dropped")
			require.ErrorContains(t, err, path)
			return nil, err
		}
		p, err := opened.published.withState(sh.dir)
		require.NoError(t, err)
		return p.manifest(opened.files), nil
	}, wiretest.Path{manifestFile})
	for _, f := range files {
		require.FileExists(t, filepath.Join(sh.dir, f.Name()))
	}
}

func TestAStateCanGrow(t *testing.T) {
	sh, _ := seedShard(t)
	wiretest.RequireSkips(t, sh.encoded(), func(data []byte) ([]byte, error) {
		st, err := decodeState(data, nil)
		return st.encoded(), err
	})
}
