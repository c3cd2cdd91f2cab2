package cli

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/write/route"
)

func TestACommandIsRepeatedAfterAGatewaysPause(t *testing.T) {
	var asked atomic.Int64
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if asked.Add(1) == 1 {
			http.Error(w, route.ErrPaused.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = w.Write([]byte("{}"))
	}))
	defer gateway.Close()
	code, out := run("plan", "freeze", "--url", gateway.URL)
	require.Zero(t, code, out)
	require.EqualValues(t, 2, asked.Load())
}
