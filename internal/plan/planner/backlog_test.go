package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/planner"
	"harborline.example/tidemark/internal/suite"
)

// ripen makes many shapes keep missing, and stops before any has its summary.
func (w *world) ripen(shapes int) {
	w.command(planner.Command{Op: planner.OpFreeze})
	w.pass(15*time.Second, every(5, func() { w.askAll("m", shapes) }))
	w.command(planner.Command{Op: planner.OpUnfreeze})
}

func (w *world) awaitFirstVersion() {
	for w.plan.Len() == 0 {
		w.pass(time.Second, nil)
	}
	require.Equal(w, planner.MaxChanges, w.plan.Len())
}

// The shapes are more than the planner keeps unripe, and no gateway sees one twice.
func TestAFleetThatOpensAtOnceNeedsOnlyThreeMisses(t *testing.T) {
	suite.Large(t)
	run(t, 16, func(w *world) {
		const shapes = 16*4000 + 1
		w.pass(61*time.Second, every(30, func() { require.Zero(w, w.askAll("m", shapes)) }))
		w.pass(30*time.Second, nil)
		require.Equal(w, shapes, w.askAll("m", shapes))
		require.EqualValues(w, shapes, w.plan.NextID-1)
	})
}

func TestAStormHidesNoShapeThatMissesOnThreeGateways(t *testing.T) {
	for _, newLeaders := range []bool{false, true} {
		run(t, 3, func(w *world) {
			for turn := range 3 {
				w.askAll(fmt.Sprint("storm", turn, "_"), 9000)
				require.False(w, w.ask(sumOf("quiet"), panel()))
				w.pass(15*time.Second, nil)
				if newLeaders {
					w.newLeader()
					w.pass(5*time.Second, nil)
				}
			}
			require.True(w, w.ask(sumOf("quiet"), panel()))
			require.Equal(w, 1, w.plan.Len())
		})
	}
}

func TestFurtherVersionsWaitForMembersThatLag(t *testing.T) {
	run(t, 8, func(w *world) {
		const shapes = 5 * planner.MaxChanges
		w.ripen(shapes)
		w.fleet.Applied[cluster.ID("slow")] = w.plan.Version
		w.awaitFirstVersion()
		w.pass(6*time.Second, nil)
		require.Equal(w, 3*planner.MaxChanges, w.plan.Len())
		delete(w.fleet.Applied, "slow")
		w.pass(2*time.Second, nil)
		require.Equal(w, shapes, w.plan.Len())
	})
}

func TestAFreezeEndsARoundsVersions(t *testing.T) {
	run(t, 8, func(w *world) {
		w.ripen(4 * planner.MaxChanges)
		w.awaitFirstVersion()
		w.command(planner.Command{Op: planner.OpFreeze})
		w.pass(time.Minute, nil)
		require.Equal(w, planner.MaxChanges, w.plan.Len())
	})
}

// The summaries would fit by their estimates, but cost nearly twice as much.
func TestALargeRoundLeavesRoomForWrongEstimates(t *testing.T) {
	suite.Large(t)
	run(t, 8, func(w *world) {
		const shapes = 4 * planner.MaxChanges
		w.pass(time.Minute, every(5, func() { w.ask(sumOf("sample"), panel()) }))
		estimate := planner.Estimate(sumOf("sample"), demand.Size{Series: 10, Groups: 1}, w.plan.All()[0].Window, w.fleet.Map).Bytes
		w.pass(15*time.Minute, nil)
		w.bytes = map[string]int64{}
		for i := range shapes {
			w.bytes[fmt.Sprint("m", i)] = estimate * 19 / 10
		}
		w.budget = shapes * estimate * 5 / 4
		w.ripen(shapes)
		w.pass(2*time.Minute, every(20, func() { w.askAll("m", shapes) }))
		require.InEpsilon(w, shapes*10/19, w.plan.Len(), 0.05)
		require.EqualValues(w, w.plan.Len()+1, w.plan.NextID-1, "others than the sample have gone")
		require.True(w, w.plan.Policy.BudgetFull)
	})
}

func TestAFleetThatClosesIsRetiredAsQuickly(t *testing.T) {
	suite.Large(t)
	run(t, 8, func(w *world) {
		w.ripen(3 * planner.MaxChanges)
		w.pass(time.Minute, nil)
		before := len(w.versions)
		w.pass(planner.MinLife+time.Minute, nil)
		require.Zero(w, w.plan.Len())
		require.Len(w, w.versions, before+6)
		require.Less(w, w.versions[before+2].Sub(w.versions[before]), planner.Interval)
	})
}
