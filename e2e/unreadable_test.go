package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

func TestAShardWhoseEveryCopyIsUnreadableGoesOnAfterAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			rig.Parallel(t)
			flags := map[string][]string{"node": {"--test-checkpoint-every", "2s"}}
			c := rig.Start(t, rig.Options{Nodes: nodes, Shards: 1, Spread: 1, Flags: flags})
			rig.NewClient(t, c.URL).Write(counters("m", 40, rig.Now(1)-20*minute, rig.Now(1))...)
			graph := panel(`sum(rate(m[1m]))`, 10*minute)
			require.Equal(t, http.StatusOK, c.Ask(graph).Code) // so that the gateway has it cached
			for _, node := range c.Nodes {
				rig.Until(t, "the node has a checkpoint", func() bool {
					_, err := os.Stat(node.Dir + "/shards/0000/checkpoint")
					return err == nil
				})
			}
			for _, node := range c.Nodes {
				node.Kill()
			}
			for _, node := range c.Nodes {
				require.NoError(t, os.Truncate(node.Dir+"/shards/0000/checkpoint", 8))
				require.NoError(t, node.Start())
			}
			acceptLoss(t, c)
			c.Check(graph)
			aside, err := filepath.Glob(filepath.Dir(c.Nodes[0].Dir) + "/*/shards/0000.unreadable-*/checkpoint")
			require.NoError(t, err)
			require.NotEmpty(t, aside)

			c.Write(counters("m", 10, rig.Now(1)-20*minute, rig.Now(1))...)
			c.Restart(c.All()...)
			c.Check(graph)
		})
	}
}
