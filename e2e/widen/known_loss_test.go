package widen

import (
	"errors"
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/knownbug"
)

func TestKnownAGatewayCannotReadAMetricWhoseMoveOnlyItRemembers(t *testing.T) {
	rig.Parallel(t)
	b := startWithBreakpoints(t, rig.Options{Shards: 8, Spread: 2})
	c, end := b.Cluster, rig.Now(1)
	c.Write(ofJob("stays", 40, end)...)
	putBack := copyNodes(c)
	node := b.moveUntil("sending-begin", 4)
	c.Controllers[0].Kill()
	node.Signal(syscall.SIGCONT)
	rig.Until(t, "the metric has moved", func() bool { return total(c, "tidemark_widen_pause_seconds_count") == 1 })
	all := rig.Query{Expr: "count(" + moving + ")", End: end}
	c.Check(all)
	rig.NewClient(t, c.URL).Write(ofJob("lost", 40, end)...)
	for _, p := range c.Nodes {
		p.Kill()
	}
	require.NoError(t, c.Controllers[0].Start())
	putBack()
	rig.Until(t, "the shards go on", func() bool {
		c.Run("accept-loss", "--yes")
		return c.Run("status").Code == 0
	})

	var refusal error
	if r := c.Get("/api/v1/query?timeout=3s&query=" + moving); r.Code != http.StatusOK {
		require.Equal(t, http.StatusServiceUnavailable, r.Code, r.Body)
		refusal = errors.New(r.Body)
	}
	c.Restart(c.Gateways...)
	c.Check(all)
	knownbug.Open(t, "loss-leaves-metric-unreadable", refusal)
}
