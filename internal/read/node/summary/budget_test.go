package summary

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

func TestANodeALittleOverItsLimitWaitsForThePlanner(t *testing.T) {
	w, l := newWorld(t, 1, Config{}), sumOf(true, "pod")
	w.fleet(20, hour)
	id := w.add(l, anHour())
	w.settle()
	w.cfg.Budget = w.Bytes() * 8 / 7
	w.tick(t.Context())
	require.True(t, w.overBudget())
	require.Empty(t, w.evictions)

	w.fitted -= plannerTimeout + 1
	w.tick(t.Context())
	require.True(t, w.evictions[id].out)
	require.Zero(t, w.Bytes())
}

// flooded returns a node with a dashboard's summary of few series and many steps, and then four of many series that nobody reads.
func flooded(t *testing.T) (w *world, open plan.ID, flood []plan.ID) {
	w = newWorld(t, 1, Config{})
	w.fleet(100, hour)
	open = w.add(dashboard(), anHour())
	w.settle()
	for i := range int64(4) {
		flood = append(flood, w.add(sumOf(false), plan.Window{Step: step + i*second, Span: minute}))
	}
	w.settle()
	return w, open, flood
}

func dashboard() *leaf.Leaf { return filtered(sumOf(true), nil, equal("pod", pod(0).Get("pod"))) }

// overdraw makes the node give up a little, and at once.
func (w *world) overdraw() {
	w.cfg.Budget, w.fitted = (w.Bytes()-10)*6/5, w.now()-plannerTimeout-1
	w.tick(w.Context())
}

func TestAFullNodeKeepsWhatIsRead(t *testing.T) {
	w, open, flood := flooded(t)
	w.served(open, dashboard(), w.last(hour, step))
	newest := w.add(dashboard(), plan.Window{Step: 2 * step, Span: hour})
	w.settle()
	w.served(newest, dashboard(), w.last(hour, 2*step))
	w.overdraw()
	require.True(t, w.evictions[flood[3]].out)
	w.served(open, dashboard(), w.last(hour, step))
	w.served(newest, dashboard(), w.last(hour, 2*step))
}

// Gateways read one of the two warm replicas, so the other sees no use.
func TestAFullStandbyKeepsWhatItHadBeforeAFlood(t *testing.T) {
	w, open, flood := flooded(t)
	w.overdraw()
	require.True(t, w.evictions[flood[3]].out)
	w.served(open, dashboard(), w.last(hour, step))
}

func TestADroppedSummaryIsAttestedAsOverBudget(t *testing.T) {
	w, open, _ := flooded(t)
	w.cfg.Budget = 1
	w.tick(t.Context())
	require.Equal(t, shardapi.OverBudget, w.read(open, dashboard(), w.last(hour, step)).attests[0].Status)
}

func TestUpkeepIsARateOverTheTimeThatItCovers(t *testing.T) {
	w := newWorld(t, 1, Config{})
	id := w.add(sumOf(true), anHour())
	w.settle()
	st := w.state.Load()
	s := st.summaries[id]
	s.busy.Store(0)
	for _, pause := range []int64{lazyEvery, lazyEvery, wideIdleEvery, wideIdleEvery} {
		for range pause / pollEvery {
			st.accountUpkeep()
			st.clock.Add(pollEvery)
		}
		s.busy.Add(pause)
		st.accountUpkeep()
		require.Equal(t, minute, s.upkeep.Load())
	}
}
