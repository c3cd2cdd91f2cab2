package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/role/controller/consensus"
)

// The log commits versions that reach nobody, and is then away while the fleet goes on to version 4.
func TestALogWhoseVersionsReachedNobodyFollowsTheFleetsPlan(t *testing.T) {
	for name, own := range map[string]uint64{"behind": 2, "level": 4, "ahead": 6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 1, 3)
			c := f.controllers[0]
			f.awaitPlan(1)
			f.kill(f.members...)
			f.wanted.Store(own)
			f.until("the log's own versions", func() bool { return c.control.Plan().Version == own })
			f.kill(c)
			remount := f.backUp(c)
			f.wipe(c)
			f.wanted.Store(4)
			f.start(c)
			f.start(f.members...)
			f.awaitPlan(4)
			fleets := f.members[0].Plan()

			f.kill(c)
			remount()
			f.start(c)
			f.awaitPlan(8)
			for _, p := range f.members {
				require.Equal(t, c.control.Plan().Hash(), p.Plan().Hash())
				require.NoError(t, p.Plan().Extends(fleets))
			}
			f.kill(c)
			f.start(c)
			f.awaitPlan(9)
		})
	}
}

// The power fails just after the command. Two controllers return on disks from before it, and the third does not.
func TestACommandOutlastsTwoControllersThatGoOnFromOldDisks(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 3)
	f.awaitGroup(3)
	f.kill(f.controllers...)
	restores := []func(){f.backUp(f.controllers[0]), f.backUp(f.controllers[1])}
	f.start(f.controllers...)
	f.setView(f.members[0], 1)
	const year = 365 * 24 * time.Hour
	f.until("the command", func() bool { return f.members[0].Retain(t.Context(), controlapi.Retain{Retention: year}) == nil })
	f.kill(f.controllers...)
	for _, restore := range restores {
		restore()
	}
	f.start(f.controllers[:2]...)
	f.setView(f.members[0], 2)
	require.Equal(t, year.Milliseconds(), f.members[0].Map().Retention)
}

// The controller and a new node have empty folders, and all that is left of the cluster is one caller.
func TestNoClusterIsFoundedBesideAMemberOfAnEarlierOne(t *testing.T) {
	for name, controllers := range map[string]int{"a gateway": 1, "a node that names other controllers": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, controllers, 1)
			c, n := f.controllers[0], f.members[0]
			caller := n
			if controllers == 1 {
				caller = f.add("g0", cluster.Gateway)
			}
			f.awaitGroup(controllers)
			f.awaitPlan(1)
			name, peers := n.Map().Cluster, f.peers
			f.kill(slices.Concat(f.controllers, f.members)...)
			f.wipe(c)
			f.peers = []string{c.addr}
			f.start(c)
			f.leader()
			f.start(caller)
			f.until("the caller to be heard", func() bool { return c.control.Inherits() })
			fresh := f.add("fresh", cluster.Node)
			emptied := c.control // Never does not wait for its last look, and c is started again.
			require.Never(t, func() bool { return emptied.Map() != nil }, 3*time.Second, 20*time.Millisecond)
			f.awaitNote(fresh, "has the data of cluster "+name)

			f.peers = peers
			f.start(slices.DeleteFunc(slices.Concat(f.controllers, f.members), func(p *process) bool { return p.running })...)
			if controllers > 1 {
				f.until("it to give its own group up", func() bool { return c.control.Err() != nil })
				require.ErrorIs(t, c.control.Err(), consensus.ErrStartAgain)
				f.kill(c)
				f.peers = nil
				f.start(c)
			}
			f.awaitGroup(controllers)
			f.awaitPlan(2)
			f.until("the controller to have that plan", func() bool { return c.control.Plan().Version == 2 })
			require.Equal(t, name, fresh.Map().Cluster)
			require.Equal(t, name, c.control.Map().Cluster)
		})
	}
}

func TestAControllerThatItsGroupHasClaimedFoundsNoOtherWhileThatIsSilent(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 1)
	f.awaitGroup(3)
	f.awaitPlan(1)
	c, others, peers := f.controllers[0], f.controllers[1:], f.peers
	f.kill(slices.Concat(f.controllers, f.members)...)
	f.wipe(c)
	f.peers = []string{c.addr}
	f.start(c)
	f.leader()
	f.peers = peers
	f.start(others...)
	f.until("it to give its own group up", func() bool { return c.control.Err() != nil })
	f.kill(f.controllers...)
	f.peers = nil
	f.start(c)
	require.Never(t, c.control.Leads, 3*consensus.ListenFirst, 20*time.Millisecond)
	f.peers = peers
	f.start(others...)
	f.awaitGroup(3)
}
