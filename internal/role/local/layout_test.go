package local

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClustersThatStartTogetherShareNoPort(t *testing.T) {
	const gatewayPort, gateways = firstPort + 100, 200
	taken := map[string]bool{}
	for i := range gateways {
		taken[loopback(gatewayPort+i)] = true
	}
	for range 2 {
		var ports Ports
		t.Cleanup(ports.Release)
		slots, err := arrange(Config{Dir: t.TempDir(), Counts: Counts{Gateways: gateways}, GatewayPort: gatewayPort}, &ports)
		require.NoError(t, err)
		for _, s := range slots {
			require.False(t, taken[s.Address] || taken[s.HTTP], "%+v", s)
			taken[s.Address], taken[s.HTTP] = true, true
		}
	}
}

func TestANewClusterStaysOutOfAnothersFolder(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(dir, "lost+found"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "tokens"), nil, 0o600))
	require.NoError(t, checkFolder(dir))

	require.NoError(t, os.Mkdir(filepath.Join(dir, "wal"), 0o700))
	require.ErrorContains(t, Run(t.Context(), Config{Dir: dir}), `holds the folder "wal"`)
	require.NoDirExists(t, filepath.Join(dir, "logs"))

	require.NoError(t, record(dir, nil))
	require.NoError(t, checkFolder(dir), "a cluster that is there already starts")
}
