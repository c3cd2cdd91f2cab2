package sim

// A hot shard has more than three replicas, and may lose several at once.

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/write/replica"
)

// simulateWide runs one seed with a shard that has from 3 to 12 replicas.
func simulateWide(kinds func(*world) []func(*node), seed uint64, b bugs, story func(string, ...any)) *world {
	shape := rand.New(rand.NewPCG(seed, 1))
	nodes := []int{5, 5, 5, 6, 7, 7, 8, 12}[shape.IntN(8)]
	return newWorld(seed, nodes, nodes-shape.IntN(2), 1, b).endure(func(w *world) []func(*node) {
		return append(kinds(w), w.resize, w.resize, w.resize, w.resize, w.split, w.crashSeveral, w.cutOffSeveral, w.cutOffSeveral)
	}, story)
}

func (w *world) resize(*node) {
	order, size := w.rng.Perm(len(w.nodes)), 3+max(w.rng.IntN(len(w.nodes)-2), w.rng.IntN(len(w.nodes)-2))
	w.publish(func(m *cluster.Map) {
		var ids []cluster.ID
		for _, i := range order[:size] {
			ids = append(ids, w.nodes[i].id)
		}
		m.Shards[0].Replicas, m.Shards[0].Readers = ids[:3:3], ids[3:]
		w.note("move", 0, ids)
	})
}

func (w *world) crashSeveral(*node) {
	for _, i := range w.rng.Perm(len(w.nodes))[:2+w.rng.IntN(3)] {
		w.crash(w.nodes[i])
	}
}

// cutOffSeveral leaves some nodes, perhaps most, to grant each other leases.
func (w *world) cutOffSeveral(*node) {
	side := w.rng.Perm(len(w.nodes))[:2+w.rng.IntN(len(w.nodes)-3)]
	w.block("partition", func(from, to int) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
}

func TestRandomFaultsInWideViews(t *testing.T) {
	runWorlds(t, func(seed uint64, tell func(string, ...any)) *world {
		return simulateWide((*world).faults, seed, bugs{}, tell)
	}, "view without several")
}

func TestRandomLossesOfTheControllersLogInWideViews(t *testing.T) {
	runWorlds(t, func(seed uint64, tell func(string, ...any)) *world {
		return simulateWide((*world).logFaults, seed, bugs{}, tell)
	}, "log lost")
}

func TestDroppingMoreThanAMinorityIsCaught(t *testing.T) {
	suite.Large(t)
	t.Parallel()
	for seed := range uint64(2000) {
		if err := simulateWide((*world).faults, seed, bugs{endlessSlack: true}, nil).err; err != nil && strings.Contains(err.Error(), "stale read") {
			t.Logf("seed %d: %v", seed, err)
			return
		}
	}
	t.Fatal("no seed caught it")
}

func TestAWideViewOutlivesAMinority(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		size := 5 + int(seed%8)
		w := newWorld(seed, size, size, 1, bugs{})
		w.requireHealthy()
		w.run(replica.LeaseTerm)
		order, lost := w.rng.Perm(size), cluster.Minority(size)
		for _, i := range order[:lost] {
			w.after(w.between(0, time.Second), func() { w.nodes[i].kill(true) })
		}
		for range 50 {
			w.after(w.between(0, 6*time.Second), func() {
				for _, i := range order[lost:] {
					require.True(t, w.nodes[i].answers(0), "seed %d: reads go on", seed)
				}
			})
		}
		w.run(time.Second)
		require.True(t, w.write(0, 5*time.Second), "seed %d: %v; the view is %+v", seed, w.err, w.view(0))
		w.run(5 * time.Second)
		w.heal()
		require.NoError(t, w.err, "seed %d", seed)
	}
}
