package sim

// These are the cases that random faults seldom or never reach. Each fails if one rule of the protocol is taken out.

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

func (s scene) pair() {
	s.want("a", "b")
	s.await("a leads, with b alone", s.healthy)
	s.commit()
}

// Two logs end at one index, and the follower's last epoch is one that the primary never saw an entry of.
func TestLogsOfEqualLengthAreComparedByEpoch(t *testing.T) {
	play(t, func(s scene) {
		s.pair()
		tail := s.strand(s.a, s.b)
		s.a.proc.core.Strained() // so that b does not adopt a's entry
		s.want("b", "a")
		s.await("b has the view", func() bool { return s.view(0).Primary == "b" && s.b.proc.m == s.current() && s.a.proc.m == s.current() })
		clear(s.blocked)
		s.await("b opens its epoch", func() bool { return s.b.proc.core.Leads(0) })
		s.cut(s.a.index, s.b.index)
		s.run(100 * ms)
		end := s.b.proc.stores[0].pos
		s.must(end.Index == tail.result.pos.Index && end.Epoch > tail.result.pos.Epoch, "the logs differ in their last entries")
		s.b.kill(false)
		clear(s.blocked)
		s.b.start()
		s.commit()
	})
}

// leaveBehind moves the shard on without a, and then restarts b with its old map, where it can reach only a.
func (s scene) leaveBehind(oldDisk bool) {
	s.pair()
	old, version := s.b.disk.snapshot(), s.current().Version
	s.isolate(s.a)
	s.want("b", "d")
	s.commit()
	s.b.kill(true)
	if oldDisk {
		s.b.disk, s.wounded = old, s.b
	}
	s.b.disk.mapVersion = version
	clear(s.blocked)
	s.cut(s.a.index, s.c.index, s.d.index, s.controller())
	s.cut(s.b.index, s.c.index, s.d.index, s.controller())
	s.b.start()
	s.run(20 * time.Second)
}

func TestOneOtherMemberCannotConfirmARestart(t *testing.T) {
	play(t, func(s scene) {
		s.leaveBehind(true)
		c := s.submit(s.a, 0)
		s.run(time.Second)
		s.must(!s.a.answers(0) && !s.b.answers(0) && c.status != batch.Committed, "the two neither answer nor commit")
	})
}

func TestAnOldMapDoesNotCostAGoodLog(t *testing.T) {
	play(t, func(s scene) {
		s.leaveBehind(false)
		s.must(s.b.disk.has(0, s.ledgers[0].acked), "b has not taken a's older copy")
	})
}

func TestADroppedMembersGrantsAreOutwaited(t *testing.T) {
	play(t, func(s scene) {
		s.want("a", "b", "c", "d")
		s.await("d has joined", s.healthy)
		s.commit()
		s.cut(s.c.index, s.a.index, s.d.index, s.controller())
		s.run(1800 * ms) // c will read on b's last grant for longer than on those of a and d
		s.cut(s.c.index, s.b.index)
		s.want("a", "c", "d")
		s.commit()
		s.must(!s.view(0).Has("b") && !s.view(0).Has("c"), "both are out")
	})
}

func TestASoleMemberNeedsALeaseOnceItProposesAnother(t *testing.T) {
	w := newWorld(1, 3, 1, 1, bugs{})
	s := scene{world: w, t: t, a: w.nodes[0]}
	w.requireHealthy()
	s.want("a", "b")
	s.cut(s.a.index, s.controller())
	var late []cluster.Proposal
	s.await("a proposes b", func() bool { late = s.a.proc.core.Proposals(); return len(late) > 0 })
	s.isolate(s.a)
	s.decide(s.a, late)
	s.want("b", "c")
	s.commit()
	s.must(!s.a.answers(0), "a does not answer")
	w.heal()
	require.NoError(t, w.err)
}

func TestABurstIsHeldBackAndThenDrains(t *testing.T) {
	w := newWorld(1, 3, 3, 1, bugs{})
	w.requireHealthy()
	a, big := w.nodes[0].proc, make([]byte, 1<<20)
	w.nodes[1].pausedUntil = w.now + time.Second
	clients := make([]client, 140)
	for i := range clients {
		a.after(time.Duration(i)*ms, func() { a.core.Submit(0, big, &clients[i]) })
	}
	sent := w.count["byte"]
	w.run(900 * ms)
	require.Less(t, w.count["byte"]-sent, (128+66)<<20, "the paused peer is sent no more than its window")
	w.run(2 * time.Second)
	outcomes := map[batch.Status]int{}
	for _, c := range clients {
		outcomes[c.status]++
	}
	require.NoError(t, w.err)
	require.Equal(t, map[batch.Status]int{batch.Committed: 128, batch.Refused: 12}, outcomes)
}

func TestRecoveryWaitsForEntriesOnTheirWayToTheStore(t *testing.T) {
	play(t, func(s scene) {
		s.want("b", "a")
		s.await("b leads, with a alone", s.healthy)
		for range 300 {
			s.offer(0)
		}
		s.commit()
		s.wipe(s.b)
		s.b.start()
		s.await("b has begun to catch up", func() bool { return s.b.proc.stores[0] != nil })
		s.b.slowUntil = s.now + time.Minute
		s.run(300 * ms)
		s.a.kill(false)
		s.a.start()
		s.run(5 * time.Second)
	})
}

// With b dropped and c gone for good, one restart of a would leave no copy that can prove itself.
func TestARestartedMemberIsKeptWhileAnotherIsQuiet(t *testing.T) {
	play(t, func(s scene) {
		s.commit()
		s.b.kill(true)
		s.submit(s.a, 0)
		s.run(50 * ms)
		s.c.kill(true)
		s.run(100 * ms)
		s.b.slowUntil = s.now + 2500*ms
		s.b.start()
		s.must(!s.runUntil(4*time.Second, func() bool { return !slices.Contains(s.view(0).InSync, "b") }), "b stays")
		s.a.kill(true)
		s.a.start()
		s.commit()
	})
}

// A node that is back after a pause has seconds of entries to apply, in one queue for all its shards.
func TestWritesDoNotWaitForALearnersBacklog(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(seed, 3, 3, 30, bugs{})
		w.requireHealthy()
		back := w.nodes[2]
		back.perEntry, back.pausedUntil = 5*ms, w.now+20*time.Second
		var longest time.Duration
		for end := w.now + 40*time.Second; w.now < end && w.err == nil; w.run(5 * ms) {
			began := w.now
			require.True(t, w.write(cluster.ShardID(w.rng.IntN(30)), 10*time.Second))
			if began > back.pausedUntil {
				longest = max(longest, w.now-began)
			}
		}
		require.NoError(t, w.err)
		require.True(t, w.healthy(), "seed %d: the node is back in every view", seed)
		require.Less(t, longest, time.Second, "seed %d", seed)
	}
}

func TestASlowLearnerJoinsInTheEnd(t *testing.T) {
	play(t, func(s scene) {
		s.c.kill(true)
		s.await("c is out", func() bool { return !s.view(0).Has("c") })
		s.c.perEntry = 800 * ms
		s.c.start()
		for end := s.now + 30*time.Second; !s.view(0).Has("c"); s.run(1200 * ms) {
			s.must(s.now < end, "c joins")
			s.offer(0)
		}
		s.c.perEntry = 0
	})
}

// To a and b these two histories look the same, and in one of them only c has the last write. So both must wait.
func TestALoneRestartedCopyCannotTellALostPeerFromAnOldDisk(t *testing.T) {
	for name, oldDisk := range map[string]bool{"c is gone": false, "c is cut off, and a's disk is old": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s scene) {
				s.b.kill(true)
				s.commit()
				s.run(time.Second)
				disk := s.a.disk.snapshot()
				if oldDisk {
					s.commit()
					s.wounded = s.a
				}
				s.isolate(s.c)
				s.a.kill(true)
				s.a.disk = disk
				s.a.start()
				s.b.start()
				s.refuses("the shard waits")
				s.must(!s.a.answers(0) && !s.b.answers(0), "neither answers")
				s.must(s.a.disk.has(0, s.ledgers[0].acked) != oldDisk, "going on would have lost a write, if the disk is old")
			})
		})
	}
}

func TestAFailoverIsCountedEvenDuringAMoveAndAMoveIsNot(t *testing.T) {
	play(t, func(s scene) {
		failovers := func() (sum int) {
			for _, n := range s.nodes {
				sum += n.proc.core.Census().Failovers
			}
			return sum
		}
		for _, to := range [][]cluster.ID{{"b", "a", "c"}, {"d", "a", "c"}, {"c", "b", "a"}} {
			s.want(to...)
			s.commit()
			s.await("the move has ended", s.healthy)
		}
		s.must(failovers() == 0, "moves are no failovers")
		s.want("c", "b", "d")
		s.b.pausedUntil = s.now + 5*time.Second
		s.await("the move has ended", s.healthy)
		s.must(failovers() > 0, "a member of a moving shard was given up for dead")
	})
}

// A cluster of one copy grows while a move is ending. The view that ends the move must not leave one copy again.
func TestALateProposalDoesNotUndoTheSecondCopy(t *testing.T) {
	w := newWorld(1, 3, 1, 1, bugs{})
	s := scene{world: w, t: t, a: w.nodes[0]}
	w.requireHealthy()
	s.want("b")
	s.await("b has joined", func() bool { return s.view(0).Has("b") })
	for _, n := range w.nodes {
		s.blocked[[2]int{n.index, s.controller()}] = true
	}
	s.await("a has the view", func() bool { return s.a.proc.m == s.current() })
	s.isolate(w.nodes[1])
	var late []cluster.Proposal
	s.await("a proposes to drop b", func() bool {
		late = s.a.proc.core.Proposals()
		return len(late) > 0 && len(late[0].View.InSync) == 1
	})
	s.want("a", "b")
	s.decide(s.a, late)
	s.must(s.current().Copies == 2 && len(s.view(0).InSync) == 2, "both copies stay")
}

// A primary that was left behind before it opened its epoch meets a member with an old map and a log of a later epoch.
func TestAPrimaryAdoptsNoEntryOfALaterEpoch(t *testing.T) {
	require.NoError(t, simulate(1039, bugs{}, nil).err)
}

// The controller goes back to a map from before the cluster had two copies, and adopts a later one.
func TestTheNumberOfCopiesOutlivesALostLog(t *testing.T) {
	require.NoError(t, simulateWith((*world).logFaults, 13511, bugs{}, nil).err)
}

// c takes over unheard, and forgets that. a and b then confirm it in their epoch, and commit what a joiner of c's would lack.
func TestNoOneJoinsAViewThatOnlyItsPrimaryKnows(t *testing.T) {
	play(t, func(s scene) {
		s.noGossip = true
		old := s.c.disk.snapshot()
		old.mapVersion = s.current().Tag
		s.cut(s.a.index, s.c.index, s.d.index, s.controller())
		s.cut(s.b.index, s.c.index, s.d.index, s.controller())
		s.want("c", "b", "a", "d")
		s.run(10 * time.Second)
		s.must(s.view(0).Primary == "c", "c has taken over")

		clear(s.blocked)
		s.isolate(s.d)
		for _, n := range s.nodes {
			s.cut(n.index, s.controller())
		}
		s.wounded = s.c
		s.restartOn(s.c, old)
		s.run(5 * time.Second)
		c := s.submit(s.a, 0)
		s.await("a commits in the old epoch", func() bool { return c.status == batch.Committed })
		s.must(!s.view(0).Has("d"), "no view trusts d, which lacks that write")
	})
}
