package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

// Only a silent member has version 3, and the controller's disk has lost it. Were the leader to write another, two plans
// would share that number.
func TestNoPlanIsWrittenWhileAWitnessKnowsOfALaterOne(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 3)
	f.awaitPlan(2)
	c, witness := f.controllers[0], f.members[0]
	claim := controlapi.Claim{From: controlapi.From{ID: "silent"}, Witness: witness.id, Version: 3}
	_, _, err := controlapi.Call[controlapi.ClaimReply](t.Context(), c.pool, witness.addr, controlapi.ClaimMethod, controlapi.Encode(claim, nil))
	require.NoError(t, err)
	f.kill(c)
	f.wanted.Store(3)
	f.start(c)
	f.setView(witness, 1) // the map goes on
	control := c.control  // Never does not wait for its last look.
	require.Never(t, func() bool { return control.Plan().Version > 2 }, 2*time.Second, 20*time.Millisecond)
	f.awaitNote(witness, "waiting for a member that has a newer map or plan")
}

// The planner deletes a summary once every live member knows that it drains, so one that is up must not be left out.
func TestALiveMemberThatTheLeaderHasNotHeardCountsAsVersionZero(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 3)
	g := f.add("g0", cluster.Gateway)
	f.awaitPlan(1)
	f.kill(f.controllers[0], g)
	f.lastFleet.Store(nil)
	f.start(f.controllers[0])
	f.until("the new leader's first round", func() bool { return f.lastFleet.Load() != nil })
	seen := f.lastFleet.Load()
	require.True(t, seen.Map.Live(g.id))
	require.Equal(t, map[cluster.ID]uint64{"g0": 0, "n0": 1, "n1": 1, "n2": 1}, seen.Applied)
}
