package api

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

func TestReadsLeaveFileDescriptorsToWrites(t *testing.T) {
	s, e := newServer(Config{OpenFiles: 100, Writer: routetest.New(1).Writer(t, route.Config{})})
	change := func(n int, state http.ConnState) (code int, connection string) {
		for range n {
			s.HTTPServer().ConnState(nil, state)
		}
		write := do(s, http.MethodPost, "/api/v1/write", "")
		require.Equal(t, http.StatusBadRequest, write.Code, "the empty write is read")
		require.Empty(t, write.Header().Get("Connection"))
		read := do(s, http.MethodGet, "/api/v1/labels", "")
		for _, other := range []string{"/api/v1/query?query=1", "/-/ready", "/nowhere"} {
			require.Equal(t, read.Header().Get("Connection"), do(s, http.MethodGet, other, "").Header().Get("Connection"), other)
		}
		require.Equal(t, read.Code == http.StatusServiceUnavailable, e.request.Crowded, "the engine refuses a query")
		return read.Code, read.Header().Get("Connection")
	}
	for _, step := range []struct {
		n          int
		state      http.ConnState
		code       int
		connection string
	}{{50, http.StateNew, 200, ""}, {25, http.StateNew, 200, "close"}, {1, http.StateNew, 503, "close"}, {26, http.StateClosed, 200, ""}} {
		code, connection := change(step.n, step.state)
		require.Equal(t, []any{step.code, step.connection}, []any{code, connection})
	}
}

func TestAWriteStillHearsThatTheProcessIsStopping(t *testing.T) {
	s, _ := newServer(Config{OpenFiles: 100, Writer: routetest.New(1).Writer(t, route.Config{})})
	for range 100 {
		s.HTTPServer().ConnState(nil, http.StateNew)
		w := httptest.NewRecorder()
		w.Header().Set("Connection", "close")
		s.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/api/v1/write", nil))
		require.Equal(t, "close", w.Header().Get("Connection"))
	}
}

// Only the engine knows whether a query has lost its summary, so each must reach it.
func TestAQueryReachesTheEngineWhenNearlyNoDescriptorIsLeft(t *testing.T) {
	s, e := newServer(Config{OpenFiles: 100})
	for range 90 {
		s.HTTPServer().ConnState(nil, http.StateNew)
	}
	require.Equal(t, http.StatusOK, get(s, "query?query=up").Code)
	require.EqualValues(t, 6, e.request.LastFiles)
	require.Equal(t, http.StatusServiceUnavailable, get(s, "labels").Code)
}
