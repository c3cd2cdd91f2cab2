package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
)

type panicky struct{ scripted }

func (*panicky) Query(context.Context, engine.Request) (*engine.Result, error) { panic("oops") }

func TestAPanicUnderAReadGetsAReply(t *testing.T) {
	w := get(New(Config{Engine: &panicky{}}), "query?query=up")
	require.Equal(t, http.StatusUnprocessableEntity, w.Code)
	require.Contains(t, w.Body.String(), `"errorType":"execution"`)
}

func TestALookbackUnderAMillisecondIsRefused(t *testing.T) {
	s, _ := newServer(Config{})
	require.Equal(t, http.StatusBadRequest, get(s, "query?query=up&lookback_delta=0.0005").Code)
}

// timedWriter notes the longest time that a write was allowed.
type timedWriter struct {
	*httptest.ResponseRecorder
	deadline time.Time
	longest  time.Duration
}

func (w *timedWriter) SetWriteDeadline(t time.Time) error { w.deadline = t; return nil }

func (w *timedWriter) Write(b []byte) (int, error) {
	w.longest = max(w.longest, time.Until(w.deadline))
	return w.ResponseRecorder.Write(b)
}

func TestEachPartOfALargeReplyHasADeadline(t *testing.T) {
	s, e := newServer(Config{})
	e.result.Warnings = make([]string, 200_000)
	w := &timedWriter{ResponseRecorder: httptest.NewRecorder(), deadline: time.Now().Add(time.Hour)}
	s.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/api/v1/query?query=up", nil))
	require.Equal(t, http.StatusOK, w.Code)
	require.LessOrEqual(t, w.longest, partTimeout)
}
