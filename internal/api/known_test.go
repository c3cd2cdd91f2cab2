package api

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/api/intake"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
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

func TestKnownAnUndatedDeletionThatHasWaitedInAProxyIsApplied(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, _ := newServer(Config{Writer: routetest.New(1).Writer(t, route.Config{})})
		held := httptest.NewRequest(http.MethodPost, "/api/v1/admin/tsdb/delete_series?match[]=x", nil)
		arrival := s.cfg.Now().Add(12 * time.Second)
		s.cfg.Now = func() time.Time { return arrival }
		w := httptest.NewRecorder()
		s.ServeHTTP(w, held)
		var broken error
		if w.Code != http.StatusBadRequest {
			require.Equal(t, http.StatusNoContent, w.Code, w.Body.String())
			broken = errors.New("a deletion is applied 12 s after it was sent")
		}
		knownbug.Limit(t, "proxy-delays-deletion", broken)
	})
}
