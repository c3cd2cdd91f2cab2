package e2e

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

// The peers take seconds to drop a node, and the map shows its copies until then.
func TestStatusDoesNotPassWhileANodeLacksItsCopies(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	node := c.Nodes[0]
	node.Kill()
	require.NotZero(t, c.Run("status").Code)
	require.NoError(t, os.RemoveAll(node.Dir))
	require.NoError(t, node.Start())
	c.AwaitHealthy()
	require.Equal(t, http.StatusOK, c.At(node.HTTP).Get("/-/ready").Code)
}

func TestANodeThatHasRestartedInAnOutageStaysForItsOtherShards(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 4})
	replicas := c.Status().Shards[0].Replicas
	restarted := c.Member(string(replicas[0]))
	c.Controllers[0].Signal(syscall.SIGSTOP) // so that no view changes between the kills
	for _, id := range replicas {
		c.Member(string(id)).Kill()
	}
	c.Controllers[0].Signal(syscall.SIGCONT)
	require.NoError(t, restarted.Start())
	rig.Until(t, "it is one of the last two copies of a shard that answers", func() bool {
		st := rig.Decode[controlapi.ClusterStatus](t, c.Get("/api/v1/cluster?probe=true"))
		return st.Outage != nil && slices.ContainsFunc(st.Shards, func(s controlapi.ShardStatus) bool {
			return len(s.InSync) == 2 && s.Has(replicas[0]) && !slices.Contains(st.Outage.Shards, s.ID)
		})
	})
	require.Equal(t, http.StatusServiceUnavailable, c.At(restarted.HTTP).Get("/-/ready").Code)

	restarted.Signal(syscall.SIGTERM)
	rig.Until(t, "it has decided", func() bool {
		return restarted.Exited() || strings.Contains(restarted.Log(), "would be down without it")
	})
	require.False(t, restarted.Exited())
}
