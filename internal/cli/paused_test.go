package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/route"
)

func TestACommandIsSentAgainOnlyAfterAShortPause(t *testing.T) {
	for name, c := range map[string]struct {
		refusal        error
		pause          time.Duration
		code, requests int
	}{
		"short pause":     {route.ErrPaused, 0, exitOK, 2},
		"long pause":      {route.ErrPaused, 10 * time.Second, exitUnavailable, 1},
		"another refusal": {fault.Refused("no controller is leading"), 0, exitUnavailable, 1},
	} {
		var requests atomic.Int64
		gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if requests.Add(1) > 1 {
				fmt.Fprint(w, "{}")
				return
			}
			time.Sleep(c.pause)
			api.SendError(w, c.refusal)
		}))
		code, out := run("plan", "unpin", "up", "--url", gateway.URL)
		gateway.Close()
		require.Equal(t, c.code, code, "%s: %s", name, out)
		require.EqualValues(t, c.requests, requests.Load(), name)
	}
}
