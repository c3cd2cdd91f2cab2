package sim

// Here acknowledged writes are gone for good, and an operator says so.

import (
	"maps"
	"slices"
	"testing"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// acceptLoss is the operator's command. What the nodes have reported is a little old by the time that it acts.
func (w *world) acceptLoss() {
	reports := map[cluster.ID]map[cluster.ShardID]uint32{}
	spares := map[cluster.ShardID][]cluster.ID{}
	for _, n := range w.nodes {
		if n.proc != nil {
			reports[n.id] = n.proc.core.Stranded()
			for _, id := range n.proc.core.Spares() {
				spares[id] = append(spares[id], n.id)
			}
		}
	}
	w.after(w.between(0, 2*time.Second), func() {
		for _, id := range w.shards() {
			if !w.down && w.current().Hopeless(id, func(n cluster.ID) bool { return reports[n][id] == w.view(id).Epoch }) {
				w.note("loss accepted", id)
				w.ledgers[id].losses = append(w.ledgers[id].losses, w.view(id).Epoch)
				w.publish(func(m *cluster.Map) { m.Shards[id].View = m.GiveUp(id, spares[id]...).View })
			}
		}
	})
}

// lostDeletion stands for the deletions that every loss takes with it.
const lostDeletion = "a deletion"

// redo asks the gateways for them.
func (p *process) redo() {
	ends := p.core.Redos()
	for _, id := range slices.Sorted(maps.Keys(ends)) {
		p.after(p.w.between(0, 2*time.Second), func() { p.core.Redo(id, ends[id], [][]byte{[]byte(lostDeletion)}) })
	}
}

// undone reports whether a state has entries from before a loss that an epoch follows, and not the deletions.
func (l *ledger) undone(s *state, epoch uint32) bool {
	return s != nil && slices.ContainsFunc(l.losses, func(loss uint32) bool { return loss < epoch && s.began <= loss && s.redone <= loss })
}

func TestAShardWhoseCopiesAreAllWrittenOffStartsAfresh(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(seed, 6, 3, 1, bugs{})
		s := scene{world: w, t: t}
		s.witnessed = true
		s.requireHealthy()
		s.keepRoster()
		for _, n := range s.nodes[:3] {
			n.kill(true)
		}
		s.run(2 * downAfter)
		s.publish(func(m *cluster.Map) { m.Decommission("a"); m.Decommission("b") })
		s.want("d", "e", "f")
		s.acceptLoss()
		s.refuses("c may return")
		s.publish(func(m *cluster.Map) { m.Decommission("c") })
		s.refuses("no one has accepted the loss")
		s.giveUpSince(0, nil)
		s.acceptLoss()
		s.commit()
		s.await("the shard is whole", s.healthy)
	}
}

// d has caught up, but no view has taken it in. Its log is the only one left, and it is not among the next replicas.
func TestALossIsAcceptedFromTheLogOfAJoiner(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(seed, 7, 3, 1, bugs{})
		s := scene{w, t, w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]}
		s.requireHealthy()
		s.commit()
		s.blocked[[2]int{s.a.index, s.controller()}] = true
		s.want("a", "b", "c", "d")
		s.await("d has every write", func() bool { return s.d.disk.has(0, s.ledgers[0].acked) })
		s.keepRoster()
		for _, n := range s.nodes[:3] {
			n.kill(true)
		}
		s.run(2 * downAfter)
		s.publish(func(m *cluster.Map) { m.Decommission("a"); m.Decommission("b"); m.Decommission("c") })
		s.must(!s.view(0).Has("d") && s.current().Hopeless(0, nil), "the shard waits without d")
		s.publish(func(m *cluster.Map) {
			next := []cluster.ID{"e", "f", "g"}
			m.Shards[0] = cluster.Shard{Replicas: next, View: m.GiveUp(0, next...).View}
		})
		s.commit()
		s.await("the shard is whole", s.healthy)
	}
}

// a is replaced while it is down, and returns when the copies of its successors are gone.
func TestTheLastCopyIsKeptAlthoughItIsUnwanted(t *testing.T) {
	for name, lose := range map[string]func(s scene){
		"the members are written off": func(s scene) {
			s.run(2 * downAfter)
			s.publish(func(m *cluster.Map) { m.Decommission("b"); m.Decommission("c"); m.Decommission("d") })
		},
		"the members are up with empty disks": func(s scene) {
			for _, n := range s.nodes[1:4] {
				n.disk = newDisk(1)
				n.start()
			}
		},
	} {
		for seed := range uint64(10) {
			w := newWorld(seed, 7, 3, 1, bugs{})
			s := scene{w, t, w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]}
			s.requireHealthy()
			kept := s.ledgers[0].acked
			s.a.kill(true)
			s.want("b", "c", "d")
			s.requireHealthy()
			s.keepRoster()
			for _, n := range s.nodes[1:4] {
				n.kill(true)
			}
			lose(s)
			s.a.start()
			s.run(time.Minute)
			s.must(s.a.disk.has(0, kept), "a keeps its copy when "+name)
			s.giveUpSince(0, kept)
			s.want("e", "f", "g")
			s.acceptLoss()
			s.commit()
			s.await("a's copy goes once the shard is whole", func() bool { return s.healthy() && s.a.proc.stores[0] == nil })
		}
	}
}

// giveUpSince takes the later writes off the ledger. The gateway goes on remembering them.
func (w *world) giveUpSince(id cluster.ShardID, kept *state) {
	l := &w.ledgers[id]
	l.givenUp, l.acked = w.remembered(id), kept
}

// d's copy of the map is from later than the disks of the shard's replicas, and the emptied controllers take it up.
func TestSnapshotsFromDifferentMinutesMayBePutBack(t *testing.T) {
	play(t, func(s scene) {
		s.witnessed = true
		old := []disk{s.a.disk.snapshot(), s.b.disk.snapshot(), {}}
		s.commit()
		old[2] = s.c.disk.snapshot()
		best := s.ledgers[0].acked
		s.commit()
		s.recordCommits(s.a)
		s.run(10 * ms)
		s.giveUpSince(0, best)
		s.swapAll(old...)
		s.refuses("no one has accepted the loss")
		s.acceptLoss()
		s.c.kill(true)
		s.refuses("c may have the best log")
		s.c.start()
		s.commit()
	})
}

func TestAShardThatCanGoOnIsNotGivenUp(t *testing.T) {
	play(t, func(s scene) {
		s.keepRoster()
		s.b.kill(true)
		s.c.kill(true)
		s.restartOn(s.a, s.a.disk)
		s.run(10 * time.Second)
		s.acceptLoss()
		s.run(3 * time.Second)
		s.must(s.count["loss accepted"] == 0, "b and c may return")
	})
}

// putBack has every node go on for good from a copy of its disk from a moment ago.
func (w *world) putBack(*node) {
	if w.unmounted || w.current().Copies < 3 {
		return
	}
	w.unmounted = true
	copies, kept := map[cluster.ID]disk{}, slices.Clone(w.ledgers)
	for _, n := range w.nodes {
		copies[n.id] = n.disk.snapshot()
	}
	w.after(w.between(0, 5*time.Second), func() {
		w.unmounted = false
		for _, id := range w.shards() {
			if acked := kept[id].acked; acked == nil || slices.ContainsFunc(w.view(id).InSync, func(m cluster.ID) bool { d := copies[m]; return !d.has(id, acked) }) {
				return
			}
		}
		w.note("put back")
		for _, id := range w.shards() {
			w.giveUpSince(id, kept[id].acked)
		}
		for _, n := range w.nodes {
			n.kill(true)
			n.disk = copies[n.id]
			w.after(w.between(0, time.Second), n.start)
		}
	})
}

func TestRandomFaultsWithAcceptedLosses(t *testing.T) {
	runSeeds(t, func(w *world) []func(*node) {
		w.witnessed = true
		var insist func()
		insist = func() { w.acceptLoss(); w.after(w.between(0, 4*time.Second), insist) }
		insist()
		return []func(*node){w.crash, w.powerCut, w.pause, w.isolate, w.split, w.stopController, w.disturbNetwork, w.move, w.putBack, w.putBack, w.putBack}
	}, "put back", "loss accepted")
}
