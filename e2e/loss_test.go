package e2e

import (
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/suite"
)

// acceptLoss gives the command until every shard goes on.
func acceptLoss(t *testing.T, c *rig.Cluster) {
	rig.Until(t, "the command names a loss", func() bool {
		out := c.Run("accept-loss")
		require.Equal(t, 2, out.Code)
		return strings.Contains(out.Out+out.Err, "add --yes")
	})
	require.NotZero(t, c.Run("status").Code)
	rig.Until(t, "the shards go on", func() bool { c.Run("accept-loss", "--yes"); return c.Run("status").Code == 0 })
	require.Contains(t, c.Run("accept-loss", "--yes").Err, "no loss to accept")
}

// Only the gateway's folder knows of the last write, and the gateway starts last.
func TestAWriteThatEveryNodeHasLostIsGivenUpOnlyByTheOperator(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	c.Write(counters("kept", 40, rig.Now(1)-20*minute, rig.Now(1))...)
	back := slices.Concat(c.Controllers, c.Nodes)
	for _, p := range back {
		p.Kill()
	}
	for _, p := range back {
		require.NoError(t, os.CopyFS(p.Dir+".old", os.DirFS(p.Dir)))
	}
	c.Restart(back...)
	rig.Until(t, "a write is taken", func() bool {
		return c.TryWrite(counters("lost", 40, rig.Now(1)-minute, rig.Now(1))...).Code == http.StatusNoContent
	})
	for _, p := range c.All() {
		p.Kill()
	}
	for _, p := range back {
		require.NoError(t, os.RemoveAll(p.Dir))
		require.NoError(t, os.Rename(p.Dir+".old", p.Dir))
		require.NoError(t, p.Start())
	}
	rig.Until(t, "the controller leads", func() bool { return c.At(c.Controllers[0].HTTP).Get("/-/ready").Code == http.StatusOK })
	require.NoError(t, c.Gateways[0].Start())
	rig.Until(t, "the gateway has joined", func() bool { return c.Run("accept-loss").Code == 2 })
	acceptLoss(t, c)
	c.Check(panel(`sum(rate(kept[1m]))`, 10*minute))
	c.Write(counters("later", 40, rig.Now(1)-20*minute, rig.Now(1))...)
	c.Restart(c.All()...)
	c.Check(panel(`sum(rate(later[1m]))`, 10*minute))
}

func TestAClusterGoesOnAfterEveryCopyHasBeenWrittenOff(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	series := counters("m", 40, rig.Now(1)-20*minute, rig.Now(1))
	require.Equal(t, http.StatusNoContent, c.TryWrite(counters("m", 40, rig.Now(1)-5*minute, rig.Now(1))...).Code)
	graph := panel(`sum(rate(m[1m]))`, 10*minute)
	c.Ask(graph) // so that the gateway has it cached
	dead := slices.Clone(c.Nodes)
	var added []*fleet.Process
	for _, n := range dead {
		n.Kill()
	}
	for range dead {
		n, err := c.Add("node")
		require.NoError(t, err)
		require.NoError(t, n.Start())
		added = append(added, n)
	}
	for _, n := range dead {
		rig.Until(t, n.ID+" is written off", func() bool {
			c.Post("/api/v1/admin/decommission", url.Values{"id": {n.ID}, "gone": {"true"}})
			return strings.Count(c.Get("/api/v1/cluster").Body, `"written_off":true`) > slices.Index(dead, n)
		})
	}
	c.Nodes, c.Acked = added, new(rig.Record)
	acceptLoss(t, c)
	c.Check(graph)
	c.Write(series...)
	c.Check(graph)
}

// loseDeletion returns a cluster whose only copy missed a deletion, and whose shards wait for the second gateway, which took that.
func loseDeletion(t *testing.T, beforeTheLoss ...func(*rig.Cluster)) (*rig.Cluster, rig.Query) {
	c := rig.Start(t, rig.Options{Gateways: 2})
	away, lost, deleter, end := c.Nodes[0], c.Nodes[1:], c.Gateways[1], rig.Now(1)
	remove := func(name string) {
		rig.Until(t, name+" is deleted", func() bool {
			return c.At(deleter.HTTP).Post("/api/v1/admin/tsdb/delete_series", url.Values{"match[]": {name}}).Code == http.StatusNoContent
		})
	}
	remove("corrected")
	c.Write(counters("corrected", 40, end-20*minute, end)...)
	rig.NewClient(t, c.URL).Write(counters("secret", 40, end-5*minute, end)...) // so the record does not expect them
	c.AwaitWhole()
	away.Kill()
	remove("secret")
	for _, do := range beforeTheLoss {
		do(c)
	}
	for _, p := range append([]*fleet.Process{deleter}, lost...) {
		p.Kill()
	}
	for _, n := range lost {
		require.NoError(t, os.RemoveAll(n.Dir))
		require.NoError(t, n.Start())
	}
	require.NoError(t, away.Start())
	rig.Until(t, "the shards wait for the gateway", func() bool {
		c.Run("accept-loss", "--yes")
		return strings.Contains(c.Get("/api/v1/cluster").Body, "what it has deleted")
	})
	return c, panel(`count by (__name__) ({__name__=~"secret|corrected"})`, 10*minute)
}

func TestAnAcceptedLossBringsNoDeletedSampleBack(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	c, both := loseDeletion(t)
	require.NoError(t, c.Gateways[1].Start())
	rig.Until(t, "the shards go on", func() bool { c.Run("accept-loss", "--yes"); return c.Run("status").Code == 0 })
	c.Check(both)
	c.Restart(c.All()...)
	c.Check(both)
}

// goOnWithoutTheDeleter returns what is wrong with a query's answer once the second gateway has been given up.
func goOnWithoutTheDeleter(c *rig.Cluster, both rig.Query) error {
	var a rig.Answer
	rig.Until(c.T, "the shards go on without the gateway", func() bool {
		c.Post("/api/v1/admin/decommission", url.Values{"id": {c.Gateways[1].ID}})
		c.Run("accept-loss", "--yes")
		a = c.Ask(both)
		return a.Code == http.StatusOK
	})
	return c.Acked.Verify(a)
}

// emptyFirstGateway restarts it without its record of deletions.
func emptyFirstGateway(c *rig.Cluster) {
	g := c.Gateways[0]
	g.Kill()
	require.NoError(c.T, os.RemoveAll(filepath.Join(g.Dir, "deletions")))
	require.NoError(c.T, g.Start())
}

func TestADeletionOutlastsALossAndItsGateway(t *testing.T) {
	rig.Parallel(t)
	require.NoError(t, goOnWithoutTheDeleter(loseDeletion(t)))
}

func TestADeletionOutlastsGatewaysThatAreReplacedInTurn(t *testing.T) {
	rig.Parallel(t)
	require.NoError(t, goOnWithoutTheDeleter(loseDeletion(t, func(c *rig.Cluster) {
		emptyFirstGateway(c)
		count := func(g *fleet.Process) int {
			files, _ := filepath.Glob(filepath.Join(g.Dir, "deletions", "*.deletion"))
			return len(files)
		}
		rig.Until(t, "it has the other's record", func() bool { return count(c.Gateways[0]) == count(c.Gateways[1]) })
	})))
}

func TestKnownALossUndoesADeletionThatNoGatewayRemembers(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	c, both := loseDeletion(t)
	emptyFirstGateway(c)
	knownbug.Limit(t, "accept-loss-undoes-delete", goOnWithoutTheDeleter(c, both))
}
