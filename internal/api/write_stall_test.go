package api

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// Two bodies stall, and only one fits. Whichever has the room must be cut off, with a status that makes its sender try again.
func TestAStalledBodyIsCutOffForAnother(t *testing.T) {
	s, _ := newServer(Config{Writer: routetest.New(3).Writer(t, route.Config{Memory: 64 << 10})})
	server := httptest.NewServer(s)
	defer server.Close()
	replies := make(chan string, 2)
	for range cap(replies) {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		defer conn.Close()
		_, err = fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\nContent-Length: 1000000\r\n\r\n%30000s", otlpPath, "")
		require.NoError(t, err)
		go func() {
			var text bytes.Buffer
			if reply, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
				_ = reply.Write(&text)
				_ = reply.Body.Close()
			}
			replies <- text.String()
		}()
	}
	first := <-replies
	require.Contains(t, first, "503")
	require.Contains(t, first, "the body stopped coming")
}
