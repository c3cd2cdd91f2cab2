package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

func TestANodeWhoseFolderIsEmptiedUnderItStartsAfresh(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	c.Write(counters("kept", 40, rig.Now(1)-20*minute, rig.Now(1))...)
	n := c.Nodes[0]
	require.NoError(t, os.Rename(n.Dir, filepath.Join(t.TempDir(), "gone")))
	rig.Until(t, "it has started again", func() bool { return strings.Count(n.Log(), "msg=started") == 2 })
	c.AwaitWhole()
	require.DirExists(t, filepath.Join(n.Dir, "log"))
	c.Check(panel(`sum(rate(kept[1m]))`, 10*minute))
}

func TestNodesThatAllStartWithoutTheirVolumesWaitForThem(t *testing.T) {
	t.Parallel()
	t.Run("beside a gateway that remembers the write", func(t *testing.T) { startWithoutVolumes(t, false) })
	t.Run("beside one that has lost its folder", func(t *testing.T) { startWithoutVolumes(t, true) })
}

func startWithoutVolumes(t *testing.T, emptyGateway bool) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	c.Write(counters("kept", 40, rig.Now(1)-20*minute, rig.Now(1))...)
	g := c.Gateways[0]
	if emptyGateway {
		g.Kill()
		require.NoError(t, os.RemoveAll(g.Dir))
		c.Restart(g)
	}
	for _, n := range c.Nodes {
		n.Kill()
	}
	for _, n := range c.Nodes {
		require.NoError(t, os.Rename(n.Dir, n.Dir+".volume"))
		require.NoError(t, n.Start())
	}
	rig.Until(t, "status says why shards wait", func() bool {
		a := c.Ask(rig.Query{Expr: "count(kept)", Exact: true})
		require.Equal(t, http.StatusServiceUnavailable, a.Code, a.Body)
		return strings.Contains(c.Run("status").Out, "check that each has its data volume")
	})
	for _, n := range c.Nodes {
		n.Kill()
		require.NoError(t, os.RemoveAll(n.Dir))
		require.NoError(t, os.Rename(n.Dir+".volume", n.Dir))
		c.Restart(n)
		c.Check(panel(`sum(rate(kept[1m]))`, 10*minute))
	}
}
