package process

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/wire/wiretest"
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
	for _, released := range []byte{3, 4} {
		p := &Process{Config: Config{Dir: t.TempDir()}, Self: cluster.Member{Role: cluster.Node, Address: "new:1"}}
		path := filepath.Join(p.Dir, "identity")
		require.NoError(t, wire.WriteFile(path, "TMID", released, []byte("node old")))
		before, err := os.Stat(path)
		require.NoError(t, err)
		for range 2 {
			require.NoError(t, p.settleIdentity())
			require.EqualValues(t, "old", p.Self.ID)
			_, err := wire.ReadFile(path, "TMID", released)
			require.ErrorIs(t, err, wire.ErrVersion)
		}
		after, err := os.Stat(path)
		require.NoError(t, err)
		require.True(t, os.SameFile(before, after), "the controller would take the folder for a copy")

		require.NoError(t, wire.WriteFile(path, "TMID", 200, []byte("node old")))
		require.ErrorIs(t, p.settleIdentity(), wire.ErrVersion, "as this build refuses a later one's")
	}
}

func TestAnIdentitySurvivesACrashAtEachStepOfItsUpgrade(t *testing.T) {
	old := wire.Seal("TMID", 4, []byte("node old"))
	upgraded := wire.Seal("TMID", 5, newIdentity(cluster.Node, "old").payload)
	torn := slices.Concat(upgraded[:8], old[8:])
	for _, left := range [][2][]byte{{old, old}, {old, upgraded}, {torn, upgraded}, {torn, old}, {upgraded, old}} {
		p := &Process{Config: Config{Dir: t.TempDir()}, Self: cluster.Member{Role: cluster.Node, Address: "new:1"}}
		paths := []string{filepath.Join(p.Dir, "identity"), filepath.Join(p.Dir, "identity.copy")}
		for i, path := range paths {
			require.NoError(t, os.WriteFile(path, left[i], 0o600))
		}
		require.NoError(t, p.settleIdentity())
		for _, path := range paths {
			got, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, upgraded, got)
		}
	}
}

func TestALaterReleaseKeepsThisOneOutWithARequiredField(t *testing.T) {
	p := &Process{Config: Config{Dir: t.TempDir()}, Self: cluster.Member{Role: cluster.Node}}
	path := filepath.Join(p.Dir, "identity")
	wiretest.RequireKeeps(t, newIdentity(cluster.Node, "n").payload, func(payload []byte) ([]byte, error) {
		require.NoError(t, wire.WriteFile(path, identityMagic, identityVersion, payload))
		if err := p.settleIdentity(); err != nil {
			require.ErrorContains(t, err, path)
			return nil, err
		}
		return wire.ReadFile(path+".copy", identityMagic, identityVersion)
	})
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
