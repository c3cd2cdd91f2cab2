package notify

import (
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

// alertmanagers behave as their host names say, and count their requests.
type alertmanagers struct {
	mu       sync.Mutex
	requests map[string]int
}

func (a *alertmanagers) RoundTrip(r *http.Request) (*http.Response, error) {
	a.mu.Lock()
	a.requests[r.URL.Host]++
	a.mu.Unlock()
	status := http.StatusUnauthorized
	_, password, _ := r.BasicAuth()
	switch {
	case r.URL.Host == "hangs":
		<-r.Context().Done()
		return nil, r.Context().Err()
	case r.URL.Host == "rejects":
		body := io.NopCloser(strings.NewReader(`"invalid label set: invalid name \"\""`))
		return &http.Response{StatusCode: http.StatusBadRequest, Header: http.Header{"Content-Type": {"application/json"}}, Body: body}, nil
	case r.URL.Host == "proxy":
		status = http.StatusBadRequest
	case password == "secret" && r.URL.Path == "/prefix/api/v2/alerts":
		status = http.StatusOK
	}
	return &http.Response{StatusCode: status, Body: http.NoBody}, nil
}

func TestEachAlertmanagerIsServedByItself(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		far := &alertmanagers{requests: map[string]int{}}
		cfg := Config{Client: &http.Client{Transport: far}, Logger: slog.New(slog.DiscardHandler)}
		cfg.Batches = func() []Batch {
			return []Batch{{Digests: []uint64{1}, Alert: func(int) (Alert, bool) { return Alert{}, true }}}
		}
		for _, text := range []string{"http://hangs", "http://rejects", "http://fails", "http://proxy", "http://user:secret@works/prefix"} {
			u, err := url.Parse(text)
			require.NoError(t, err)
			cfg.URLs = append(cfg.URLs, u)
		}
		n := New(cfg)
		require.Equal(t, "http://works/prefix/api/v2/alerts", n.URLs()[4])
		go n.Run(t.Context())
		time.Sleep(40500 * time.Millisecond)
		far.mu.Lock()
		defer far.mu.Unlock()
		require.Equal(t, map[string]int{"works": 2, "rejects": 2, "hangs": 4, "fails": 41, "proxy": 41}, far.requests)
	})
}
