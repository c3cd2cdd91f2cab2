package consensus

import (
	"errors"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/rpc"
)

// leadAlone returns a group of one that has committed a command. Any other command than "sound" counts as damaged.
func leadAlone(t *testing.T, dir string) *Group {
	s, err := rpc.Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	pool := rpc.NewPool(nil)
	t.Cleanup(func() { s.Close(); pool.Close() })
	g, err := Start(Config{
		Self: cluster.Member{ID: "c0", Address: s.Addr()}, Dir: dir, Server: s, Pool: pool, Logger: slog.New(slog.DiscardHandler), Machine: &raft.MockFSM{},
		Progress: func() (string, uint64) { return "ours", 0 }, Sought: func() bool { return false }, OnHello: func(Hello) {},
		Verify: func(command []byte) error {
			if string(command) != "sound" {
				return errors.New("wrong checksum")
			}
			return nil
		},
	})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return g.Apply([]byte("sound"), 0).Error() == nil }, time.Minute, 10*time.Millisecond)
	return g
}

func TestAnEntryThatRotsUnderARunningMemberIsNeverReadOut(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	g := leadAlone(t, dir)
	rotten := raft.Log{Index: g.LastIndex(), Term: g.CurrentTerm(), Data: []byte("sour")}
	for range cachedEntries {
		g.Apply([]byte("sound"), 0)
	}
	require.NoError(t, g.Barrier(0).Error())
	require.NoError(t, g.store.StoreLog(&rotten))

	require.Error(t, g.logs.GetLog(rotten.Index, new(raft.Log)))
	require.ErrorIs(t, g.Err(), ErrStartAgain)
	require.NoError(t, g.Close())
	require.NoError(t, leadAlone(t, dir).Close())
	require.FileExists(t, filepath.Join(dir, damagedDir, logFile))
}

func TestTheLogsEndIsKnownWhenOnlyASnapshotHasIt(t *testing.T) {
	t.Parallel()
	g := leadAlone(t, t.TempDir())
	defer g.Close()
	want := logEnd{g.CurrentTerm(), g.LastIndex()}
	require.NoError(t, g.Snapshot().Error())
	for _, keep := range []uint64{want.Index, 1, 0} {
		require.NoError(t, g.logs.DeleteRange(keep+1, want.Index))
		end, err := g.readLogEnd()
		require.NoError(t, err)
		require.Equal(t, want, end, "with %d entries", keep)
	}
}
