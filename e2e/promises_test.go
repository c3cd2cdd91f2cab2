package e2e

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/read/corpus"
)

// meanwhile calls each function over and over, until the returned one is called or the test ends.
func meanwhile(t testing.TB, pause time.Duration, each ...func()) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	for _, f := range each {
		running.Go(func() {
			for !t.Failed() && client.SleepUntil(ctx, time.Now().Add(pause)) {
				f()
			}
		})
	}
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
}

// tick returns one sample at a time for each of 32 series.
func tick(metric string, at int64) (all []promql.Series) {
	for i := range 32 {
		all = append(all, rig.Series(fmt.Sprintf(`%s{i="%d"}`, metric, i), at, at, 1, func(int) float64 { return float64(at%1000 + int64(i)) }))
	}
	return all
}

// Promise 1.
func TestPromiseDurable(t *testing.T) {
	t.Parallel()
	t.Run("NodesDieInTurn", nodesDieInTurn)
	t.Run("WithoutTheLastNodesDisk", lastNodeLosesItsDisk)
	t.Run("OnAnOldDisk", nodeReturnsOnAnOldDisk)
}

// Each node dies right after an acknowledgement, and the last loses its disk too.
func nodesDieInTurn(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	q := rig.Query{Expr: `sum_over_time(kept[1h])`, Exact: true}
	for i, node := range c.Nodes {
		c.Write(tick("kept", rig.Now(1))...)
		node.Kill()
		require.Len(t, c.On(exact, q).Matrix, 32)
		if i == len(c.Nodes)-1 {
			require.NoError(t, os.RemoveAll(node.Dir))
		}
		c.Restart(node)
		c.On(exact, q)
	}
	c.Nodes[0].Kill()
	c.On(exact, q)
}

// Promise 2.
func TestPromiseWhole(t *testing.T) {
	t.Parallel()
	t.Run("NodesPauseAndRestart", nodesPauseAndRestart)
	t.Run("NoReplicaCoversTheRange", noReplicaCoversTheRange)
}

// Nodes pause and restart under a summary. Every answer is whole or a refusal with a hint.
func nodesPauseAndRestart(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 4})
	c.Write(counters("whole", 64, rig.Now(1)-20*minute, rig.Now(1))...)
	q := panel(`sum(rate(whole[1m]))`, 15*minute)
	c.Pin(q)
	var answered atomic.Int64
	meanwhile(t, 50*time.Millisecond, func() {
		switch a := c.Ask(q); {
		case a.Code == http.StatusServiceUnavailable:
			assert.NotEmpty(t, a.Header.Get("Retry-After"))
		case assert.NoError(t, c.Acked.Verify(a)) && a.Path == summary:
			assert.True(t, a.Leaves[0].Coverage.From <= q.Start && q.End <= a.Leaves[0].Coverage.To)
			assert.LessOrEqual(t, uint64(1), a.PlanVersion)
			answered.Add(1)
		}
	})
	someMore := func() {
		goal := answered.Load() + 10
		rig.Until(t, "summaries answer", func() bool { return answered.Load() >= goal || t.Failed() })
	}
	c.Nodes[0].Signal(syscall.SIGSTOP)
	someMore()
	c.Nodes[0].Signal(syscall.SIGCONT)
	c.AwaitWhole()
	c.Restart(c.Nodes[1], c.Nodes[2]) // both warm replicas of some shards
	someMore()
}

// Promise 3. A node comes back from an old disk, and a controller from an empty one.
func TestPromiseVersioned(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	c.Write(tick("versioned", rig.Now(1))...)
	q, node, old := rig.Query{Expr: `sum(versioned)`}, c.Nodes[0], t.TempDir()
	c.Pin(q)
	node.Kill()
	require.NoError(t, os.CopyFS(old, os.DirFS(node.Dir)))
	c.Restart(node)

	var version uint64
	for _, op := range []string{"freeze", "unfreeze", "freeze"} {
		next := c.Steer(op, q)
		require.Greater(t, next, version)
		require.LessOrEqual(t, c.Check(q).PlanVersion, next)
		version = next
	}
	applied := func(address string) float64 { return c.At(address).Metric("tidemark_member_plan_version") }
	for _, p := range c.Nodes {
		rig.Until(t, p.ID+" has the plan", func() bool { return applied(p.HTTP) == float64(version) })
	}

	c.Controllers[0].Kill()
	node.Kill()
	require.NoError(t, os.RemoveAll(node.Dir))
	require.NoError(t, os.Rename(old, node.Dir))
	require.NoError(t, node.Start())
	rig.Until(t, "the node has caught up from its peers", func() bool {
		require.Equal(t, version, c.Check(q).PlanVersion)
		if c.At(node.HTTP).Get("/-/healthy").Code != http.StatusOK {
			return false
		}
		got := applied(node.HTTP)
		require.True(t, math.IsNaN(got) || got == float64(version), "it reports version %v", got) // NaN: it uses none yet
		return got == float64(version)
	})

	require.NoError(t, os.RemoveAll(c.Controllers[0].Dir))
	c.Restart(c.Controllers[0])
	require.Equal(t, version+1, c.Steer("unfreeze", q))
	c.Await(summary, q)
}

// Promise 4. Summaries come, drain, revive and go under writes and queries, none of which may fail or be wrong.
func TestPromiseUninterrupted(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	c.Write(tick("busy", rig.Now(1))...)
	steady := rig.Query{Expr: `sum(count_over_time(busy[1h]))`}
	id := c.Pin(steady).Leaves[0].Summary
	of := func(i int) rig.Query { return rig.Query{Expr: fmt.Sprintf(`sum(sum_over_time(busy[%dm]))`, 10+i%10)} }
	var rounds, last int64
	stop := meanwhile(t, 100*time.Millisecond, func() {
		rounds, last = rounds+1, max(last+1, rig.Now(1))
		r := c.TryWrite(tick("busy", last)...)
		assert.Equal(t, http.StatusNoContent, r.Code, r.Body)
		assert.NoError(t, c.Acked.Verify(c.Ask(of(int(rounds)))))
		if a := c.Ask(steady); assert.NoError(t, c.Acked.Verify(a)) {
			assert.Equal(t, id, a.Leaves[0].Summary, "%+v", a.Leaves)
		}
	})
	for i := range 15 {
		for _, op := range []string{"pin", "unpin", "forbid", "allow"} {
			c.Steer(op, of(i))
		}
	}
	stop()
	require.Positive(t, rounds)
	for _, p := range c.All() {
		require.False(t, p.Exited())
	}
}

// Promise 5. Exactly three misses are enough, also when each goes to another gateway.
func TestPromiseAdaptive(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Gateways: 3})
	c.Write(counters("asked", 16, rig.Now(1)-3*hour, rig.Now(1))...)
	past := rig.Now(1) - 2*hour
	twice := rig.Query{Expr: `group(asked)`}
	queries := []rig.Query{
		panel(`sum(rate(asked[1m]))`, hour), {Expr: `max(asked)`}, {Expr: `min(asked)`, End: past},
		{Expr: `avg(asked)`, Start: past - 17*minute, End: past, Step: 7001},
	}
	c.On(exact, twice)
	c.On(exact, twice)
	for _, q := range queries {
		for _, g := range c.Gateways {
			c.At(g.HTTP).On(exact, q)
		}
	}
	for _, q := range queries {
		rig.Until(t, q.Expr+" has a summary", func() bool { return c.Explain(q).Path == summary })
		c.On(summary, q)
	}
	why := c.Explain(twice).Leaves[0]
	require.Equal(t, []any{exact, 2}, []any{why.Path, why.Misses})
	require.Contains(t, why.Next, "three misses")
}

// Promise 6. Random queries over random series, whose samples arrive in three shuffled parts.
func TestPromiseSameAnswer(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, packing())
	const seed = 1
	t.Log("seed", seed)
	r, end := rand.New(rand.NewPCG(seed, 0)), rig.Now(scrape)
	var parts [3][]promql.Series
	for _, s := range corpus.RandomSeries(r, end-30*minute, end) {
		for len(s.Floats) > 0 {
			n, part := min(1+r.IntN(40), len(s.Floats)), r.IntN(len(parts))
			parts[part], s.Floats = append(parts[part], promql.Series{Metric: s.Metric, Floats: s.Floats[:n]}), s.Floats[n:]
		}
	}
	var queries []rig.Query
	for range 80 {
		queries = append(queries, rig.Query{Expr: corpus.RandomQuery(r, r.IntN(3)), Start: end - 10*minute, End: end, Step: 30 * second})
	}
	verify := func(q rig.Query) (a rig.Answer) {
		rig.Until(t, "it is answered", func() bool { a = c.Ask(q); return a.Code != http.StatusServiceUnavailable })
		require.NoError(t, c.Acked.Verify(a))
		return a
	}
	for _, part := range parts {
		c.Write(part...)
		for _, q := range queries {
			require.NotEqual(t, summary, verify(q.Exactly()).Path)
			for range 3 {
				verify(q)
			}
		}
		awaitPacked(c)
		for _, q := range queries {
			rig.Until(t, q.Expr+" is served", func() bool { a := verify(q); return a.Path == summary || a.Code != http.StatusOK })
		}
	}
}
