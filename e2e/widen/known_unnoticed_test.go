package widen

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/knownbug"
)

// The gateway knows how far the new shards have come, from the deletion, but nothing knows that of the old ones. A failover
// after the snapshot would tell on them. That is another case, so the set-up then begins again, before any answer is judged.
func TestKnownALossUndoesADeletionIfTheOldShardsGoBackUnnoticed(t *testing.T) {
	rig.Parallel(t)
	for range 5 {
		c, end := rig.Start(t, rig.Options{Shards: 8, Spread: 2}), rig.Now(1)-rig.Minute
		c.Write(ofJob("stays", 60, end)...)
		rig.NewClient(t, c.URL).Write(ofJob("deleted", 10, end)...)
		putBack := snapshotAllButGateways(c)
		grid := widen(c, moving, 4)
		deleted := moving + `{job="deleted"}`
		rig.Until(t, "a deletion is acknowledged", func() bool {
			return c.Post("/api/v1/admin/tsdb/delete_series", url.Values{"match[]": {deleted}}).Code == http.StatusNoContent
		})
		putBack()
		if lost := acceptLosses(c); !slices.Equal(lost, slices.Sorted(slices.Values(grid.Shards))) {
			t.Logf("the loss was noticed in shards %v, and the new ones are %v", lost, grid.Shards)
			c.Close()
			continue
		}

		c.Check(rig.Query{Expr: moving + `{job="stays"}`, End: end})
		var a rig.Answer
		rig.Until(t, "a query is answered", func() bool {
			a = c.Ask(rig.Query{Expr: deleted, End: end})
			return a.Code == http.StatusOK
		})
		var revived error
		if n := len(a.Values()); n > 0 {
			revived = fmt.Errorf("%d deleted series are back", n)
		}
		knownbug.Open(t, "salvage-revives-deleted", revived)
		return
	}
	t.Fatal("no loss was noticed in just the new shards")
}

// snapshotAllButGateways copies folders with no restart, so that no view changes. putBack starts the members from the copies.
func snapshotAllButGateways(c *rig.Cluster) (putBack func()) {
	members := slices.Concat(c.Controllers, c.Nodes)
	for _, p := range members {
		p.Signal(syscall.SIGSTOP)
	}
	for _, p := range members {
		rig.Until(c.T, "the folder stands still and is copied", func() bool {
			return os.RemoveAll(p.Dir+".old") == nil && os.CopyFS(p.Dir+".old", os.DirFS(p.Dir)) == nil
		})
	}
	for _, p := range slices.Backward(members) {
		p.Signal(syscall.SIGCONT)
	}
	c.AwaitWhole()
	return func() {
		for _, p := range members {
			p.Kill()
		}
		for _, p := range members {
			require.NoError(c.T, os.RemoveAll(p.Dir))
			require.NoError(c.T, os.Rename(p.Dir+".old", p.Dir))
			require.NoError(c.T, p.Start())
		}
	}
}

// acceptLosses goes on until the metric can be read, and returns the shards that had waited, in order.
func acceptLosses(c *rig.Cluster) (lost []cluster.ShardID) {
	rig.Until(c.T, "the shards go on", func() bool {
		if out := c.Run("accept-loss", "--yes", "--json"); out.Code == 0 {
			var loss controlapi.Loss
			require.NoError(c.T, json.Unmarshal([]byte(out.Out), &loss))
			lost = append(lost, loss.Shards...)
		}
		return c.Run("status").Code == 0 && c.Get("/api/v1/query?timeout=3s&query="+moving).Code == http.StatusOK
	})
	slices.Sort(lost)
	return slices.Compact(lost)
}
