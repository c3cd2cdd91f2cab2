package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

// zone deals the nodes out to three zones, so that d shares one with a, unless a test has chosen their zones.
func (n *node) zone() string {
	if n.w.zones != nil {
		return n.w.zones[n.index]
	}
	return string(rune('0' + n.index%3))
}

func (w *world) useZones() {
	w.zoned = true
	w.publish(func(m *cluster.Map) {
		for _, n := range w.nodes {
			m.Members[n.id] = n.member()
		}
	})
}

// moveInZone moves a shard as the controller does: a node joins, and later the replica of its zone goes.
func (w *world) moveInZone(joiner *node) {
	shard := w.rng.IntN(len(w.ledgers))
	from := w.current().Shards[shard].Replicas
	i := slices.IndexFunc(from, func(id cluster.ID) bool { return w.node(id).zone() == joiner.zone() })
	if i < 0 || len(from) != 3 || slices.Contains(w.current().Shards[shard].Holders(), joiner.id) {
		return
	}
	want := func(ids []cluster.ID) {
		w.note("move", shard, ids)
		w.publish(func(m *cluster.Map) { m.Shards[shard].Replicas, m.Shards[shard].Readers = ids, nil })
	}
	want(append(slices.Clone(from), joiner.id))
	w.after(w.lasting(), func() { want(slices.Replace(slices.Clone(from), i, i+1, joiner.id)) })
}

// addReader gives a shard one more holder. Two in turn make twins, and then part them.
func (w *world) addReader(reader *node) {
	if slices.Contains(w.current().Shards[0].Holders(), reader.id) {
		return
	}
	w.note("move", 0, reader.id)
	w.publish(func(m *cluster.Map) { m.Shards[0].Readers = append(slices.Clone(m.Shards[0].Readers), reader.id) })
}

func (w *world) cutOffZone(of *node) {
	inside := func(i int) bool { return i < len(w.nodes) && w.nodes[i].zone() == of.zone() }
	w.block("partition", func(from, to int) bool { return inside(from) != inside(to) })
}

func (w *world) crashZone(of *node) {
	for _, n := range w.nodes {
		if n.zone() == of.zone() {
			w.crash(n)
		}
	}
}

// loseZone kills a zone or cuts it off, until the world is healed.
func (w *world) loseZone(zone string) {
	kills := w.chance(0.3)
	outside := []int{w.controller()}
	for _, n := range w.nodes {
		if n.zone() != zone {
			outside = append(outside, n.index)
		}
	}
	w.note("zone lost", zone)
	for _, n := range w.nodes {
		if n.zone() == zone && kills {
			n.kill(true)
		} else if n.zone() == zone {
			w.cut(n.index, outside...)
		}
	}
}

func inZones(kinds func(*world) []func(*node)) func(uint64, func(string, ...any)) *world {
	return func(seed uint64, tell func(string, ...any)) *world {
		return newWorld(seed, 4+int(seed%3), 3, 1+int(seed%2), bugs{}).endure(func(w *world) []func(*node) {
			w.useZones()
			return slices.Concat(kinds(w), slices.Repeat([]func(*node){w.moveInZone, w.moveInZone, w.cutOffZone}, 4), []func(*node){w.crashZone})
		}, tell)
	}
}

func TestRandomFaultsInZones(t *testing.T) {
	runWorlds(t, inZones((*world).operatorFaults), "view without several")
}

func TestRandomFaultsAsReadersComeInZones(t *testing.T) {
	runWorlds(t, inZones(func(w *world) []func(*node) {
		return append(w.faults(), slices.Repeat([]func(*node){w.addReader}, 12)...)
	}), "view without several")
}

func TestRandomLossesOfTheControllersLogInZones(t *testing.T) {
	runWorlds(t, inZones((*world).operatorLogFaults), "log lost")
}

// The zone of a and d is lost at any moment of a move from one to the other, perhaps with the leading controller.
func TestAZoneThatIsLostDuringAMoveIsLikeANode(t *testing.T) {
	t.Parallel()
	for seed := range uint64(400) {
		s := sceneWithAPast(t, seed, bugs{})
		s.useZones()
		if seed&1 == 0 {
			s.want("b", "a", "c")
			s.await("b leads", s.healthy)
		}
		s.run(3 * time.Second)
		from := s.current().Shards[0].Replicas
		s.want(append(slices.Clone(from), "d")...)
		s.await("d joins", func() bool { return s.view(0).Has("d") })
		if seed&2 == 0 {
			s.commit()
			s.want("d", "b", "c")
		}
		s.run(s.between(0, 200*ms))
		if seed&4 == 0 {
			s.a.kill(true)
			s.d.kill(true)
		} else {
			s.cut(s.a.index, s.b.index, s.c.index, s.controller())
			s.cut(s.d.index, s.b.index, s.c.index, s.controller())
		}
		if seed&8 == 0 {
			s.elect(nil)
		}
		require.True(t, s.write(0, 8*time.Second), "seed %d: %v; the view is %+v", seed, s.err, s.view(0))
		s.heal()
		require.NoError(t, s.err, "seed %d", seed)
	}
}

func TestTwinsThatAreLeftAloneGrantEachOtherLeases(t *testing.T) {
	play(t, func(s scene) {
		s.useZones()
		s.want("a", "b", "c", "d")
		s.await("d joins", s.healthy)
		s.must(len(s.view(0).Twins) == 2, "a and d are twins")
		for _, n := range []*node{s.b, s.c} {
			n.kill(true)
			s.commit()
		}
		s.run(5 * time.Second)
		s.must(s.a.answers(0) && s.d.answers(0), "both answer")
	})
}
