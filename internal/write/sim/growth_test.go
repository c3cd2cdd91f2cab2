package sim

// A view that has grown may drop a whole zone before it has committed. These runs aim every kind of fault at that moment,
// in clusters whose zones are unequal, missing or changing.

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/suite"
)

func (w *world) anyZone() string { return []string{"", "0", "1", "2", "3"}[w.rng.IntN(5)] }

// mixZones moves about a quarter of the nodes out of their usual zones.
func (w *world) mixZones() {
	var zones []string
	for _, n := range w.nodes {
		zone := n.zone()
		if w.chance(0.25) {
			zone = w.anyZone()
		}
		zones = append(zones, zone)
	}
	w.zones = zones
	w.useZones()
}

// changeZone restarts a node in another zone, or in none.
func (w *world) changeZone(n *node) {
	w.zones[n.index] = w.anyZone()
	w.note("zone changed", n.id, n.zone())
	w.crash(n)
	w.useZones()
}

func (w *world) wantReaders(count int) {
	w.note("readers", count)
	w.publish(func(m *cluster.Map) {
		m.Shards[0].Readers = nil
		for _, n := range w.nodes {
			if s := &m.Shards[0]; len(s.Readers) < count && !slices.Contains(s.Replicas, n.id) {
				s.Readers = append(s.Readers, n.id)
			}
		}
	})
}

// cutOffDroppable cuts off a zone that the view names, or else any zone. Now and then one more node is on its side.
func (w *world) cutOffDroppable(n *node) {
	zones := w.view(0).Zones
	if len(zones) == 0 {
		w.cutOffZone(n)
		return
	}
	side := zones[w.rng.IntN(len(zones))]
	if w.chance(0.2) {
		side = append(slices.Clone(side), n.id)
	}
	inside := func(i int) bool { return i < len(w.nodes) && side.Has(w.nodes[i].id) }
	w.block("partition", func(from, to int) bool { return inside(from) != inside(to) })
}

// faultsAsItGrows gives a shard more readers several times. Just after a view of each growth come a partition and a few other faults.
func (w *world) faultsAsItGrows(kinds func(*world) []func(*node), tell func(string, ...any)) *world {
	w.story = tell
	faults := append(kinds(w), w.changeZone, w.changeZone, w.resize, w.cutOffDroppable)
	anyNode := func() *node { return w.nodes[w.rng.IntN(len(w.nodes))] }
	w.mixZones()
	w.latency = map[[2]int]time.Duration{}
	for range w.rng.IntN(30) {
		w.latency[[2]int{w.rng.IntN(len(w.nodes) + 1), anyNode().index}] = w.between(0, 100*ms)
	}
	busy := true
	w.load(&busy)
	for range 2 {
		for _, count := range growths[w.rng.IntN(len(growths))] {
			w.runUntil(20*time.Second, w.healthy)
			w.wantReaders(count)
		}
		w.runUntil(2*time.Second, func() bool { return w.view(0).Zones != nil && !w.healthy() })
		w.run(w.between(0, 300*ms))
		w.cutOffDroppable(anyNode())
		for range w.rng.IntN(5) {
			epoch := w.view(0).Epoch
			w.runUntil(w.between(0, 4*time.Second), func() bool { return w.view(0).Epoch != epoch })
			w.run(w.between(0, 60*ms))
			w.checkWound()
			faults[w.rng.IntN(len(faults))](anyNode())
		}
		w.run(longestFault)
	}
	w.run(longestFault)
	w.heal()
	busy = false
	w.countZoneDrops()
	return w
}

// countZoneDrops counts the views that dropped a named zone, beyond the slack of the view before.
func (w *world) countZoneDrops() {
	for i, m := range w.maps[1:] {
		old, next := &w.maps[i].Shards[0].View, &m.Shards[0].View
		gone := slices.DeleteFunc(slices.Clone(old.InSync), next.Has)
		if len(gone) > old.Slack && next.InOneZone(gone) {
			w.count["zone dropped before a commit"]++
		}
	}
}

func TestRandomFaultsAsAViewGrows(t *testing.T) {
	for name, kinds := range map[string]func(*world) []func(*node){
		"stops and old disks":   withStops((*world).faults),
		"clocks that lose time": withBadClocks((*world).faults),
		"the controller's log":  (*world).logFaults,
	} {
		t.Run(name, func(t *testing.T) {
			runWorlds(t, func(seed uint64, tell func(string, ...any)) *world {
				return newWorld(seed, 8, 3, 1, bugs{}).faultsAsItGrows(kinds, tell)
			}, "zone dropped before a commit", "zone changed")
		})
	}
}

func TestDroppingMoreThanAZoneIsCaught(t *testing.T) {
	suite.Large(t)
	t.Parallel()
	for seed := range uint64(2000) {
		w := newWorld(seed, 8, 3, 1, bugs{anyZone: true}).faultsAsItGrows((*world).faults, nil)
		if w.err != nil && strings.Contains(w.err.Error(), "stale read") {
			t.Logf("seed %d: %v", seed, w.err)
			return
		}
	}
	t.Fatal("no seed caught it")
}
