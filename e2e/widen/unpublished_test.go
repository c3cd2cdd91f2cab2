package widen

import (
	"net/http"
	"net/url"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

func TestALossUndoesNoDeletionAfterAMoveThatOnlyAGatewayRemembers(t *testing.T) {
	rig.Parallel(t)
	c, all := loseUnpublishedMove(t, false)
	c.Check(all)
}

func TestALossUndoesNoDeletionAfterAMoveThatNobodyRemembers(t *testing.T) {
	rig.Parallel(t)
	c, all := loseUnpublishedMove(t, true)
	c.Check(all)
}

// loseUnpublishedMove has the nodes lose a switch that the controller missed, and a deletion after it.
func loseUnpublishedMove(t *testing.T, restartsGateway bool) (*rig.Cluster, rig.Query) {
	b := startWithBreakpoints(t, rig.Options{Shards: 8, Spread: 2})
	end := rig.Now(1) - rig.Minute
	b.Write(ofJob("stays", 60, end)...)
	rig.NewClient(t, b.URL).Write(ofJob("deleted", 10, end)...)
	putBack := copyNodes(b.Cluster)

	node := b.moveUntil("committed-decide", 4)
	b.Controllers[0].Kill()
	node.Signal(syscall.SIGCONT)
	rig.Until(t, "the metric has moved", func() bool { return total(b.Cluster, "tidemark_widen_pause_seconds_count") > 0 })
	rig.Until(t, "a deletion is acknowledged", func() bool {
		return b.Post("/api/v1/admin/tsdb/delete_series", url.Values{"match[]": {moving + `{job="deleted"}`}}).Code == http.StatusNoContent
	})
	all := rig.Query{Expr: "sum_over_time(" + moving + "[1d])", End: end + rig.Minute}
	b.Check(all)

	for _, p := range b.Nodes {
		p.Kill()
	}
	if restartsGateway {
		b.Gateways[0].Kill()
		require.NoError(t, b.Gateways[0].Start())
	}
	require.NoError(t, b.Controllers[0].Start())
	putBack()
	rig.Until(t, "the shards go on", func() bool {
		b.Run("accept-loss", "--yes")
		return b.Run("status").Code == 0 && b.Run("query", all.Expr).Code == 0
	})
	return b.Cluster, all
}

func TestAGatewayReadsAMetricWhoseMoveOnlyItRemembers(t *testing.T) {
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

	c.Check(all)
	c.Restart(c.Gateways...)
	c.Check(all)
}
