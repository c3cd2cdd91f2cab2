package intake

import (
	"crypto/rand"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func connect(t *testing.T, quick bool) (server *Conn, client *net.TCPConn) {
	l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	dialed, err := new(net.Dialer).DialContext(t.Context(), "tcp", l.Addr().String())
	require.NoError(t, err)
	accepted, err := Listen(l).Accept()
	require.NoError(t, err)
	t.Cleanup(func() {
		dialed.Close()
		accepted.Close()
	})
	Of(accepted).SetQuick(quick)
	return Of(accepted), dialed.(*net.TCPConn)
}

func TestAQuickConnectionBehavesAsAnyOther(t *testing.T) {
	for _, quick := range []bool{false, true} {
		server, client := connect(t, quick)
		require.NoError(t, server.SetReadDeadline(time.Now().Add(time.Millisecond)))
		_, err := server.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NoError(t, server.SetReadDeadline(time.Time{}))

		sent := make([]byte, 16<<20) // more than the kernel takes at once
		_, _ = rand.Read(sent)
		go func() {
			_, err := io.Copy(client, io.LimitReader(client, int64(len(sent))))
			assert.NoError(t, err)
			assert.NoError(t, client.CloseWrite())
		}()
		echoed := make(chan []byte)
		go func() {
			got, err := io.ReadAll(server)
			assert.NoError(t, err)
			echoed <- got
		}()
		n, err := server.Write(sent)
		require.NoError(t, err)
		require.Equal(t, len(sent), n)
		require.True(t, string(sent) == string(<-echoed)) //nolint:testifylint // A difference would be too long to print.

		server, client = connect(t, quick)
		require.NoError(t, client.SetLinger(0))
		require.NoError(t, client.Close())
		_, err = server.Read(make([]byte, 1))
		require.ErrorIs(t, err, syscall.ECONNRESET)
		require.ErrorAs(t, err, new(*net.OpError))
	}
}
