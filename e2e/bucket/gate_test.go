package bucket

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bucket/object/objecttest"
)

// A gate stands before an S3 server. Its filter answers a request itself, or returns false.
type gate struct {
	endpoint string
	filter   atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
	proxy    http.Handler
}

func (g *gate) url(prefix string) string {
	return "s3://tidemark/" + prefix + "?endpoint=" + g.endpoint
}

func (g *gate) set(filter func(http.ResponseWriter, *http.Request) bool) { g.filter.Store(&filter) }

func (g *gate) open() { g.filter.Store(nil) }

// trackRequests returns a function that opens the gate, and waits until the server has answered every request so far, even
// of a client that is gone. The server takes a second for each rival write of a key, and then carries it out all the same.
func (g *gate) trackRequests(t testing.TB) (settle func()) {
	var pending atomic.Int32
	g.set(func(w http.ResponseWriter, r *http.Request) bool {
		pending.Add(1)
		defer pending.Add(-1)
		g.proxy.ServeHTTP(w, r.WithContext(t.Context()))
		return true
	})
	return func() {
		g.open()
		rig.Until(t, "the server has answered", func() bool { return pending.Load() == 0 })
	}
}

func startGate(t testing.TB) *gate {
	s3 := objecttest.StartS3(t, rig.Ports())
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s3.HTTP})
	proxy.Transport = &http.Transport{MaxIdleConnsPerHost: 512, DisableCompression: true}
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	g := &gate{proxy: proxy}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if filter := g.filter.Load(); filter == nil || !(*filter)(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	g.endpoint = server.URL
	return g
}
