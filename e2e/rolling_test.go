package e2e

import (
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// A load balancer learns from /-/ready that a gateway is stopping, so what it sends until then must be served.
func TestAStoppingGatewayGivesNoticeAndGoesOnServing(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	c.Write(tick("rolling", rig.Now(1)-second)...)
	g := c.Gateways[0]
	g.Signal(syscall.SIGTERM)
	rig.Until(t, "the gateway says that it is not ready", func() bool { return g.Exited() || c.Get("/-/ready").Code == http.StatusServiceUnavailable })
	c.Write(tick("rolling", rig.Now(1))...)
	c.Check(rig.Query{Expr: `sum(count_over_time(rolling[1h]))`})
	require.Zero(t, g.ExitCode())
}
