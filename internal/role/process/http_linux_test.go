package process

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A client's progress is judged by when a write returns, so that must follow its reads closely.
func TestAWriteReturnsSoonAfterTheClientHasReadAsMuch(t *testing.T) {
	p := &Process{}
	p.HTTP.Listen = "127.0.0.1:0"
	require.NoError(t, p.listen())
	defer p.listener.Close()
	client, err := net.Dial("tcp", p.listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.(*net.TCPConn).SetReadBuffer(128<<10))
	server, err := p.listener.Accept()
	require.NoError(t, err)
	defer server.Close()

	require.NoError(t, server.SetWriteDeadline(time.Now().Add(time.Second)))
	taken, err := server.Write(make([]byte, 32<<20))
	require.Error(t, err)
	require.Less(t, taken, 1<<20, "the kernel hides so much of the client's progress")
	require.NoError(t, server.Close())
	got, _ := io.Copy(io.Discard, client)
	require.EqualValues(t, taken, got)
}
