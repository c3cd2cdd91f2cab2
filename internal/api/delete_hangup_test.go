package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// A proxy that has stalled passes on the request, and a moment later that its client has long gone.
func TestAnUndatedDeletionThatIsFollowedByItsHangUpReachesNoNode(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var calls atomic.Int64
		nodes := routetest.New(1)
		nodes.Before = func(context.Context, string) error {
			calls.Add(1)
			return nil
		}
		s, _ := newServer(Config{Writer: nodes.Writer(t, route.Config{})})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		w := httptest.NewRecorder()
		s.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodPost, "/api/v1/admin/tsdb/delete_series?match[]=x", nil))
		require.NotEqual(t, http.StatusNoContent, w.Code)
		require.Zero(t, calls.Load())
	})
}
