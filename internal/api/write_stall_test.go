package api

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// A body stalls where no file can take it. When others need the room it must be cut off, with a status that makes its sender
// try again.
func TestAStalledBodyIsCutOffForAnother(t *testing.T) {
	cfg := route.Config{Memory: 64 << 10, ScratchDir: filepath.Join(t.TempDir(), "missing")}
	s, _ := newServer(Config{Writer: routetest.New(3).Writer(t, cfg)})
	const stallsAt = 100_000 // more than the others' bodies, so that they are the ones that lack room
	seen, tee := io.Pipe()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Body = io.NopCloser(io.TeeReader(r.Body, tee))
		s.ServeHTTP(w, r)
	}))
	defer server.Close()
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	_, err = fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\nContent-Length: 1000000\r\n\r\n%*s", otlpPath, stallsAt, "")
	require.NoError(t, err)
	_, err = io.CopyN(io.Discard, seen, stallsAt)
	require.NoError(t, err)
	replies := make(chan string, 1)
	go func() {
		var text bytes.Buffer
		if reply, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
			_ = reply.Write(&text)
			_ = reply.Body.Close()
		}
		replies <- text.String()
	}()
	other := func() int {
		req, reply := httptest.NewRequestWithContext(t.Context(), http.MethodPost, otlpPath, strings.NewReader(fmt.Sprintf("%60000s", "{}"))), httptest.NewRecorder()
		req.Header.Set("Content-Type", "application/json")
		s.ServeHTTP(reply, req)
		return reply.Code
	}
	// Until the body has stood still for a second, the one that lacks room is refused.
	require.Eventually(t, func() bool { return other() == http.StatusOK }, 30*time.Second, 150*time.Millisecond)
	first := <-replies
	require.Contains(t, first, "503")
	require.Contains(t, first, "the body stopped coming")
}
