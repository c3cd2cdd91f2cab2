package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/plan/planner"
)

func (w *world) askAll(prefix string, n int) (served int) {
	for i := range n {
		if w.ask(sumOf(fmt.Sprint(prefix, i)), panel()) {
			served++
		}
	}
	return served
}

func TestALeaderThatStoodStillTakesNothingForUnused(t *testing.T) {
	run(t, 1, func(w *world) {
		const inUse = 40
		w.budget = inUse * summaryBytes * 5 / 4
		w.pass(2*time.Minute, every(10, func() { w.askAll("old", inUse) }))
		w.pass(30*time.Second, every(10, func() { w.askAll("old", inUse); w.askAll("new", inUse) }))
		require.True(w, w.plan.Policy.BudgetFull)

		time.Sleep(time.Minute) // The reports of this minute are lost.
		w.askAll("new", inUse)
		w.pass(2*time.Second, nil)
		w.pass(30*time.Second, every(10, func() {
			require.Equal(w, inUse, w.askAll("old", inUse))
			w.askAll("new", inUse)
		}))
		for _, s := range w.plan.All() {
			require.Equal(w, plan.Active, s.State, s.Leaf.String())
		}
	})
}

func TestManyNewShapesComeInVersionsOfBoundedSize(t *testing.T) {
	run(t, 8, func(w *world) {
		const shapes = 2*planner.MaxChanges + 100
		w.command(planner.Command{Op: planner.OpFreeze})
		w.pass(time.Minute, every(10, func() { w.askAll("m", shapes) }))
		w.command(planner.Command{Op: planner.OpUnfreeze})
		had := 0
		w.pass(40*time.Second, func(int) {
			require.LessOrEqual(w, len(w.plan.All())-had, planner.MaxChanges)
			had = len(w.plan.All())
		})
		require.Equal(w, shapes, had)
	})
}

func TestANewLeaderKnowsTheCostOfWhatIsStillWarming(t *testing.T) {
	run(t, 1, func(w *world) {
		w.warmUp, w.foreseen, w.bytes = time.Hour, true, map[string]int64{"m": 1 << 30}
		w.pass(40*time.Second, every(5, func() { w.ask(sumOf("m"), panel()) }))
		before := w.report().Budget.UsedBytes
		w.bytes["m"] = 1 // The node has not begun it.
		w.newLeader()
		w.pass(time.Second, nil)
		require.InEpsilon(w, before, w.report().Budget.UsedBytes, 0.2)
	})
}

// Each leader lasts for 20 s, and no gateway sees a panel twice before it has missed three times.
func TestMissesCountAcrossLeaders(t *testing.T) {
	for _, gap := range []int{7, 24, 61, 140} {
		for name, grid := range map[string]func() leaf.Grid{
			"live":    panel,
			"shifted": func() leaf.Grid { g := panel(); g.Start -= 24 * 3600_000; return g },
			"instant": func() leaf.Grid { return leaf.Instant(time.Now().UnixMilli()) },
		} {
			t.Run(fmt.Sprint(name, "/", gap), func(t *testing.T) {
				run(t, 3, func(w *world) {
					third := 2 * gap
					w.pass(time.Duration(third+2*gap+120)*time.Second, func(second int) {
						if second%20 == 1 {
							w.newLeader()
						}
						if second%gap == 0 {
							require.True(w, w.ask(sumOf("m"), grid()) || second < third+20, "a miss %d s after the third", second-third)
						}
					})
				})
			})
		}
	}
}

func TestAMissThatIsReportedAgainCountsOnce(t *testing.T) {
	run(t, 1, func(w *world) {
		w.pass(20*time.Second, every(10, func() { w.ask(sumOf("m"), panel()) }))
		w.pass(time.Minute, every(5, w.gateways[0].Recap))
		w.newLeader()
		w.pass(time.Minute, every(5, w.gateways[0].Recap))
		require.Empty(w, w.plan.All())
		require.EqualValues(w, 2, w.report().Misses[0].Misses)
	})
}

func TestMissesCountThroughARollingRestart(t *testing.T) {
	run(t, 1, func(w *world) {
		for range 3 {
			require.False(w, w.ask(sumOf("m"), panel()))
			next := demand.New(demand.Config{Plan: func() *plan.Plan { return w.plan }})
			require.NoError(w, next.Load(w.gateways[0].Save()))
			w.gateways[0] = next
			w.newLeader()
			w.pass(time.Minute, nil)
		}
		require.True(w, w.ask(sumOf("m"), panel()))
	})
}
