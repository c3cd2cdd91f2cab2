package e2e

import (
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
)

// A gateway by itself establishes nothing at first sight, so the class of a first query shows what it has recalled.
func TestAGatewayStartsWithTheDashboardsThatWereEstablished(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Gateways: 2})
	c.Write(tick("open", rig.Now(1))...)
	ask := func(g *fleet.Process, dashboard string) (ranAsEstablished bool) {
		at := c.At(g.HTTP)
		rig.Until(t, "the panel is answered", func() bool {
			return at.Send(http.MethodGet, "/api/v1/query?query=sum("+dashboard+")", "", "X-Dashboard-Uid", dashboard).Code == http.StatusOK
		})
		page := at.Get("/metrics").Body
		require.Contains(t, page, `tidemark_core_seconds_total{class="established"}`)
		return !strings.Contains(page, `tidemark_core_seconds_total{class="established"} 0`+"\n")
	}
	start := func(g *fleet.Process) {
		require.NoError(t, g.Start())
		rig.Until(t, g.ID+" is ready", func() bool { return c.At(g.HTTP).Get("/-/ready").Code == http.StatusOK })
	}
	first, second := c.Gateways[0], c.Gateways[1]
	rig.Until(t, "the dashboard is established", func() bool { return ask(first, "open") })

	second.Kill()
	start(second)
	require.False(t, ask(second, "new"))
	require.True(t, ask(second, "open"), "from its peer")

	second.Kill()
	first.Signal(syscall.SIGTERM)
	require.Zero(t, first.ExitCode())
	start(first)
	require.True(t, ask(first, "open"), "from its file")
}
