package widen

import (
	"encoding/json"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/wire"
)

func TestALossUndoesNoDeletionIfTheOldShardsGoBackWithTheController(t *testing.T) {
	goBackAfterADeletion(t, func(*rig.Cluster) {})
}

// The gateways are left with what 0.4.0 knew, which is nothing of the old shards.
func TestALossUndoesNoDeletionOfAnEarlierRelease(t *testing.T) {
	goBackAfterADeletion(t, func(c *rig.Cluster) {
		for _, g := range c.Gateways {
			g.Kill()
		}
		for _, g := range c.Gateways {
			require.NoError(t, os.RemoveAll(filepath.Join(g.Dir, "acked")))
			for _, path := range receiptsOf(t, g.Dir, "*.deletion") {
				keepOnlyMembers(t, path)
			}
			require.NoError(t, g.Start())
		}
		c.AwaitWhole()
		rig.Until(t, "the receipt has a supplement", func() bool { return len(receiptsOf(t, c.Gateways[0].Dir, "*_former.deletion")) > 0 })
	})
}

func receiptsOf(t *testing.T, gatewayDir, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(gatewayDir, "deletions", pattern))
	require.NoError(t, err)
	return paths
}

// keepOnlyMembers rewrites a receipt as 0.4.0 would have made it.
func keepOnlyMembers(t *testing.T, path string) {
	type piece struct {
		Entry []byte          `json:"entry"`
		At    json.RawMessage `json:"at"`
	}
	var receipt struct {
		Cluster string  `json:"cluster"`
		Pieces  []piece `json:"pieces"`
	}
	payload, err := wire.ReadFile(path, "TMDEL", 1)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(payload, &receipt))
	var kept []piece
	for _, p := range receipt.Pieces {
		var b batch.Batch
		require.NoError(t, b.Decode(p.Entry))
		if len(b.Pins) > 0 && b.Pins[0].Member {
			b.Deletion.AlsoFormer = false
			kept = append(kept, piece{b.Deletion.Append(nil), p.At})
		}
	}
	receipt.Pieces = kept
	payload, err = json.Marshal(receipt)
	require.NoError(t, err)
	require.NoError(t, wire.WriteFile(path, "TMDEL", 1, payload))
}

// After the snapshot, the old shards take no write. So only the deletion can tell that they have gone back.
func goBackAfterADeletion(t *testing.T, meanwhile func(*rig.Cluster)) {
	rig.Parallel(t)
	c, end := rig.Start(t, rig.Options{Shards: 8, Spread: 2}), rig.Now(1)-rig.Minute
	c.Write(ofJob("stays", 60, end)...)
	rig.NewClient(t, c.URL).Write(ofJob("deleted", 10, end)...)
	putBack := snapshotAllButGateways(c)
	widen(c, moving, 4)
	rig.Until(t, "a deletion is acknowledged", func() bool {
		return c.Post("/api/v1/admin/tsdb/delete_series", url.Values{"match[]": {moving + `{job="deleted"}`}}).Code == http.StatusNoContent
	})
	meanwhile(c)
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
