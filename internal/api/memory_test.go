package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/memory"
)

// postQuery returns the status of a query, which holds its memory until ctx ends.
func postQuery(ctx context.Context, s *Server, bytes int) int {
	r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/api/v1/query", strings.NewReader("query="+strings.Repeat("a", bytes)))
	r.Header.Set("Content-Type", formType)
	w := httptest.NewRecorder()
	s.ServeHTTP(w, r)
	return w.Code
}

func TestLongFormsTakeTurnsAndShortOnesPass(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const bytes, long = 128 << 20, 700 << 10
		s, _ := newServer(Config{Memory: bytes})
		first, endFirst := context.WithCancel(t.Context())
		require.Equal(t, http.StatusOK, postQuery(first, s, long))
		require.Equal(t, http.StatusOK, postQuery(t.Context(), s, long))

		codes := make(chan int, 20)
		for range cap(codes) {
			go func() { codes <- postQuery(t.Context(), s, long) }()
		}
		synctest.Wait()
		require.Len(t, codes, cap(codes)-bytes/16/long, "those whose text has no room are refused at once")
		require.Equal(t, http.StatusOK, postQuery(t.Context(), s, 1000))

		endFirst()
		time.Sleep(memoryWait)
		counts := map[int]int{}
		for range cap(codes) {
			counts[<-codes]++
		}
		require.Equal(t, map[int]int{http.StatusOK: 1, http.StatusServiceUnavailable: cap(codes) - 1}, counts)
		require.Zero(t, s.memory.waiting.Used())
	})
}

func TestAFullProcessServesAFewRequestsAtATime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const bytes = 128 << 20
		budget := memory.New(bytes)
		s, _ := newServer(Config{Memory: bytes, Budget: budget})
		budget.Collected(bytes)
		for range bytes / 64 / requestBytes {
			require.Equal(t, http.StatusOK, postQuery(t.Context(), s, 10))
		}
		require.Equal(t, http.StatusServiceUnavailable, postQuery(t.Context(), s, 10))
		require.Equal(t, http.StatusOK, do(s, http.MethodGet, "/-/ready", "").Code)

		time.AfterFunc(time.Second, func() { budget.Collected(0) })
		require.Equal(t, http.StatusOK, postQuery(t.Context(), s, 10))
	})
}
