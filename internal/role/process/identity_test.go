package process

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

func TestADamagedIdentityIsTakenFromItsCopy(t *testing.T) {
	dir := t.TempDir()
	settle := func(address string) (cluster.ID, error) {
		p := &Process{Config: Config{Dir: dir}, Self: cluster.Member{Role: cluster.Node, Address: address}}
		err := p.settleIdentity()
		return p.Self.ID, err
	}
	spoil := func(name string) {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte("TMID damaged"), 0o600))
	}
	_, err := settle("first:1")
	require.NoError(t, err)
	for _, name := range []string{"identity", "identity.copy", "identity"} {
		spoil(name)
		id, err := settle("second:1")
		require.NoError(t, err)
		require.EqualValues(t, "first:1", id)
	}
	spoil("identity")
	spoil("identity.copy")
	_, err = settle("second:1")
	require.ErrorContains(t, err, "give --id")
}

func TestTheReleasesRefuseAFolderThatThisBuildHasOpened(t *testing.T) {
	p := &Process{Config: Config{Dir: t.TempDir()}, Self: cluster.Member{Role: cluster.Node, Address: "new:1"}}
	path := filepath.Join(p.Dir, "identity")
	require.NoError(t, wire.WriteFile(path, "TMID", 3, []byte("node old")))
	for range 2 {
		require.NoError(t, p.settleIdentity())
		require.EqualValues(t, "old", p.Self.ID)
		_, err := wire.ReadFile(path, "TMID", 3)
		require.ErrorIs(t, err, wire.ErrVersion)
	}
	require.NoError(t, wire.WriteFile(path, "TMID", 200, []byte("node old")))
	require.ErrorIs(t, p.settleIdentity(), wire.ErrVersion, "as this build refuses a later one's")
}

func TestNodesOfOneMachineNameOneNetwork(t *testing.T) {
	network := func() string {
		p := &Process{Config: Config{Dir: t.TempDir()}, Self: cluster.Member{Role: cluster.Node, Address: "a:1"}}
		require.NoError(t, p.settleIdentity())
		return p.Self.Network
	}
	first := network()
	require.NotEmpty(t, first)
	require.Equal(t, first, network())
}

func TestAFolderIsToldFromItsCopy(t *testing.T) {
	folder := func(dir string) int64 {
		p := &Process{Config: Config{Dir: dir}, Self: cluster.Member{Role: cluster.Node, Address: "a:1"}}
		require.NoError(t, p.settleIdentity())
		return p.Self.Folder
	}
	dir, other := t.TempDir(), t.TempDir()
	first := folder(dir)
	time.Sleep(20 * time.Millisecond) // a file system's clock moves in steps
	require.NoError(t, os.CopyFS(other, os.DirFS(dir)))
	require.Equal(t, first, folder(dir))
	require.NotEqual(t, first, folder(other))
}
