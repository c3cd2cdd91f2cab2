package api

import (
	"errors"
	"net/http"
	"testing"

	"harborline.example/tidemark/internal/knownbug"
)

// Only the engine knows whether a query has lost its summary, so each must reach it.
func TestKnownADisplacedQueryIsRefusedWhenNearlyNoDescriptorIsLeft(t *testing.T) {
	s, _ := newServer(Config{OpenFiles: 100})
	for range 90 {
		s.HTTPServer().ConnState(nil, http.StateNew)
	}
	var broken error
	if get(s, "query?query=up").Code == http.StatusServiceUnavailable {
		broken = errors.New("beyond seven eighths of the file descriptors every query is refused unseen")
	}
	knownbug.Open(t, "k25-displaced-query-refused", broken)
}
