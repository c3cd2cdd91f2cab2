package widen

import (
	"net/http"
	"net/url"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

func TestAMoveThatOnlyAGatewayRemembersOutlastsALoss(t *testing.T) {
	rig.Parallel(t)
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
	require.NoError(t, b.Controllers[0].Start())
	putBack()
	rig.Until(t, "the shards go on", func() bool {
		b.Run("accept-loss", "--yes")
		return b.Run("status").Code == 0 && b.Run("query", all.Expr).Code == 0
	})
	b.Check(all)
}
