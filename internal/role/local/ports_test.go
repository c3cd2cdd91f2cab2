package local

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARunOfPortsThatIsNotFreeLeavesNoneClaimed(t *testing.T) {
	var others, ports Ports
	t.Cleanup(others.Release)
	t.Cleanup(ports.Release)
	taken, err := others.Pick(firstPort, portCount, 1)
	require.NoError(t, err)
	_, err = ports.Pick(int(netip.MustParseAddrPort(taken).Port())-3, 4, 4)
	require.ErrorContains(t, err, "no free port")
	require.Empty(t, ports.held)
}
