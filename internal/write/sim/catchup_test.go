package sim

// Here a node returns to writes that go on, and has little time to spare.

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/suite"
)

type comeBack struct {
	slowest time.Duration // of the writes after its start
	drops   int           // of the node from a view, after its start
	whole   time.Duration // from its start until it was first in every view, or 0
}

// runComeBack has one of three nodes away for 40 s, under 100 writes a second to 20 shards.
func runComeBack(t *testing.T, seed uint64, perEntry time.Duration) (got comeBack) {
	const shards = 20
	w := newWorld(seed, 3, 3, shards, bugs{})
	for _, n := range w.nodes {
		n.kill(false)
		n.keptRecords = 1 << 20
		n.catchUpWindow = 8 << 10 // about a second of the writes, as for a node of 50 million series
		n.start()
	}
	w.requireHealthy()
	back, started := w.nodes[2], w.now+40*time.Second
	back.kill(false)
	w.after(started-w.now, func() { back.perEntry = perEntry; back.start() })
	type sent struct {
		*client
		at time.Duration
	}
	var waiting []sent
	wasIn := make([]bool, shards)
	for turn := 0; w.now < started+5*time.Minute && w.err == nil; turn++ {
		if got.whole != 0 && w.now > started+got.whole+20*time.Second {
			break
		}
		shard := cluster.ShardID(turn % shards)
		if primary := w.node(w.view(shard).Primary); primary.proc != nil {
			if c := w.submit(primary, shard); w.now > started {
				waiting = append(waiting, sent{c, w.now})
			}
		}
		w.run(10 * ms)
		left := waiting[:0]
		for _, s := range waiting {
			if s.status == 0 {
				left = append(left, s)
			} else if s.status != batch.NotPrimary {
				got.slowest = max(got.slowest, w.now-s.at)
			}
		}
		waiting = left
		in := 0
		for id := range wasIn {
			isIn := w.view(cluster.ShardID(id)).Has(back.id) && w.now > started
			if wasIn[id] && !isIn {
				got.drops++
			}
			if wasIn[id] = isIn; isIn {
				in++
			}
		}
		if in == shards && got.whole == 0 {
			got.whole = w.now - started
		}
	}
	require.NoError(t, w.err)
	return got
}

func TestANodeWithLittleTimeToSpareRejoinsOnce(t *testing.T) {
	for _, perEntry := range []time.Duration{4 * ms, 7 * ms} { // Writes take 40 or 70% of its time.
		t.Run(fmt.Sprint(perEntry), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(suite.Size(1, 3)) {
				got := runComeBack(t, seed, perEntry)
				require.NotZero(t, got.whole, "it rejoins")
				require.Zero(t, got.drops)
				require.Less(t, got.slowest, time.Second)
			}
		})
	}
}

func TestAShardIsHandedBackOnlyOnceItsPrimaryIsPrepared(t *testing.T) {
	play(t, func(s scene) {
		s.a.kill(true)
		s.commit()
		s.a.perPrepare = 12 * time.Second
		s.a.start()
		s.await("a is back", func() bool { return s.view(0).Has("a") })
		s.await("a leads", func() bool { return s.view(0).Primary == "a" })
		s.must(s.a.proc.Prepared(0), "a is prepared")
	})
}

func TestAStoppingPrimaryLeadsUntilItsSuccessorIsPrepared(t *testing.T) {
	play(t, func(s scene) {
		s.b.perPrepare, s.c.perPrepare = 2*time.Second, 2*time.Second
		s.a.proc.core.Leave()
		s.must(s.write(0, time.Second), "writes go on")
		s.await("a has handed over", s.a.proc.core.HandedOver)
		s.await("b leads", func() bool { return s.view(0).Primary == "b" })
		s.must(s.b.proc.Prepared(0), "b is prepared")
		s.a.kill(false)
	})
}

func TestABackupPreparesWhileADeadPrimarysLeaseLapses(t *testing.T) {
	play(t, func(s scene) {
		s.b.perPrepare = time.Second
		clear(s.c.proc.preparedAt)
		s.a.kill(true)
		s.await("b leads", func() bool { return s.view(0).Primary == "b" })
		s.must(s.b.proc.Prepared(0), "b is prepared")
		s.must(len(s.c.proc.preparedAt) == 0, "c has had no reason to prepare")
	})
}
