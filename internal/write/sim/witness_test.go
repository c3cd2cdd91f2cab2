package sim

// Here more disks go back than the protocol survives by itself, and a gateway's memory makes up for it.

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

// remembered is the latest position that the gateway has seen acknowledged.
func (w *world) remembered(id cluster.ShardID) cluster.Position {
	return slices.MaxFunc([]cluster.Position{w.ledgers[id].acked.position(), w.ledgers[id].givenUp}, cluster.Position.Compare)
}

// witness returns the proposals that a host passes on, having asked the gateways.
func (w *world) witness(proposals []cluster.Proposal) []cluster.Proposal {
	return slices.DeleteFunc(proposals, func(p cluster.Proposal) bool {
		held := w.witnessed && p.Forgets(w.remembered(p.Shard))
		if held && p.Resumes != nil {
			w.count["recovery held back"]++
		}
		return held
	})
}

// nodeAndControllersGoBack leaves c, which is down, with the only copy of a write and of the view that took it.
func nodeAndControllersGoBack(t *testing.T, seed uint64, witnessed bool) scene {
	s := sceneWithAPast(t, seed, bugs{})
	s.witnessed = witnessed
	disk, log := s.b.disk.snapshot(), s.current()
	s.isolate(s.a)
	s.commit()
	s.c.kill(true)
	s.d.kill(true)
	s.b.kill(true)
	s.run(time.Second)
	s.b.disk, s.wounded = disk, s.b
	s.lead(log)
	s.b.start()
	clear(s.blocked)
	s.run(20 * time.Second)
	return s
}

func TestANodeAndTheControllersMayGoBackTogether(t *testing.T) {
	for seed := range uint64(50) {
		s := nodeAndControllersGoBack(t, seed, true)
		s.heal()
		require.NoError(t, s.err, "seed %d", seed)
	}
}

// everyDiskGoesBack leaves the disk that c had as its backup.
func everyDiskGoesBack(t *testing.T, seed uint64, witnessed bool) scene {
	w := newWorld(seed, 4, 3, 1, bugs{})
	s := scene{w, t, w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]}
	s.witnessed = witnessed
	s.requireHealthy()
	old := []disk{s.a.disk.snapshot(), s.b.disk.snapshot(), s.c.disk.snapshot()}
	s.commit()
	s.c.old = &s.swapAll(old...)[2]
	s.run(20 * time.Second)
	return s
}

func TestEveryDiskMayGoBackToAfterTheLastReportedCommit(t *testing.T) {
	for seed := range uint64(50) {
		s := everyDiskGoesBack(t, seed, true)
		s.restartOn(s.c, *s.c.old)
		s.heal()
		require.NoError(t, s.err, "seed %d", seed)
	}
}

// rewind has every node run for a while on a copy of its disk from a moment ago.
func (w *world) rewind(*node) {
	copies := make([]disk, len(w.nodes))
	swap := func() {
		for i, n := range w.nodes {
			n.kill(true)
			n.disk, copies[i] = copies[i], n.disk
			w.after(w.between(0, time.Second), n.start)
		}
	}
	if w.unmounted || w.current().Copies < 3 {
		return
	}
	w.unmounted = true
	for i, n := range w.nodes {
		copies[i] = n.disk.snapshot()
	}
	w.after(w.between(0, 5*time.Second), func() {
		// The copies must lack a write in every shard. One that went on from them would lose its later ones with the swap back.
		if slices.ContainsFunc(w.shards(), func(id cluster.ShardID) bool {
			return slices.ContainsFunc(copies, func(d disk) bool { return w.ledgers[id].acked == nil || d.has(id, w.ledgers[id].acked) })
		}) {
			w.unmounted = false
			return
		}
		w.note("every disk goes back")
		swap()
		w.after(w.lasting(), func() {
			swap()
			w.unmounted = false
		})
	})
}

func TestRandomFaultsWithAWitness(t *testing.T) {
	runSeeds(t, func(w *world) []func(*node) {
		w.witnessed = true
		return []func(*node){w.crash, w.powerCut, w.pause, w.isolate, w.split, w.stopController, w.disturbNetwork, w.move, w.rewind, w.rewind}
	}, "every disk goes back", "recovery held back")
}
