package host

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/wire/wiretest"
	"harborline.example/tidemark/internal/write/wal"
)

func TestANodeDoesNotStartOnALogThatALaterReleaseWrote(t *testing.T) {
	t.Parallel()
	for name, commit := range map[string]uint64{"committed": 1, "in the tail": 0} {
		r := newRig(t, 1, 1, nil)
		cfg := r.host(0).cfg
		r.kill(0)

		dir := t.TempDir()
		cfg.Dir = filepath.Join(dir, "wal")
		log, err := wal.Open(cfg.Dir, wal.Options{})
		require.NoError(t, err)
		entry := wiretest.With(t, sampleEntry("m", 1), nil, wiretest.Required)
		require.NoError(t, log.Append([]wal.Record{{Pos: cluster.Position{Epoch: 1, Index: 1}, Commit: commit, Data: entry}}))
		require.NoError(t, log.Close())

		cfg.Store, err = store.Open(filepath.Join(dir, "store"), store.Options{})
		require.NoError(t, err)
		_, err = Start(cfg)
		require.ErrorIs(t, err, wire.ErrVersion, name)
		require.ErrorContains(t, err, "the log of shard 0", name)
		require.NoError(t, cfg.Store.Close())
	}
}
