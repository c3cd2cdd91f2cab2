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
