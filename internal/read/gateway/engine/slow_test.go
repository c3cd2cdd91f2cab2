package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
)

// endlessScans is a world in which exact reads never get their turn.
type endlessScans struct{ *world }

func (w endlessScans) Start(addr string, m rpc.Method, frame []byte, offered func(rpc.Offer), done func([]byte, error)) func() {
	var req shardapi.Request
	if req.Decode(frame) == nil && len(req.Reads) > 0 && req.Reads[0].Summary == 0 {
		return func() {}
	}
	return w.world.Start(addr, m, frame, offered, done)
}

func TestASlowScanAsksForItsSummaryAndIsOvertakenByIt(t *testing.T) {
	w, g := anHour(t, engine.Config{})
	g.Engine = engine.New(engine.Config{Source: w, Pool: endlessScans{w}, Now: w.Now, Demand: g.demand})
	req := lastHour(`sum(g)`, noon)
	req.Dashboard = "fleet"
	answered := make(chan *engine.Result, 1)
	go func() {
		res, err := g.Query(t.Context(), req)
		assert.NoError(t, differs(req.Query, res, err, w.expect(req)))
		answered <- res
	}()
	require.Eventually(t, func() bool {
		needs := g.demand.Digest().Needs
		return len(needs) > 0 && needs[0].Costly
	}, time.Minute, 10*time.Millisecond)

	w.young.Store(true)
	w.publish(w.nodes, func(p *plan.Plan, d *plan.Delta) { w.summarize(req, same, p, d) })
	select {
	case <-answered:
		t.Fatal("a young summary answered")
	case <-time.After(1500 * time.Millisecond):
	}
	w.young.Store(false)
	w.now.Add(10 * second) // the keepers look at their limit again
	require.Equal(t, engine.PathSummary, (<-answered).Trace.Path)
}
