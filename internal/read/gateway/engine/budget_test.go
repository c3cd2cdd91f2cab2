package engine_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/node/serve"
	"harborline.example/tidemark/internal/read/node/summary"
	"harborline.example/tidemark/internal/rpc"
)

func TestAQueryWhoseSummaryTheNodesGaveUpNamesTheBudget(t *testing.T) {
	w, g := anHour(t, engine.Config{})
	m := &cluster.Map{Cluster: w.m.Cluster, Layout: w.m.Layout, Copies: w.m.Copies, Floor: w.m.Floor, Shards: w.m.Shards, Members: maps.Clone(w.m.Members)}
	for _, n := range w.nodes { // Each gets a server whose summaries have no room.
		keeper := summary.New(summary.Config{Self: n.id, Control: n, Shards: n, Now: w.Now, Budget: 64, Cores: w.cores})
		t.Cleanup(keeper.Close)
		server, err := rpc.Listen("127.0.0.1:0", nil)
		require.NoError(t, err)
		t.Cleanup(func() { _ = server.Close() })
		serve.New(serve.Config{Shards: n, Plans: n, Summaries: keeper, Cores: w.cores, Started: anHourAgo()}).Register(server)
		member := m.Members[n.id]
		member.Address = server.Addr()
		m.Members[n.id] = member
	}
	w.grown.Store(m)
	req := lastHour(`sum(g)`, noon)
	w.publish(w.nodes, func(p *plan.Plan, d *plan.Delta) { w.summarize(req, same, p, d) })
	require.Eventually(t, func() bool {
		res, err := g.Query(t.Context(), req)
		return err == nil && strings.Contains(res.Trace.Leaves[0].Reason, "the summary budget is full")
	}, time.Minute, 20*time.Millisecond)
	g.check(req)
}
