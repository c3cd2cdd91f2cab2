package e2e

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

func TestTwoDeadNodesCostOnlyTheMetricsOfTheirShards(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 6, Gateways: 2, Shards: 64, Spread: 1})
	var metrics []string
	for i := range 40 {
		metrics = append(metrics, fmt.Sprint("metric_", i))
		c.Write(counters(metrics[i], 40, rig.Now(1)-minute, rig.Now(1))...)
	}
	dead := c.Status().Shards[0].Replicas[:2]
	for _, n := range c.Nodes {
		if slices.Contains(dead, cluster.ID(n.ID)) {
			n.Kill()
		}
	}
	var outage *controlapi.Outage
	rig.Until(t, "both nodes are missed", func() bool {
		outage = rig.Decode[controlapi.ClusterStatus](t, c.Get("/api/v1/cluster?probe=true")).Outage
		return outage != nil && len(outage.Missing) == 2
	})
	require.ElementsMatch(t, dead, outage.Missing)
	require.NotEmpty(t, outage.Metrics)
	require.Less(t, len(outage.Metrics), len(metrics))
	for _, g := range slices.Repeat(c.Gateways, 8) { // for longer than one check takes
		require.Equal(t, http.StatusOK, c.At(g.HTTP).Get("/-/ready").Code)
	}

	status := c.Run("status")
	require.NotZero(t, status.Code)
	require.Contains(t, status.Out, "Metrics that are hit")
	require.NotContains(t, status.Out, "Trouble at")
	require.NotContains(t, status.Out, "accept-loss")
	for _, id := range dead {
		require.Contains(t, status.Out, fmt.Sprintf("tidemark decommission %s --gone", id))
		c.Send(http.MethodPost, fmt.Sprintf("/api/v1/admin/decommission?id=%s&gone=true", id), "")
	}
	c.AwaitHealthy()
	c.Check(rig.Query{Expr: `count({__name__=~"metric_.*"})`})
}

// The commands come while the leader still has the nodes as up.
func TestNodesThatAreDecommissionedJustAfterTheirDeathAreWrittenOff(t *testing.T) {
	for name, deaths := range map[string]int{"OneNode": 1, "MostOfAShard": 2} {
		t.Run(name, func(t *testing.T) {
			rig.Parallel(t)
			c := rig.Start(t, rig.Options{Nodes: 5})
			c.Write(tick("kept", rig.Now(1))...)
			dead := c.Status().Shards[0].Replicas[1:][:deaths]
			for _, n := range c.Nodes {
				if slices.Contains(dead, cluster.ID(n.ID)) {
					n.Kill()
				}
			}
			for _, id := range dead {
				reply := c.Post("/api/v1/admin/decommission", url.Values{"id": {string(id)}, "gone": {fmt.Sprint(len(dead) > 1)}})
				require.Equal(t, http.StatusOK, reply.Code, reply.Body)
				rig.Until(t, "it is written off", func() bool {
					return !slices.ContainsFunc(c.Status().Members, func(m controlapi.MemberStatus) bool { return m.ID == id && !m.WrittenOff })
				})
			}
			c.AwaitHealthy()
			c.Write(tick("kept", rig.Now(1))...)
			c.Check(rig.Query{Expr: `sum(count_over_time(kept[1h]))`})
		})
	}
}

func TestAStoppingNodeWaitsWhileItsShardsNeedIt(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	dead, stopping := c.Nodes[0], c.Nodes[1]
	dead.Kill()
	stopping.Signal(syscall.SIGTERM)
	rig.Until(t, "it has gone on waiting, or has ended", func() bool {
		return stopping.Exited() || strings.Count(stopping.Log(), "serving on until") > 1
	})
	require.Contains(t, c.Run("status").Out, fmt.Sprintf("16 shards would be down without it, until [%s]", dead.ID))
	c.Write(tick("kept", rig.Now(1))...)

	require.NoError(t, dead.Start())
	rig.Until(t, "it has been relieved", stopping.Exited)
	c.Write(tick("kept", rig.Now(1))...)
	c.Check(rig.Query{Expr: `sum(count_over_time(kept[1h]))`})
}

func TestNodesThatWereStoppedInTurnStartAgain(t *testing.T) {
	for name, endTheWait := range map[string]func(*rig.Cluster){
		"ByStoppingTheController": func(c *rig.Cluster) { c.Controllers[0].Signal(syscall.SIGTERM) },
		"ByStoppingTheLastNode":   func(c *rig.Cluster) { c.Nodes[2].Signal(syscall.SIGTERM) },
		"ByStoppingTheGateway":    func(c *rig.Cluster) { c.Gateways[0].Signal(syscall.SIGTERM) },
		"ByASecondSignal":         func(c *rig.Cluster) { c.Nodes[1].Signal(syscall.SIGTERM) },
	} {
		t.Run(name, func(t *testing.T) {
			rig.Parallel(t)
			c := rig.Start(t, rig.Options{})
			c.Nodes[0].Signal(syscall.SIGTERM)
			require.Zero(t, c.Nodes[0].ExitCode())
			second := c.Nodes[1]
			second.Signal(syscall.SIGTERM)
			rig.Until(t, "the second node waits", func() bool { return strings.Contains(second.Log(), "serving on until") })
			c.Write(tick("kept", rig.Now(1))...)
			endTheWait(c)
			rig.Until(t, "it has ended", second.Exited)

			returning := slices.Concat(c.Nodes[:2], c.Gateways)
			if name == "ByStoppingTheController" {
				returning = c.All()
			}
			c.Nodes[2].Kill()
			for _, p := range returning {
				p.Kill()
			}
			for _, p := range returning {
				require.NoError(t, p.Start())
			}
			rig.Until(t, "the gateway is ready", func() bool { return c.Get("/-/ready").Code == http.StatusOK })
			c.Write(tick("kept", rig.Now(1))...)
			c.Check(rig.Query{Expr: `sum(count_over_time(kept[1h]))`})
		})
	}
}

func TestAMemberOutlivesTheReaderOfItsLog(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 1})
	node := c.Nodes[0]
	node.Kill()
	reader, log, err := os.Pipe()
	require.NoError(t, err)
	defer log.Close()
	require.NoError(t, reader.Close())

	cmd := exec.CommandContext(t.Context(), node.Args[0], node.Args[1:]...)
	cmd.Env = append(fleet.Environ(), node.Env...)
	cmd.Stderr = log
	_, err = cmd.StdinPipe() // The node runs for as long as this is open.
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // The end of the test kills it.
	c.Write(tick("kept", rig.Now(1))...)
	c.Check(rig.Query{Expr: `count(kept)`})
}
