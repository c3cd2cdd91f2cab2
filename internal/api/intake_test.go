package api

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/api/intake"
)

func TestRequestsThatStallOnTheirWayInGiveWayToNewOnes(t *testing.T) {
	const start = "POST /api/v1/query HTTP/1.1\r\nHost: 127.0.0.1\r\n"
	const form = start + "Content-Type: application/x-www-form-urlencoded\r\nContent-Length: 1000000\r\n\r\nquery=1&x="
	for name, head := range map[string]string{"form": form, "header": start + "X-A: "} {
		t.Run(name, func(t *testing.T) {
			s, _ := newServer(Config{})
			l, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			server := s.HTTPServer()
			server.ReadHeaderTimeout, server.ReadTimeout = time.Hour, time.Hour
			go func() { _ = server.Serve(intake.Listen(l)) }()
			defer server.Close()
			send := func(text string) net.Conn {
				c, err := net.Dial("tcp", l.Addr().String())
				require.NoError(t, err)
				t.Cleanup(func() { _ = c.Close() })
				require.NoError(t, c.SetDeadline(time.Now().Add(30*time.Second)))
				_, _ = io.WriteString(c, text) // It may be cut off meanwhile.
				return c
			}
			status := func(c net.Conn) int {
				resp, err := http.ReadResponse(bufio.NewReader(c), nil)
				if err != nil {
					return 0
				}
				defer resp.Body.Close()
				return resp.StatusCode
			}
			ended := make(chan int, 40)
			for range cap(ended) {
				c := send(head + strings.Repeat("a", 990_000))
				require.NoError(t, c.SetDeadline(time.Time{}))
				go func() { ended <- status(c) }()
			}
			for range cap(ended) - 33 {
				select {
				case code := <-ended:
					require.True(t, name == "header" || code == http.StatusServiceUnavailable || code == 0, code)
				case <-time.After(30 * time.Second):
					t.Fatal("they are all still held")
				}
			}
			require.Equal(t, http.StatusOK, status(send(form+strings.Repeat("a", 1_000_000-len("query=1&x=")))))
		})
	}
}
