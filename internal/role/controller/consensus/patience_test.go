package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALastingSlownessBuysALeaderPatience(t *testing.T) {
	d := &timedDisk{written: make(chan struct{}, 1)}
	d.note(time.Now().Add(-1800 * time.Millisecond))
	require.Equal(t, stalledAfter, d.patience())
	d.note(time.Now().Add(-1800 * time.Millisecond))
	require.Equal(t, 2*maxElectionTimeout, d.patience())
}

func TestALeaderIsPatientWithItsSlowDiskOnlyWhileTheOthersAreSlowToo(t *testing.T) {
	t.Parallel()
	leader, followers := startThree(t)
	for _, g := range append(followers, leader) { // No real write changes what the test sets.
		g.guard.turn.Lock()
		defer g.guard.turn.Unlock()
	}
	leader.disk.lasting.Store(int64(1800 * time.Millisecond))
	stallsBeside := func(first, second time.Duration) bool {
		for i, slowest := range []time.Duration{first, second} {
			followers[i].disk.slowest.Store(int64(slowest))
			followers[i].greet(t.Context(), []string{leader.cfg.Self.Address}, followers[i].hello())
		}
		leader.guard.writing.Store(new(time.Now().Add(-2 * stalledAfter)))
		defer leader.guard.writing.Store(nil)
		return leader.Stalled()
	}
	require.Eventually(t, func() bool { return stallsBeside(time.Millisecond, time.Millisecond) }, time.Minute, 10*time.Millisecond)
	require.Eventually(t, func() bool { return !stallsBeside(time.Millisecond, time.Second) }, time.Minute, 10*time.Millisecond)
}
