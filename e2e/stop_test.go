package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
)

// downToTwo returns a cluster whose first node has stopped, with a sample that only the other two have.
func downToTwo(t *testing.T) *rig.Cluster {
	c := rig.Start(t, rig.Options{})
	c.Nodes[0].Signal(syscall.SIGTERM)
	require.Zero(t, c.Nodes[0].ExitCode())
	c.Write(tick("kept", rig.Now(1))...)
	rig.Until(t, "each view of two has committed", func() bool {
		return c.Post("/api/v1/admin/tsdb/delete_series?match[]={absent=%22yes%22}", nil).Code == http.StatusNoContent
	})
	return c
}

func requireKept(t *testing.T, c *rig.Cluster) {
	rig.Until(t, "the gateway is ready", func() bool { return c.Get("/-/ready").Code == http.StatusOK })
	c.Write(tick("kept", rig.Now(1))...)
	c.Check(rig.Query{Expr: `sum(count_over_time(kept[1h]))`})
}

func startAllBut(t *testing.T, c *rig.Cluster, missing *fleet.Process) {
	for _, p := range c.All() {
		if p != missing {
			require.NoError(t, p.Start())
		}
	}
}

func TestAClusterThatWasStoppedNodeByNodeStartsWithoutOne(t *testing.T) {
	rig.Parallel(t)
	c := downToTwo(t)
	for _, p := range slices.Concat(c.Gateways, c.Nodes[1:], c.Controllers) {
		p.Signal(syscall.SIGTERM)
		require.Zero(t, p.ExitCode())
	}
	startAllBut(t, c, c.Nodes[2])
	requireKept(t, c)
}

// The copy that is left cannot tell its disk from an older one. See journal/bugs/crash-after-pause-needs-both.md.
func TestACrashWithTwoCopiesWaitsForBothUntilOneIsGivenUp(t *testing.T) {
	rig.Parallel(t)
	c := downToTwo(t)
	lost := c.Nodes[2]
	for _, p := range c.All() {
		p.Kill()
	}
	startAllBut(t, c, lost)
	rig.Until(t, "status names the way out", func() bool {
		return strings.Contains(c.Run("status").Out, "tidemark decommission "+lost.ID+" --gone")
	})
	added, err := c.Add("node")
	require.NoError(t, err)
	require.NoError(t, added.Start())
	rig.Until(t, "the node is given up", func() bool { return c.Run("decommission", lost.ID, "--gone").Code == 0 })
	requireKept(t, c)
}

func TestAZoneStopsWithoutWaiting(t *testing.T) {
	rig.Parallel(t)
	flags := map[string][]string{}
	for i := range 4 {
		flags[fmt.Sprint("node-", i+1)] = []string{"--zone", fmt.Sprint("zone-", i%3)}
	}
	c := rig.Start(t, rig.Options{Nodes: 4, Flags: flags})
	zone := []*fleet.Process{c.Nodes[0], c.Nodes[3]}
	for _, p := range zone {
		p.Signal(syscall.SIGTERM)
	}
	for _, p := range zone {
		rig.Until(t, p.ID+" has ended", p.Exited) // which gives up long before the node would
		require.Zero(t, p.ExitCode())
	}
	requireKept(t, c)
}
