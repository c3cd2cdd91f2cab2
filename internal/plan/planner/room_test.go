package planner_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/plan/planner"
	"harborline.example/tidemark/internal/plan/telemetry"
)

// Two nodes have room for ten summaries each. Fifteen are wanted on one, and three on the other.
func TestEachNodeHasItsOwnBudget(t *testing.T) {
	run(t, 1, func(w *world) {
		m := w.fleet.Map
		m.Layout.Shards, m.Shards, w.fleet.Applied["o"] = 2, append(m.Shards, cluster.Shard{Warm: []cluster.ID{"o"}}), 0
		w.budget = 10 * summaryBytes * 5 / 4
		var metrics [2][]string
		for i := range 100 {
			name := fmt.Sprint("m", i)
			metrics[m.Layout.HomeOf(name)] = append(metrics[m.Layout.HomeOf(name)], name)
		}
		often, seldom, elsewhere := metrics[0][:10], metrics[0][10:15], metrics[1][:3]
		ask := func(names []string) (served int) {
			for _, name := range names {
				if w.ask(sumOf(name), panel()) {
					served++
				}
			}
			return served
		}
		w.pass(30*time.Minute, func(second int) {
			every(5, func() { ask(often) })(second)
			every(20, func() { ask(seldom) })(second)
			every(60, func() { ask(elsewhere) })(second)
		})
		require.Equal(w, []int{10, 0, 3}, []int{ask(often), ask(seldom), ask(elsewhere)})
		budget := w.report().Budget
		require.Equal(w, []any{true, cluster.ID("n"), 1.0}, []any{budget.Full, budget.FullestNode, budget.FullestShare})
		for expr, times := range w.added {
			require.Equal(w, 1, times, expr)
		}
	})
}

func TestAFarBetterShapeDoesNotWaitOutAMinimumLife(t *testing.T) {
	run(t, 1, func(w *world) {
		w.budget, w.bytes, w.foreseen = summaryBytes*5/4, map[string]int64{"poor": summaryBytes, "busy": summaryBytes}, true
		poor := every(30, func() { w.ask(sumOf("poor"), panel()) })
		w.pass(2*time.Minute, poor)
		require.True(w, w.ask(sumOf("poor"), panel()))
		w.pass(time.Minute, func(second int) { poor(second); w.ask(sumOf("busy"), panel()) })
		require.True(w, w.ask(sumOf("busy"), panel()))
	})
}

func TestAMinimumLifeHoldsUpToEightTimesTheWorth(t *testing.T) {
	for times, wins := range map[int]bool{7: false, 9: true} {
		run(t, 1, func(w *world) {
			w.budget, w.bytes, w.foreseen = summaryBytes*5/4, map[string]int64{"poor": summaryBytes, "busy": summaryBytes}, true
			poor := every(times, func() { w.ask(sumOf("poor"), panel()) })
			w.pass(2*time.Minute, poor)
			w.pass(planner.MinLife-3*time.Minute, func(second int) { poor(second); w.ask(sumOf("busy"), panel()) })
			require.Equal(w, wins, w.ask(sumOf("busy"), panel()), "%d times as busy", times)
		})
	}
}

func TestNothingIsEvictedForAShapeThatCannotFit(t *testing.T) {
	run(t, 1, func(w *world) {
		w.budget, w.bytes, w.foreseen = 10*summaryBytes, map[string]int64{"giant": 20 * summaryBytes}, true
		w.pass(time.Minute, every(10, func() { w.askAll("m", 5) }))
		w.pass(5*time.Minute, func(int) { w.ask(sumOf("giant"), panel()) })
		require.True(w, w.plan.Policy.BudgetFull)
		require.Len(w, w.plan.All(), 5)
		for _, s := range w.plan.All() {
			require.Equal(w, plan.Active, s.State)
		}
	})
}

func TestALargeSummaryOfAShortRangeWaitsOnlyFiveMinutes(t *testing.T) {
	run(t, 1, func(w *world) {
		large := func(metric string) *leaf.Leaf { return sumOf(metric).Lift([]string{"job"}) }
		w.pass(10*time.Second, func(int) {
			w.ask(large("left"), panel())
			w.ask(large("slow"), panel())
			w.ask(sumOf("small"), panel())
		})
		slow := every(300, func() { require.True(w, w.ask(large("slow"), panel())) })
		w.pass(8*time.Minute, slow)
		require.Len(w, w.plan.All(), 2)
		require.Empty(w, w.plan.Candidates(large("left"), panel(), time.Now().UnixMilli()))
		for _, s := range w.plan.All() {
			require.Less(w, s.Changed, uint64(3), "%s has been drained", s.Leaf)
		}
	})
}

func TestSmallSummariesThatWereUnderestimatedKeepOutNoLargeOne(t *testing.T) {
	run(t, 1, func(w *world) {
		w.budget, w.bytes, w.foreseen = 100*summaryBytes, map[string]int64{"large": 30 * summaryBytes}, true
		w.pass(time.Minute, every(10, func() { w.askAll("small", 10) }))
		w.pass(time.Minute, every(10, func() { w.askAll("small", 10); w.ask(sumOf("large"), panel()) }))
		require.True(w, w.ask(sumOf("large"), panel()))
	})
}

func TestAReaderThatIsStillColdLeavesASummaryServing(t *testing.T) {
	run(t, 1, func(w *world) {
		w.pass(time.Minute, every(10, func() { w.ask(sumOf("m"), panel()) }))
		shard := &w.fleet.Map.Shards[0]
		shard.Warm, w.fleet.Applied["reader"] = append(shard.Warm, "reader"), w.plan.Version
		cold := func(int) {
			planner.Tell(w, w.planner, "reader", telemetry.Report{Budget: telemetry.Budget{Bytes: w.budget}}, []plan.Holding{{ID: 1, From: math.MaxInt64}})
		}
		w.pass(2*time.Second, cold)
		require.Equal(w, "warming", w.report().Summaries[0].Coverage.State)
		shard.Cold = []cluster.ID{"reader"}
		w.pass(2*time.Second, cold)
		require.Equal(w, "serving", w.report().Summaries[0].Coverage.State)
	})
}

// A node stops warming at five sixths of its budget, and soon drops summaries itself.
func TestNoMinimumLifeShieldsWhatItsNodeWouldDrop(t *testing.T) {
	run(t, 1, func(w *world) {
		w.budget, w.bytes, w.foreseen = 100*summaryBytes, map[string]int64{"large": 78 * summaryBytes}, true
		ask := every(10, func() { w.ask(sumOf("large"), panel()) })
		w.pass(time.Minute, ask)
		w.bytes["large"] = 82 * summaryBytes
		w.pass(time.Minute, ask)
		require.True(w, w.ask(sumOf("large"), panel()))
		w.bytes["large"] = 85 * summaryBytes
		w.pass(20*time.Minute, ask)
		require.Empty(w, w.plan.All())
		require.Equal(w, 1, w.added[`sum(rate(large[1m]))`])
	})
}
