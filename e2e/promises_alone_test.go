package e2e

import (
	"fmt"
	"math"
	"net/http"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// In a healthy cluster, peers and warm-up soon make up for a member that breaks a promise, so that no client sees it.
// These tests take that help away.

// Promise 1. A node outlives its peers and then loses its disk, so only their logs can hold what was acknowledged.
func lastNodeLosesItsDisk(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	c.Write(tick("before", rig.Now(1))...)
	last := c.Nodes[0]
	c.Nodes[1].Kill()
	c.Nodes[2].Kill()

	// One series a request, since a request is acknowledged only if all its shards take it.
	var writing sync.WaitGroup
	var mu sync.Mutex
	exprs := []string{`sum_over_time(before[1h])`}
	for i := range 32 {
		writing.Go(func() {
			name := fmt.Sprint("alone_", i)
			if c.TryWrite(tick(name, rig.Now(1))[0]).Code == http.StatusNoContent {
				mu.Lock()
				defer mu.Unlock()
				exprs = append(exprs, `sum_over_time(`+name+`[1h])`)
			}
		})
	}
	writing.Wait()

	last.Kill()
	require.NoError(t, os.RemoveAll(last.Dir))
	c.Restart(c.Nodes...)
	for _, expr := range exprs {
		require.NotEmpty(t, c.On(exact, rig.Query{Expr: expr, Exact: true}).Matrix)
	}
}

// Promise 1. A node comes back on an old disk of the present epoch, beside one that was dropped earlier. Only the third, which is
// down, knows of the last write, since the controller was dead by then and the gateway has lost its folder.
func nodeReturnsOnAnOldDisk(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	q, old := rig.Query{Expr: `sum_over_time(kept[1h])`, Exact: true}, t.TempDir()
	node, whole, dropped := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	dropped.Kill()
	c.Write(tick("kept", rig.Now(1)-2*second)...)
	rig.Until(t, "every shard has gone on with two", func() bool {
		for _, s := range c.Status().Shards {
			if len(s.InSync) != 2 {
				return false
			}
		}
		return true
	})
	c.Write(tick("kept", rig.Now(1)-second)...)
	c.Controllers[0].Kill()
	node.Signal(syscall.SIGSTOP)
	rig.Until(t, "the folder stands still and is copied", func() bool { return os.RemoveAll(old) == nil && os.CopyFS(old, os.DirFS(node.Dir)) == nil })
	node.Signal(syscall.SIGCONT)
	c.Write(tick("kept", rig.Now(1))...)

	c.Close()
	require.NoError(t, os.RemoveAll(node.Dir))
	require.NoError(t, os.Rename(old, node.Dir))
	require.NoError(t, os.RemoveAll(c.Gateways[0].Dir))
	for _, p := range c.All() {
		if p != whole {
			require.NoError(t, p.Start())
		}
	}
	rig.Until(t, "the gateway listens", func() bool { return c.Get("/-/healthy").Code == http.StatusOK })
	stop := meanwhile(t, 100*time.Millisecond, func() { c.TryWrite(tick("later", rig.Now(1))...) })           // which must not take the last write's place
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) { // several times a failover
		if a := c.Ask(q); a.Code != http.StatusServiceUnavailable {
			require.NoError(t, c.Acked.Verify(a))
		}
	}
	c.Restart(whole)
	stop()
	for _, p := range c.Nodes {
		c.On(exact, q)
		p.Kill()
		c.On(exact, q)
		c.Restart(p)
	}
}

// Promise 2. Every replica's summary is young, so that no warm peer and no cache can stand in for it.
func noReplicaCoversTheRange(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Flags: map[string][]string{"node": {"--test-backfill", "10m"}}})
	c.Write(counters("whole", 64, rig.Now(1)-40*minute, rig.Now(1))...)
	c.Write(counters("whole", 64, rig.Now(1)+minute, rig.Now(1)+minute)...) // so that no summary sees a series born
	long, short := panel(`sum(rate(whole[1m]))`, 30*minute), panel(`sum(rate(whole[1m]))`, 2*minute)
	c.Steer("pin", long)
	c.Await(summary, short)
	c.On(exact, long)
}

// Promise 3. A node comes back from an old disk while nobody can tell it so.
func TestPromiseVersionedWithNobodyToAsk(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	q, node, old := rig.Query{Expr: `sum(versioned)`}, c.Nodes[0], t.TempDir()
	gauge := func(name string) float64 { return c.At(node.HTTP).Metric("tidemark_member_" + name) }
	steer := func(op string) (version float64) {
		version = float64(c.Steer(op, q))
		rig.Until(t, "the node has the plan", func() bool { return gauge("plan_version") == version })
		return version
	}
	steer("freeze")
	node.Kill()
	require.NoError(t, os.CopyFS(old, os.DirFS(node.Dir)))
	c.Restart(node)
	used := steer("unfreeze")

	c.Close()
	require.NoError(t, os.RemoveAll(node.Dir))
	require.NoError(t, os.Rename(old, node.Dir))
	require.NoError(t, node.Start())
	rig.Until(t, "the node has given up asking for a map", func() bool {
		return c.At(node.HTTP).Get("/-/healthy").Code == http.StatusOK && gauge("map_version") > 0
	})
	require.True(t, math.IsNaN(gauge("plan_version")), "it went back from version %v", used)

	require.NoError(t, c.Nodes[1].Start())
	require.NoError(t, c.Nodes[2].Start())
	rig.Until(t, "the node uses a plan", func() bool { return !math.IsNaN(gauge("plan_version")) })
	require.Equal(t, used, gauge("plan_version"))
}

// Promise 4. A summary that never warms up comes and goes, and the query that it is for is never even refused.
func TestPromiseUninterruptedByASummaryThatIsNotWarm(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Flags: map[string][]string{"node": {"--test-backfill", "0s"}}})
	c.Write(counters("cold", 32, rig.Now(1)-40*minute, rig.Now(1))...)
	c.Write(counters("cold", 32, rig.Now(1)+minute, rig.Now(1)+minute)...) // so that no summary sees a series born
	q := panel(`sum(rate(cold[1m]))`, 30*minute)
	c.On(exact, q.Exactly())
	for _, op := range []string{"pin", "unpin", "forbid", "allow", "pin"} {
		c.Steer(op, q)
		a := c.Ask(q)
		require.NoError(t, c.Acked.Verify(a), op)
		require.Equal(t, exact, a.Path, op)
	}
}
