package route_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// With no controller the map never says that n1 is down.
func TestAGatewayWhoseWritesFailIsNotReady(t *testing.T) {
	simulate(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
		c.Before = pause("n1")
		err := write(w, 1, span(0, 100))
		require.Error(t, err)
		var broken error
		if w.Ready(t.Context()) == nil {
			broken = fmt.Errorf("it is ready after: %w", err)
		}
		knownbug.Open(t, "ready-while-writes-fail", broken)
	})
}
