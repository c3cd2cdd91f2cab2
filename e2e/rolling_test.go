package e2e

import (
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
	"harborline.example/tidemark/internal/cluster"
)

// A load balancer learns from /-/ready that a gateway is stopping, so what it sends until then must be served.
func TestAStoppingGatewayGivesNoticeAndGoesOnServing(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	c.Write(tick("rolling", rig.Now(1)-second)...)
	g := c.Gateways[0]
	g.Signal(syscall.SIGTERM)
	rig.Until(t, "the gateway says that it is not ready", func() bool { return g.Exited() || c.Get("/-/ready").Code == http.StatusServiceUnavailable })
	c.Write(tick("rolling", rig.Now(1))...)
	c.Check(rig.Query{Expr: `sum(count_over_time(rolling[1h]))`})
	require.Zero(t, g.ExitCode())
}

// warmPair starts a cluster of one shard with a summary on it, and restarts one of its two warm replicas so that it
// cannot warm up. It returns that one and the other.
func warmPair(t *testing.T) (c *rig.Cluster, q rig.Query, cold, warm *fleet.Process) {
	c = rig.Start(t, rig.Options{Shards: 1, Spread: 1})
	c.Write(counters("rolled", 8, rig.Now(1)-70*minute, rig.Now(1))...)
	c.Write(tick("rolled_last", rig.Now(1))...) // a shard's last entry is applied late after a restart, and would count as new
	q = panel(`sum(rate(rolled[1m]))`, hour)
	c.Pin(q)
	rig.Until(t, "both replicas serve the summary", func() bool { return c.Plan().Summaries[0].Coverage.State == "serving" })
	byID := func(id cluster.ID) *fleet.Process {
		return c.Nodes[slices.IndexFunc(c.Nodes, func(p *fleet.Process) bool { return p.ID == string(id) })]
	}
	pair := c.Status().Shards[0].Warm
	cold, warm = byID(pair[0]), byID(pair[1])
	cold.Signal(syscall.SIGTERM)
	require.Zero(t, cold.ExitCode())
	cold.Args = append(cold.Args, "--test-backfill", "0s")
	require.NoError(t, cold.Start())

	// The next node is told to stop without a look at status or /-/ready.
	rig.Until(t, "the restarted node listens", func() bool { return strings.Count(cold.Log(), "msg=listening") > 1 })
	warm.Signal(syscall.SIGTERM)
	rig.Until(t, "the restarted node is ready", func() bool { return c.At(cold.HTTP).Get("/-/ready").Code == http.StatusOK })
	rig.Until(t, "status shows it warming", func() bool { return slices.Equal(c.Status().Shards[0].Warming, pair[:1]) })
	return c, q, cold, warm
}

func TestAStoppingNodeServesUntilItsPartnerIsWarm(t *testing.T) {
	rig.Parallel(t)
	c, q, cold, warm := warmPair(t)
	rig.Until(t, "it has gone on waiting, or has ended", func() bool {
		c.On(summary, q)
		return warm.Exited() || strings.Count(warm.Log(), "serving on until") > 1
	})
	require.False(t, warm.Exited())
	require.Equal(t, http.StatusServiceUnavailable, c.At(warm.HTTP).Get("/-/ready").Code)
	require.Contains(t, c.Run("status").Out, "1 warming summaries")
	c.Write(tick("rolled_on", rig.Now(1))...)

	cold.Kill()
	cold.Args = cold.Args[:len(cold.Args)-2]
	require.NoError(t, cold.Start())
	rig.Until(t, "it has been relieved", warm.Exited)
	require.Zero(t, warm.ExitCode())
	c.Await(summary, q)
}

func TestAWaitingNodeStillStops(t *testing.T) {
	for name, end := range map[string]func(c *rig.Cluster, warm *fleet.Process){
		"AtASecondSignal": func(c *rig.Cluster, warm *fleet.Process) {
			// Two signals count as one if the process has not run between them.
			rig.Until(c.T, "it has taken the first", func() bool { return strings.Contains(warm.Log(), "serving on until") })
			warm.Signal(syscall.SIGTERM)
		},
		"WithTheWholeCluster": func(c *rig.Cluster, warm *fleet.Process) {
			for _, p := range c.All() {
				if p != warm {
					p.Signal(syscall.SIGTERM)
				}
			}
			for _, p := range c.All() {
				rig.Until(c.T, p.ID+" has ended", p.Exited)
				require.Zero(c.T, p.ExitCode())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Parallel(t)
			c, _, _, warm := warmPair(t)
			require.False(t, warm.Exited())
			end(c, warm)
			rig.Until(t, "it has ended", warm.Exited) // which gives up long before the node would
		})
	}
}

// A load balancer that is slow to notice, or keeps its connections, must not send a request into a closing port.
func TestAStoppingGatewaySeesItsClientsOut(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	g := c.Gateways[0]
	g.Signal(syscall.SIGTERM)
	rig.Until(t, "the gateway says that it is not ready", func() bool { return c.Get("/-/ready").Code == http.StatusServiceUnavailable })
	for began := time.Now(); time.Since(began) < 6*time.Second; time.Sleep(20 * time.Millisecond) {
		resp, err := http.Post("http://"+g.HTTP+"/api/v1/query?query=1", "", nil)
		require.NoError(t, err)
		require.NoError(t, resp.Body.Close())
		require.Equal(t, http.StatusOK, resp.StatusCode)
		require.True(t, resp.Close || time.Since(began) < time.Second, "the client is told to close its connection")
	}
	require.Zero(t, g.ExitCode())
}

// A read may take two minutes, so a gateway that stops must not cut it short. A form that is slow to come stands for one.
func TestAStoppingGatewayFinishesALongRead(t *testing.T) {
	rig.Parallel(t)
	g := rig.Start(t, rig.Options{}).Gateways[0]
	form, send := io.Pipe()
	go func() {
		_, _ = io.WriteString(send, "query=")
		g.Signal(syscall.SIGTERM)
		time.Sleep(32 * time.Second)
		_, _ = io.WriteString(send, "1")
		_ = send.Close()
	}()
	resp, err := http.Post("http://"+g.HTTP+"/api/v1/query", "application/x-www-form-urlencoded", form)
	require.NoError(t, err)
	require.NoError(t, resp.Body.Close())
	require.Equal(t, http.StatusOK, resp.StatusCode)
	require.Zero(t, g.ExitCode())
}

// An ordered StatefulSet starts each controller only once the one before is ready.
func TestControllersStartOneAfterAnother(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Controllers: 3})
	for _, disks := range []string{"kept", "empty"} {
		for _, p := range c.Controllers {
			p.Kill()
			if disks == "empty" {
				require.NoError(t, os.RemoveAll(p.Dir))
			}
		}
		for _, p := range c.Controllers {
			require.NoError(t, p.Start())
			rig.Until(t, p.ID+" is ready", func() bool { return c.At(p.HTTP).Get("/-/ready").Code == http.StatusOK })
		}
		c.AwaitWhole()
	}
}
