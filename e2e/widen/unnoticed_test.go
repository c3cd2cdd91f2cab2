package widen

import (
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// After the snapshot, the old shards take no write. So only the deletion can tell that they have gone back.
func TestALossUndoesNoDeletionIfTheOldShardsGoBackWithTheController(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Start(t, rig.Options{Shards: 8, Spread: 2}), rig.Now(1)-rig.Minute
	c.Write(ofJob("stays", 60, end)...)
	rig.NewClient(t, c.URL).Write(ofJob("deleted", 10, end)...)
	putBack := snapshotAllButGateways(c)
	widen(c, moving, 4)
	rig.Until(t, "a deletion is acknowledged", func() bool {
		return c.Post("/api/v1/admin/tsdb/delete_series", url.Values{"match[]": {moving + `{job="deleted"}`}}).Code == http.StatusNoContent
	})
	putBack()
	rig.Until(t, "the shards go on", func() bool {
		c.Run("accept-loss", "--yes")
		return c.Run("status").Code == 0 && c.Get("/api/v1/query?timeout=3s&query="+moving).Code == http.StatusOK
	})
	all := rig.Query{Expr: "sum_over_time(" + moving + "[1d])", End: end + rig.Minute}
	c.Check(all)
	c.Write(ofJob("deleted", 10, end+1)...)
	c.Check(all)
}

// Each new leader adds to the epochs. So the gateway has seen writes in later ones than any view that is left leads to.
func TestALossIsAcceptedIfOnlyAWitnessKnowsTheLatestViews(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Start(t, rig.Options{Shards: 8, Spread: 2}), rig.Now(1)-rig.Minute
	c.Write(ofJob("stays", 60, end)...)
	putBack := snapshotAllButGateways(c)
	for range 2 {
		c.Restart(c.Controllers...)
	}
	c.Restart(c.Nodes...)
	rig.NewClient(t, c.URL).Write(ofJob("lost", 60, end)...)
	for _, g := range c.Gateways {
		g.Kill()
		require.NoError(t, os.RemoveAll(filepath.Join(g.Dir, "member.base")))
		require.NoError(t, os.RemoveAll(filepath.Join(g.Dir, "member.log")))
	}
	putBack()
	for _, g := range c.Gateways {
		require.NoError(t, g.Start())
	}
	rig.Until(t, "the shards go on", func() bool {
		c.Run("accept-loss", "--yes")
		return c.Run("status").Code == 0 && c.Get("/api/v1/query?timeout=3s&query="+moving).Code == http.StatusOK
	})
	c.Write(ofJob("later", 10, end)...)
	c.Check(rig.Query{Expr: "sum_over_time(" + moving + "[1d])", End: end + rig.Minute})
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
