package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster/controlapi"
)

// The nodes that are down may follow the log, and have an operator's commands in it.
func TestOneForkedNodeDoesNotOutvoteTheLogWhileTheOthersAreDown(t *testing.T) {
	w := newWorld(t, 3)
	w.down["n0001"], w.down["n0002"] = true, true
	w.pass(10 * time.Second)
	w.tune = func(b *controlapi.Beat) { b.Have.PlanHash = []byte("another") }
	w.elect()
	w.pass(time.Minute)
	asked := func() bool {
		reply, _ := w.beat("n0000")
		other, _ := w.beat("n0001")
		return (reply.Wanted != nil && reply.Wanted.Instead) || (other.Wanted != nil && other.Wanted.Instead)
	}
	p, _ := w.MayPlan(w.now)
	require.Nil(t, p)
	require.False(t, asked())

	w.down["n0001"] = false
	w.pass(2 * time.Second)
	require.True(t, asked())
}

// The planner's turn may come between a beat and the round that weighs it.
func TestNoPlanFollowsTheBeatOfAWitnessThatKnowsOfALaterOne(t *testing.T) {
	w := newWorld(t, 3)
	p, _ := w.MayPlan(w.now)
	require.NotNil(t, p)

	w.tune = func(b *controlapi.Beat) { b.Witnessed = 1 }
	w.beat("n0000")
	p, _ = w.MayPlan(w.now)
	require.Nil(t, p)

	w.pass(rebuildAfter)
	_, owed := w.MayPlan(w.now)
	require.True(t, owed, "the member that has it is not coming back")
}
