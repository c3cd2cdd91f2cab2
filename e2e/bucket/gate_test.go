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
