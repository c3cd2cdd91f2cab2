package consensus

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/knownbug"
)

func TestALeadersOwnSlownessBuysItNoPatience(t *testing.T) {
	g := &Group{disk: &timedDisk{written: make(chan struct{}, 1)}}
	for range 5 {
		g.disk.note(time.Now().Add(-1800 * time.Millisecond))
		require.Equal(t, stalledAfter, g.patience())
	}
}

func TestAFollowersStallCountsForMinutesAmongPromptWrites(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		leader := new(Group)
		follower := &Group{disk: &timedDisk{written: make(chan struct{}, 1)}, guard: new(guardedDisk)}
		follower.disk.note(time.Now().Add(-3 * time.Second))
		patienceAfter := func(d time.Duration) time.Duration {
			for range d / time.Second {
				time.Sleep(time.Second)
				follower.disk.note(time.Now())
				leader.othersLongestWrite(follower.longestWrite())
			}
			return leader.patience()
		}
		require.Equal(t, 9*time.Second, patienceAfter(stallMemory))
		require.Equal(t, stalledAfter, patienceAfter(2*stallMemory))
		follower.disk.note(time.Now().Add(-time.Minute))
		require.Equal(t, hungAfter, patienceAfter(time.Second))
	})
}

// holdDisks keeps real writes from changing what a test sets.
func holdDisks(t *testing.T, groups ...*Group) {
	for _, g := range groups {
		g.guard.turn.Lock()
		t.Cleanup(g.guard.turn.Unlock)
	}
}

func TestALeaderStaysThroughAStallIfAFollowerHasThemToo(t *testing.T) {
	t.Parallel()
	leader, followers := startThree(t)
	holdDisks(t, leader)
	followers[0].disk.note(time.Now().Add(-time.Minute))
	require.Eventually(t, func() bool { // The hello may time out on a busy machine.
		followers[0].greet(t.Context(), []string{leader.cfg.Self.Address}, followers[0].hello())
		leader.guard.writing.Store(new(time.Now().Add(-2 * stalledAfter)))
		defer leader.guard.writing.Store(nil)
		return !leader.Stalled()
	}, 30*time.Second, 10*time.Millisecond)
}

func TestALeaderThatHasSteppedAsideStaysSoUntilItsWriteEnds(t *testing.T) {
	t.Parallel()
	leader, _ := startThree(t)
	holdDisks(t, leader)
	leader.guard.writing.Store(new(time.Now().Add(-stalledAfter)))
	require.Eventually(t, leader.Stalled, time.Minute, 10*time.Millisecond)
	leader.othersLongestWrite(time.Minute)
	require.True(t, leader.Stalled())
	leader.guard.writing.Store(nil)
	require.False(t, leader.Stalled())
}

// The test starts the comparison itself, since a crowded machine can cost the leader its term at any moment.
func TestALeaderStaysThroughTheFirstStallOfASharedDisk(t *testing.T) {
	t.Parallel()
	leader, followers := startThree(t)
	holdDisks(t, leader)
	var thaws []func()
	for _, g := range followers {
		g.guard.turn.Lock() // No write begins, so no hello tells of a stall.
		thaw := sync.OnceFunc(g.guard.turn.Unlock)
		t.Cleanup(thaw)
		thaws = append(thaws, thaw)
	}
	write := new(time.Now().Add(-stalledAfter))
	leader.guard.writing.Store(write)
	compared := make(chan struct{})
	go func() {
		leader.awaitOthersDisks(write)
		close(compared)
	}()
	require.Eventually(t, func() bool { return leader.patience() == hungAfter }, time.Minute, 10*time.Millisecond)
	thaws[0]()
	require.Never(t, func() bool { return leader.patience() < hungAfter }, time.Second, 10*time.Millisecond, "one follower can elect nobody")
	thaws[1]()
	<-compared
	require.Eventually(t, func() bool { return leader.patience() == stalledAfter }, time.Minute, 10*time.Millisecond, "its disk now hangs alone")
}

func TestALeaderWhoseWriteIsLateWaitsForTheOthersToTryTheirDisks(t *testing.T) {
	t.Parallel()
	leader, followers := startThree(t)
	all := append([]*Group{leader}, followers...)
	for _, g := range all {
		g.cfg.Server.Handle(diskTrialMethod, func(ctx context.Context, _ []byte) ([]byte, error) {
			<-ctx.Done() // as if its disk stalled too
			return nil, ctx.Err()
		})
	}
	leader, _ = hangLeader(t, all, func(g *Group) bool { return g.comparing.Load() != nil })
	require.Equal(t, hungAfter, leader.patience())
}

// No follower has stalled yet, so the leader's stall looks like the beginning of a hang.
func TestKnownALeadersLoneStallCostsAnElection(t *testing.T) {
	const stall = 3 * time.Second
	leader := new(Group)
	leader.othersLongestWrite(time.Millisecond)
	var broken error
	if leader.patience() < stall {
		broken = errors.New("the leader steps aside")
	}
	knownbug.Open(t, "slow-controller-disks-depose-leaders", broken)
}

func TestKnownOneFollowersHealedHangKeepsAHungLeader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		leader := new(Group)
		healed := &Group{disk: &timedDisk{written: make(chan struct{}, 1)}, guard: new(guardedDisk)}
		healed.disk.note(time.Now().Add(-12 * time.Second))
		for range 100 {
			time.Sleep(time.Second)
			healed.disk.note(time.Now())
			leader.othersLongestWrite(healed.longestWrite())
			leader.othersLongestWrite(0)
		}
		var broken error
		if leader.patience() > stalledAfter {
			broken = errors.New("the leader would wait for its disk, though both others are prompt")
		}
		knownbug.Open(t, "slow-controller-disks-depose-leaders", broken)
	})
}
