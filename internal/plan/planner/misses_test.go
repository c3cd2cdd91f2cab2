package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/demand"
)

func TestMissesOutlastBothTheirGatewayAndTheLeader(t *testing.T) {
	run(t, 2, func(w *world) {
		w.pass(time.Minute, every(30, func() { w.ask(sumOf("m"), panel()) })) // one on each
		w.gateways = w.gateways[:1]
		w.newLeader()
		w.pass(time.Minute, nil)
		require.Empty(w, w.plan.All(), "a miss that comes from its gateway and from a node counts once")
		w.ask(sumOf("m"), panel())
		w.pass(time.Minute, nil)
		require.True(w, w.ask(sumOf("m"), panel()))
	})
}

func TestAStandbyEarnsASummaryAndKeepsItWithNoHitsOrMisses(t *testing.T) {
	run(t, 2, func(w *world) {
		w.pass(time.Hour, every(30, func() {
			w.observe(demand.Observation{Leaf: sumOf("m"), Grid: panel(), Request: panel(), Standby: true})
		}))
		rep := w.report()
		require.Len(w, rep.Summaries, 1)
		require.Len(w, w.versions, 1)
		require.Zero(w, rep.Summaries[0].Hits)
		require.Empty(w, rep.Misses)
	})
}
