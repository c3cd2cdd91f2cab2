package local

import (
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
