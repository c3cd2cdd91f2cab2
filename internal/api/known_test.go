package api

import (
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/api/intake"
	"harborline.example/tidemark/internal/knownbug"
)

func TestKnownALookbackUnderAMillisecondIsNotAnswered(t *testing.T) {
	s, _ := newServer(Config{})
	var broken error
	if w := get(s, "query?query=up&lookback_delta=0.0005"); w.Code != http.StatusOK {
		broken = errors.New(w.Body.String())
	}
	knownbug.Open(t, "limits-refuse-what-prometheus-answers", broken)
}

func TestKnownALongRequestIsCutOffForNewerOnes(t *testing.T) {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	l := intake.Listen(tcp)
	defer l.Close()
	const size = 1_000_000
	var oldest net.Conn
	for range 40 {
		client, err := net.Dial("tcp", l.Addr().String())
		require.NoError(t, err)
		server, err := l.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = client.Close(), server.Close() })
		go func() { _, _ = client.Write(make([]byte, size+1)) }()
		_, err = io.CopyN(io.Discard, server, size)
		require.NoError(t, err)
		if oldest == nil {
			oldest = server
		}
	}
	_, broken := oldest.Read(make([]byte, 1)) // Its client has sent that.
	knownbug.Open(t, "slow-clients-are-cut-off", broken)
}

// This is one of the limits that docs/internals/bounds.md lists as looser than in 0.2.0.
func TestKnownALongErrorIsCut(t *testing.T) {
	s, _ := newServer(Config{})
	name := strings.Repeat("f", 2*maxMessage)
	w := get(s, "format_query?query="+name+"()")
	require.Equal(t, http.StatusBadRequest, w.Code)
	require.Contains(t, w.Body.String(), "unknown function")
	var broken error
	if !strings.Contains(w.Body.String(), name) {
		broken = errors.New("the error does not quote the whole name, as Prometheus' does")
	}
	knownbug.Open(t, "limits-looser-than-0.2.0", broken)
}
