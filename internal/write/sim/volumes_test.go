package sim

// Several disks are missing or go back at once.

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

// swapAll restarts a, b and c on other disks, and returns the ones that they had.
func (s scene) swapAll(disks ...disk) (had []disk) {
	for i, n := range s.nodes[:3] {
		n.kill(true)
		had, n.disk = append(had, n.disk), disks[i]
	}
	for _, n := range s.nodes[:3] {
		n.start()
	}
	return had
}

func (s scene) restartOn(n *node, d disk) {
	n.kill(true)
	n.disk = d
	n.start()
}

// asReleased makes every map what 0.2.0 stored until a shard's second view: it knows of no commit.
func (s scene) asReleased() {
	for _, m := range s.maps {
		m.Shards[0].View.Base, m.Shards[0].View.Fresh = cluster.Position{}, false
	}
}

func TestEmptyLogsDoNotRecoverAShard(t *testing.T) {
	for name, released := range map[string]bool{"founded by this build": false, "founded by 0.2.0": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s scene) {
				s.commit()
				if released {
					s.asReleased()
				}
				volumes := s.swapAll(newDisk(1), newDisk(1), newDisk(1))
				s.refuses("the shard waits")
				s.must(s.a.proc.core.Census().Stranded == 1, "a says so")
				for i, n := range s.nodes[:3] {
					s.restartOn(n, volumes[i])
					s.await("the shard is whole", s.healthy)
				}
			})
		})
	}
}

func TestAShardThatHasLoggedNothingRecoversFromEmptyLogs(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(seed, 3, 3, 1, bugs{})
		s := scene{world: w, t: t}
		s.await("the first view", func() bool { return s.view(0).Epoch > 0 })
		s.swapAll(newDisk(1), newDisk(1), newDisk(1))
		s.commit()
	}
}

func TestTwoEmptiedDisksThatHaveBegunToCatchUpAreNotIntact(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(seed, 3, 3, 1, bugs{})
		s := scene{world: w, t: t, a: w.nodes[0], b: w.nodes[1], c: w.nodes[2]}
		s.a.keptRecords, s.b.keptRecords, s.c.keptRecords = 5000, 5000, 5000
		s.requireHealthy()
		for range 2000 {
			s.offer(0)
		}
		s.commit()
		for _, n := range s.nodes[1:3] {
			s.restartOn(n, newDisk(1))
		}
		s.await("both have some of the log", func() bool {
			for _, n := range s.nodes[1:] {
				if len(n.disk.records) > 9 {
					s.cut(s.a.index, n.index)
				}
			}
			return len(s.b.disk.records) > 9 && len(s.c.disk.records) > 9
		})
		s.a.kill(true)
		s.run(20 * time.Second)
		s.heal()
		require.NoError(t, s.err, "seed %d", seed)
	}
}

func TestOldLogsDoNotRecoverAShardThatIsKnownToHaveGoneFurther(t *testing.T) {
	play(t, func(s scene) {
		old := []disk{s.a.disk.snapshot(), s.b.disk.snapshot(), s.c.disk.snapshot()}
		s.commit()
		s.recordCommits(s.a)
		s.run(10 * ms)
		volumes := s.swapAll(old...)
		s.refuses("the shard waits")
		s.restartOn(s.c, volumes[2])
	})
}

// Until a commit has been reported, no one can tell that every disk is from before it. But when a real one returns,
// it is the only copy of what was written since.
func TestTheOnlyCopyOfCommittedEntriesIsKept(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(seed, 4, 3, 1, bugs{})
		s := scene{w, t, w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]}
		s.requireHealthy()
		old, before := []disk{s.a.disk.snapshot(), s.b.disk.snapshot(), s.c.disk.snapshot()}, s.ledgers[0].acked
		for range 50 {
			s.commit()
		}
		acked := s.ledgers[0].acked
		s.ledgers[0].acked = before
		volumes := s.swapAll(old...)
		s.commit()
		s.restartOn(s.c, volumes[2])
		s.commit()
		s.want("a", "b", "d")
		s.run(time.Minute)
		s.must(s.c.disk.has(0, acked) && s.c.proc.core.Census().Forked == 1, "c keeps its log, and says so")
	}
}

func TestALogWithNothingButOpeningsIsNotWorthKeeping(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(seed, 3, 3, 1, bugs{})
		s := scene{world: w, t: t, a: w.nodes[0]}
		s.await("the first view", func() bool { return s.view(0).Epoch > 0 })
		s.down = true
		s.await("its opening is in a checkpoint", func() bool { return s.a.disk.checkpoints[0] != nil })
		volumes := s.swapAll(newDisk(1), newDisk(1), newDisk(1))
		s.down = false
		s.commit()
		s.restartOn(s.a, volumes[0])
		s.await("a is back", s.healthy)
	}
}
