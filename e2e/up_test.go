package e2e

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

// stopUp ends `up` with a signal, and waits until no member is left.
func stopUp(c *rig.Cluster, signal syscall.Signal) {
	members := c.Status().Members
	c.Up.Signal(signal)
	code := c.Up.ExitCode()
	if signal != syscall.SIGKILL {
		require.Zero(c.T, code, c.Up.Log())
	}
	for _, m := range members {
		rig.Until(c.T, fmt.Sprint(m.ID, " has gone"), func() bool { return gone(m) })
	}
}

// gone also holds for an orphan that has ended but that nobody has reaped.
func gone(m controlapi.MemberStatus) bool {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", m.PID))
	return syscall.Kill(m.PID, 0) != nil || strings.Contains(string(stat), ") Z ")
}

func TestUpSupervisesItsMembers(t *testing.T) {
	rig.Parallel(t)
	dir := t.TempDir()
	c := rig.Up(t, dir, "--gateways", "2")
	c.Write(tick("supervised", rig.Now(1))...)
	host, port, _ := net.SplitHostPort(c.Up.HTTP)
	first, _ := strconv.Atoi(port)
	q := rig.Query{Expr: `sum(supervised)`, Exact: true}
	c.At(net.JoinHostPort(host, strconv.Itoa(first+1))).On(exact, q)

	c.AwaitHealthy()
	roles := map[string]int{}
	for _, m := range c.Status().Members {
		roles[string(m.Role)]++
		if roles[string(m.Role)] > 1 {
			continue
		}
		require.NoError(t, syscall.Kill(m.PID, syscall.SIGKILL))
		rig.Until(t, fmt.Sprint(m.ID, " is back"), func() bool {
			return strings.Contains(c.Up.Log(), string(m.ID)+" stopped") && c.At(m.HTTP).Get("/-/ready").Code == http.StatusOK
		})
		c.AwaitHealthy()
		c.On(exact, q)
	}
	require.Equal(t, map[string]int{"controller": 1, "node": 3, "gateway": 2}, roles)

	free, err := rig.Ports().Next(1)
	require.NoError(t, err)
	for why, flags := range map[string][]string{
		"in use by another cluster": {"--data", dir, "--listen", free},
		"choose another --listen":   {"--data", t.TempDir(), "--listen", c.Up.HTTP},
	} {
		out := rig.Run(t, append([]string{"up"}, flags...)...)
		require.Equal(t, 1, out.Code)
		require.Contains(t, out.Err, why)
	}
	stopUp(c, syscall.SIGKILL)
}

func TestUpBringsBackDataAndPlan(t *testing.T) {
	for _, size := range []struct{ controllers, nodes int }{{1, 1}, {1, 2}, {1, 3}, {3, 3}} {
		t.Run(fmt.Sprintf("%dControllers%dNodes", size.controllers, size.nodes), func(t *testing.T) {
			rig.Parallel(t)
			dir, twin := t.TempDir(), t.TempDir()
			c := rig.Up(t, dir, "--controllers", fmt.Sprint(size.controllers), "--nodes", fmt.Sprint(size.nodes), "--shards", "16", "--retention", "1y")
			require.Equal(t, size.nodes < 3, strings.Contains(c.Up.Log(), "does not survive"))
			data := counters("kept", 32, rig.Now(1)-20*minute, rig.Now(1))
			c.Write(data...)
			q := panel(`sum(rate(kept[1m]))`, 10*minute)
			before := c.Pin(q)
			stopUp(c, syscall.SIGINT)
			require.NoError(t, os.CopyFS(twin, os.DirFS(dir)))

			// The copy starts while the original holds the ports, and from then on each has its own life.
			var both []*rig.Cluster
			for i, folder := range []string{dir, twin} {
				c := rig.Up(t, folder)
				require.Contains(t, c.Up.Log(), "kept for 1 year")
				c.Acked.Add(data...)
				c.On(exact, q.Exactly())
				after := c.Await(summary, q)
				require.Equal(t, []uint64{before.PlanVersion, before.Leaves[0].Summary}, []uint64{after.PlanVersion, after.Leaves[0].Summary})
				c.Write(tick(fmt.Sprint("own_", i), rig.Now(1))...)
				both = append(both, c)
			}
			for _, c := range both {
				c.AwaitHealthy()
				rig.Until(t, "it lists exactly its running members", func() bool { // a follower is listed once it has greeted the leader
					members := c.Status().Members
					return len(members) == size.controllers+size.nodes+1 && !slices.ContainsFunc(members, gone)
				})
				c.Write(tick("own_too", rig.Now(1))...)
				c.On(exact, rig.Query{Expr: `{__name__=~"own.*"}`, Exact: true})
				stopUp(c, syscall.SIGTERM)
			}
		})
	}
}

func TestUpLetsDecommissionedMembersGo(t *testing.T) {
	rig.Parallel(t)
	dir := t.TempDir()
	c := rig.Up(t, dir, "--nodes", "4", "--gateways", "2", "--shards", "16")
	data := tick("kept", rig.Now(1))
	c.Write(data...)
	c.AwaitHealthy()
	for _, id := range []string{"node-2", "gateway-1"} { // the second is the one that takes the command
		says(c, words("decommission", id), id+" has left the cluster")
		rig.Until(t, "up has let "+id+" go", func() bool { return strings.Contains(c.Up.Log(), id+" has left the cluster") })
	}
	require.NotContains(t, c.Up.Log(), "restarting")
	c.Up.Signal(syscall.SIGINT)
	require.Zero(t, c.Up.ExitCode())

	c = rig.Up(t, dir, "--nodes", "4")
	c.Acked.Add(data...)
	out := c.Run("decommission", "gateway-2")
	require.Equal(t, 2, out.Code)
	require.Contains(t, out.Err, "no gateway would be up")
	rig.Until(t, "a new node has taken the place", func() bool {
		var ids []string
		for _, m := range c.Status().Members {
			ids = append(ids, string(m.ID))
		}
		slices.Sort(ids)
		return strings.Join(ids, " ") == "controller-1 gateway-2 node-1 node-3 node-4 node-5"
	})
	c.On(exact, rig.Query{Expr: `sum(kept)`, Exact: true})
	stopUp(c, syscall.SIGINT)
}

func TestUpDemoMovesQueriesToSummaries(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, t.TempDir(), "--demo")
	rig.Until(t, "a summary has answered", func() bool {
		for _, s := range c.Plan().Summaries {
			if s.Hits > 0 {
				return strings.Contains(c.Up.Log(), "summar")
			}
		}
		return false
	})
	stopUp(c, syscall.SIGINT)
}

func TestUpTakesInAMemberStartedByHandOnlyWithItsSecret(t *testing.T) {
	for name, secret := range map[string]string{"NoSecret": "", "SameSecret": strings.Repeat("s", 32)} {
		t.Run(name, func(t *testing.T) {
			rig.Parallel(t)
			c := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "16", "--secret", secret)
			listen, err := rig.Ports().Next(1)
			require.NoError(t, err)
			dir := t.TempDir()
			g := &fleet.Process{ID: "by-hand", HTTP: listen, Dir: dir, LogPath: filepath.Join(t.TempDir(), "by-hand.log"), Args: []string{
				rig.Program(), "gateway", "--data", dir, "--listen", listen, "--cluster-listen", "127.0.0.1:0",
				"--controllers", c.Status().Members[0].Address, "--secret", secret,
			}}
			require.NoError(t, g.Start())
			t.Cleanup(g.Kill)
			ready := func() bool { return c.At(listen).Get("/-/ready").Code == http.StatusOK }
			rig.Until(t, "it is in, or says why not", func() bool { return ready() || strings.Contains(g.Log(), "same secret") })
			if secret == "" {
				require.False(t, ready())
				require.Len(t, c.Status().Members, 3)
				return
			}
			rig.Until(t, "it is ready", ready)
			c.At(listen).Write(tick("by_hand", rig.Now(1))...)
			require.NotEmpty(t, c.Check(rig.Query{Expr: "by_hand"}).Values())
		})
	}
}
