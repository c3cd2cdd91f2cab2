package local

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoOutgoingConnectionTakesThePortOfAMemberThatIsDown(t *testing.T) {
	var ports Ports
	t.Cleanup(ports.Release)
	address, err := ports.Pick(firstPort, portCount, 1)
	require.NoError(t, err)
	from, err := net.ResolveTCPAddr("tcp", address)
	require.NoError(t, err)
	server, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer server.Close()

	_, err = (&net.Dialer{LocalAddr: from}).Dial("tcp", server.Addr().String())
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	member, err := net.Listen("tcp", address)
	require.NoError(t, err)
	require.NoError(t, member.Close())
}
