package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/replica"
)

// scene is a scripted run with one shard, which a leads and b and c back. d is a spare. The usual checks run throughout.
type scene struct {
	*world
	t          *testing.T
	a, b, c, d *node
}

// play runs a script under several timings, and then requires the cluster to heal with all that it acknowledged.
func play(t *testing.T, script func(s scene)) {
	t.Parallel()
	for seed := range uint64(20) {
		w := newWorld(seed, 4, 3, 1, bugs{})
		s := scene{w, t, w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]}
		w.requireHealthy()
		w.run(replica.LeaseTerm)
		script(s)
		w.heal()
		require.NoError(t, w.err, "seed %d", seed)
	}
}

func (s scene) must(ok bool, what string) {
	s.t.Helper()
	require.NoError(s.t, s.err)
	require.True(s.t, ok, "%s; the view is %+v", what, s.view(0))
}

func (s scene) await(what string, done func() bool) {
	s.t.Helper()
	s.must(s.runUntil(20*time.Second, done), what)
}

func (s scene) commit() { s.t.Helper(); s.must(s.write(0, 20*time.Second), "a write commits") }

func (s scene) refuses(what string) { s.t.Helper(); s.must(!s.write(0, 15*time.Second), what) }

func (s scene) want(ids ...cluster.ID) {
	s.publish(func(m *cluster.Map) { m.Shards[0].Replicas = ids })
}

func (s scene) isolate(n *node) { s.cut(n.index, 0, 1, 2, 3, s.controller()) }

// strand makes a primary log a write that reaches only some nodes.
func (s scene) strand(primary *node, missing ...*node) *client {
	for _, n := range missing {
		s.blocked[[2]int{primary.index, n.index}] = true
	}
	c := s.submit(primary, 0)
	s.run(100 * ms)
	s.must(c.result != nil && c.status == 0, "the write is applied and not acknowledged")
	return c
}

func (s scene) wipe(n *node) {
	n.kill(true)
	n.disk, s.wounded = newDisk(1), n
}

func TestNeverAcknowledgesOnOneCopy(t *testing.T) {
	play(t, func(s scene) {
		s.b.kill(true)
		s.commit()
		s.c.kill(true)
		s.refuses("one copy takes no writes")
		s.want("a", "c", "d")
		s.commit()
		s.must(s.view(0).Has("d"), "the replacement has joined")
		s.want("a", "b", "d")
	})
}

func TestFailedBackupIsRemovedBeforeTheAcknowledgement(t *testing.T) {
	play(t, func(s scene) {
		s.down = true
		s.c.kill(true)
		s.refuses("no write commits while the view lists a dead member")
		s.must(s.a.answers(0) && s.b.answers(0), "reads go on")
		s.down = false
		s.commit()
	})
}

// In KIP-101 a restarted follower cut its log to a commit mark that lagged, and then led.
func TestRestartDoesNotTruncateToTheCommitMark(t *testing.T) {
	play(t, func(s scene) {
		s.commit()
		s.b.kill(true)
		s.c.kill(true)
		s.a.kill(true)
		found, _ := s.b.disk.recover(0)
		s.must(found.Commit < s.ledgers[0].acked.pos.Index, "the commit mark lags")
		s.b.start()
		s.c.start()
		s.commit()
	})
}

// In KIP-279 two quick failovers left two logs with different entries at one index.
func TestDoubleFailoverLeavesNoDivergedLogs(t *testing.T) {
	play(t, func(s scene) {
		first := s.strand(s.a, s.b, s.c)
		s.strand(s.a)
		s.a.kill(false)
		clear(s.blocked)
		s.commit()
		s.await("the failover settles", func() bool { return len(s.view(0).Dropped) == 0 })
		s.commit()
		leader, other := s.b, s.c
		if s.view(0).Primary == "c" {
			leader, other = other, leader
		}
		second := s.strand(leader, other)
		leader.kill(false)
		s.a.start()
		s.commit()
		s.heal()
		for _, n := range s.nodes[:3] {
			s.must(!n.proc.stores[0].holds(first.result) && !n.proc.stores[0].holds(second.result), "the stranded entries are gone")
		}
		s.must(s.count["reload"] == 0, "a restart applies nothing that it may have to take back")
	})
}

// In KIP-966 the last in-sync replica lost its tail, was elected again, and made the others delete their good copies.
func TestUncleanRestartCannotLead(t *testing.T) {
	play(t, func(s scene) {
		old := s.a.disk.snapshot()
		s.commit()
		s.a.kill(true)
		s.a.disk, s.wounded = old, s.a
		s.b.pausedUntil, s.c.pausedUntil = s.now+time.Hour, s.now+time.Hour
		epoch := s.view(0).Epoch
		s.a.start()
		s.refuses("the restarted primary waits")
		s.must(s.view(0).Epoch == epoch && !s.a.answers(0), "it neither proposes nor answers")
		s.b.kill(false)
		s.c.kill(false)
	})
}

func TestEmptyDiskUnderTheOldNameDoesNotVote(t *testing.T) {
	play(t, func(s scene) {
		old := s.b.disk.snapshot()
		s.commit()
		s.wipe(s.a)
		s.b.kill(true)
		s.c.kill(true)
		s.b.disk = old // a second loss, beyond the promise: only the empty disk's abstention saves the write
		s.a.start()
		s.b.start()
		s.refuses("an empty disk and one other do not make two logs")
	})
}

func TestPendingJoinerIsAwaited(t *testing.T) {
	play(t, func(s scene) {
		s.want("a", "b", "c", "d")
		s.cut(s.a.index, s.controller())
		s.await("the primary proposes the joiner", func() bool { return s.a.proc.core.HasProposals() })
		late := s.a.proc.core.Proposals()
		s.isolate(s.d)
		s.refuses("a node that the controller may yet add is waited for")
		s.decide(s.a, late)
		s.must(s.view(0).Has("d"), "the late proposal is accepted")
	})
}

func TestViewChangesAreCompareAndSet(t *testing.T) {
	play(t, func(s scene) {
		s.down = true
		s.cut(s.a.index, s.b.index)
		s.await("each wants the other out", func() bool { return s.a.proc.core.HasProposals() && s.b.proc.core.HasProposals() })
		late := s.a.proc.core.Proposals()
		s.down = false
		s.decide(s.b, s.b.proc.core.Proposals())
		s.decide(s.a, late)
		s.must(s.view(0).Primary == "b", "the second proposal loses")
		s.commit()
	})
}

func TestJoinerReachesTheCommitPointAndTheEpochStart(t *testing.T) {
	play(t, func(s scene) {
		s.c.kill(true)
		s.commit()
		s.await("the failover settles", func() bool { return len(s.view(0).Dropped) == 0 })
		s.commit()
		tail := s.strand(s.a, s.b) // not committed, but a later epoch would commit it
		s.b.kill(true)
		s.d.slowUntil = s.now + 2*time.Second
		s.want("a", "b", "d")
		s.await("d joins", func() bool { return s.view(0).Has("d") })
		s.must(s.d.disk.has(0, tail.result), "it had the primary's whole log first")
	})
}

func TestDeposedPrimaryStopsAnswering(t *testing.T) {
	play(t, func(s scene) {
		s.isolate(s.a)
		s.commit()
		s.must(s.a.proc.core.Leads(0) && !s.a.answers(0), "a thinks that it leads, but has no lease")
	})
}

func TestLeaseIsCheckedAfterAPause(t *testing.T) {
	play(t, func(s scene) {
		s.must(s.c.answers(0), "a read begins")
		permit := s.c.proc.permits[0]
		s.c.pausedUntil = s.now + 10*time.Second
		s.commit()
		s.must(s.c.proc.permits[0] == permit && !permit.Valid(s.c.proc.Now()), "only the clock tells the reader")
	})
}

func TestRestartedGrantorWaitsOutALease(t *testing.T) {
	play(t, func(s scene) {
		s.cut(s.c.index, s.a.index, s.controller())
		s.down = true
		s.run(5 * time.Second) // c now reads on b's grants alone
		s.b.kill(false)
		s.cut(s.c.index, s.b.index)
		s.b.start()
		s.down = false
		s.commit()
	})
}

func TestLeasesWorkWithoutTheController(t *testing.T) {
	play(t, func(s scene) {
		s.down = true
		s.b.kill(true)
		s.b.start()
		s.commit()
		s.await("the restarted backup answers", func() bool { return s.b.answers(0) })
		s.run(10 * time.Minute)
		s.commit()
		s.a.kill(true)
		s.run(time.Minute)
		s.must(s.b.answers(0) && s.c.answers(0), "b and c lease each other")
	})
}

// Two replicas that have both been left behind must not convince each other.
func TestOldDiskAndStalePrimaryDoNotMakeAView(t *testing.T) {
	play(t, func(s scene) {
		old := s.b.disk.snapshot()
		s.isolate(s.a)
		s.commit()
		s.b.kill(true)
		s.b.disk, s.wounded = old, s.b
		clear(s.blocked)
		s.cut(s.a.index, s.c.index, s.d.index, s.controller())
		s.cut(s.b.index, s.c.index, s.d.index, s.controller())
		s.b.start()
		s.run(20 * time.Second)
		s.must(!s.a.answers(0) && !s.b.answers(0), "neither answers")
	})
}

func TestNewPrimaryAdoptsTheLongestLog(t *testing.T) {
	play(t, func(s scene) {
		tail := s.strand(s.a, s.b)
		s.a.kill(true)
		s.commit()
		s.must(s.view(0).Primary == "b" && s.ledgers[0].acked.holds(tail.result), "b leads with the entry that only c had")
		s.must(s.count["reload"] == 0, "c did not reload")
	})
}

func TestCleanStopHandsOverAtOnce(t *testing.T) {
	play(t, func(s scene) {
		s.a.proc.after(0, s.a.proc.core.Leave)
		s.run(ms)
		s.must(s.runUntil(time.Second, s.a.proc.core.HandedOver), "no lease has to lapse")
		s.a.kill(false)
		s.must(s.write(0, 200*ms), "writes go on")
	})
}

func TestAPauseOfEveryNodeCausesNoFailover(t *testing.T) {
	play(t, func(s scene) {
		epoch := s.view(0).Epoch
		for range 5 {
			for _, n := range s.nodes {
				n.pausedUntil = s.now + 10*time.Second + s.between(0, time.Second)
			}
			s.run(12 * time.Second)
		}
		s.must(s.view(0).Epoch == epoch, "the view is unchanged")
	})
}

func TestTwoLostMembersMustBeWrittenOff(t *testing.T) {
	play(t, func(s scene) {
		s.a.kill(true)
		s.b.kill(true)
		s.want("c", "d")
		s.refuses("a and b might be leasing each other")
		s.publish(func(m *cluster.Map) {
			m.Leaving = []cluster.ID{"a", "b"}
			m.Members["a"], m.Members["b"] = cluster.Member{State: cluster.Down}, cluster.Member{State: cluster.Down}
		})
		s.refuses("so might two that fell silent while they were leaving")
		s.publish(func(m *cluster.Map) { m.Decommission("a"); m.Decommission("b") })
		s.commit()
	})
}

func TestStalledShardRefusesInsteadOfQueueing(t *testing.T) {
	play(t, func(s scene) {
		s.down = true
		s.c.kill(true)
		s.refuses("the shard stalls")
		last := s.a.proc.stores[0]
		c := s.offer(0)
		s.run(50 * ms)
		s.must(c.status == batch.Refused && s.a.proc.stores[0] == last, "a retry is refused at once and not logged")
	})
}

func TestFreshClusterIsWritableAtOnceAndIdleShardsAreFree(t *testing.T) {
	frames := map[int]int{}
	for _, shards := range []int{3, 300} {
		w := newWorld(1, 3, 3, shards, bugs{})
		require.True(t, w.write(0, time.Second), w.err)
		w.requireHealthy()
		w.run(time.Second)
		w.count["frame"], w.count["message"] = 0, 0
		w.run(10 * time.Second)
		require.NoError(t, w.err)
		require.Zero(t, w.count["message"])
		frames[shards] = w.count["frame"]
	}
	require.InDelta(t, frames[3], frames[300], 6)
}

func TestAPeerThatHasGoneGetsFewHeartbeatsAndIsTakenBackAtOnce(t *testing.T) {
	play(t, func(s scene) {
		s.b.kill(false)
		s.c.kill(false)
		frames := func() int {
			s.run(15 * time.Second)
			before := s.count["frame"]
			s.run(20 * time.Second)
			return s.count["frame"] - before
		}
		whileListed := frames()
		s.publish(func(m *cluster.Map) {
			m.Members["b"], m.Members["c"] = cluster.Member{State: cluster.Down}, cluster.Member{State: cluster.Down}
		})
		s.must(whileListed > 0 && 8*frames() <= whileListed, "heartbeats are rarer")
		s.b.start()
		s.c.start()
		s.must(s.runUntil(time.Second, func() bool { return s.a.proc.core.Hears("b") && s.a.proc.core.Hears("c") }), "they are heard")
	})
}
