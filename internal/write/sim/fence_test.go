package sim

// Here the controller's log can go back to any that it ever had, and packages fence and cluster make up for that. The
// model is harsher than the product: a new term writes at once, without waiting to hear from the nodes.

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/fence"
)

// past is a controller with more than one history.
type past struct {
	term fence.Term
	lost []*cluster.Map // the ends of the logs that it has given up
}

// logFaults has no old disks of nodes, which fencing does not survive at the same time.
func (w *world) logFaults() []func(*node) {
	w.past = &past{}
	w.publish(func(m *cluster.Map) { w.past.term.Claim(m, true, w.rng.Uint64()) })
	return []func(*node){
		w.crash, w.powerCut, w.pause, w.isolate, w.oneWay, w.split, w.disturbNetwork, w.move, w.leave,
		w.elect, w.loseLog, w.loseLog, w.loseLog, w.regainLog, w.regainLog, w.rivals, w.rivals,
	}
}

func (w *world) elect(*node) { w.lead(w.current()) }

// lead starts a term on a log.
func (w *world) lead(log *cluster.Map) {
	if log != w.current() {
		w.past.lost = append(w.past.lost, w.current())
		w.maps = append(w.maps, log)
	}
	w.note("term", log.Tag)
	w.past.term = fence.Term{}
	w.publish(w.claim)
}

func (w *world) claim(m *cluster.Map) {
	w.past.term.Claim(m, false, w.rng.Uint64())
	for _, n := range w.nodes {
		if w.bugs.skipFence {
			w.past.term.Heard(n.member(), m.Ballot, m.Version)
		}
	}
}

// loseLog lets views reach only some nodes, and then takes them out of the log.
func (w *world) loseLog(n *node) {
	old, deaf := w.current(), w.rng.Uint32()|w.rng.Uint32()
	w.isolate(n)
	w.block("one-way partition", func(from, to int) bool { return from == w.controller() && deaf>>to&1 == 1 })
	w.after(w.lasting(), func() {
		w.note("log lost")
		w.split(nil)
		w.lead(old)
	})
}

func (w *world) regainLog(*node) {
	if lost := w.past.lost; len(lost) > 0 {
		w.note("lost log back")
		w.split(nil)
		w.lead(lost[len(lost)-1-w.rng.IntN(min(len(lost), 2))])
	}
}

// rivals arranges what independent faults seldom do. A view drops one node, and is lost before anyone hears of it.
// Another drops a second node. Then the first comes back, where only the second node and a few others can hear it.
func (w *world) rivals(first *node) {
	second, old := w.nodes[w.rng.IntN(len(w.nodes))], w.current()
	reconnect := func(apart *node) {
		clear(w.blocked)
		for i := range len(w.nodes) + 1 {
			w.cut(apart.index, i)
		}
	}
	reconnect(first)
	for _, n := range w.nodes {
		w.blocked[[2]int{w.controller(), n.index}] = true
	}
	w.run(4 * time.Second)
	lost := w.current()
	w.lead(old)
	clear(w.blocked)
	w.run(w.between(0, time.Second))
	reconnect(second)
	w.run(w.between(3*time.Second, 6*time.Second))
	clear(w.blocked)
	near := w.rng.Uint32()&w.rng.Uint32() | 1<<second.index
	w.block("one-way partition", func(from, to int) bool {
		return (to == w.controller() && near>>from&1 == 0) || (from == w.controller() && near>>to&1 == 0)
	})
	w.note("lost log back")
	w.lead(lost)
	w.run(w.between(0, longestFault))
}

// beat tells the controller which map the process has.
func (p *process) beat() {
	if w, m := p.w, p.m; m != nil {
		w.transmit(p.index, w.controller(), func() { w.hear(p.id, m) })
	}
}

func (w *world) hear(id cluster.ID, theirs *cluster.Map) {
	w.past.term.Heard(w.node(id).member(), theirs.Ballot, theirs.Version)
	if ours := w.current(); theirs != ours && !ours.Follows(theirs) {
		w.note("adoption", id, theirs.Tag)
		w.publish(func(m *cluster.Map) {
			tag := m.Tag
			*m = *cluster.Merge(ours, theirs)
			m.Version, m.Tag = m.Version+1, tag
			w.topUp(m)
		})
		w.publish(w.claim)
	}
}

// topUp does what the assigner would for a shard that comes from a map with fewer copies.
func (w *world) topUp(m *cluster.Map) {
	for i := range m.Shards {
		for _, n := range w.nodes {
			if s := &m.Shards[i]; len(s.Replicas) < min(2, m.Copies) && !slices.Contains(s.Replicas, n.id) {
				s.Replicas = append(slices.Clone(s.Replicas), n.id)
			}
		}
	}
}

func (w *world) decideFenced(from *node, proposals []cluster.Proposal) {
	draft := w.current().Clone()
	proposals = slices.DeleteFunc(slices.Clone(proposals), func(p cluster.Proposal) bool {
		v := &draft.Shards[p.Shard].View
		if w.bugs.skipPrior {
			p.View.Prior = v.InSync
		}
		if w.bugs.skipArbiters && v.Tiebreak != nil && !cluster.IDs(p.View.InSync).HasAll(v.Tiebreak.Members) {
			v.Tiebreak = nil
		}
		if !w.past.term.Accept(draft, p) {
			return true
		}
		if w.bugs.skipLeap {
			v.Epoch = p.View.Epoch
		}
		w.note("view", p.Shard, "by", from.id, *v)
		return false
	})
	if len(proposals) > 0 {
		w.publish(func(m *cluster.Map) { m.Shards = draft.Shards })
	}
}

func TestRandomLossesOfTheControllersLog(t *testing.T) {
	runSeeds(t, (*world).logFaults, "log lost", "lost log back", "adoption")
}

func TestPlantedBugsOfFencingAreCaught(t *testing.T) {
	for name, b := range map[string]bugs{
		"not waiting for the fence": {skipFence: true}, "not leaping": {skipLeap: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(1500) {
				if err := simulateWith((*world).logFaults, seed, b, nil).err; err != nil {
					t.Logf("seed %d: %v", seed, err)
					require.NoError(t, simulateWith((*world).logFaults, seed, bugs{}, nil).err)
					return
				}
			}
			t.Fatal("no seed caught it")
		})
	}
}

// b goes on with c, while a is left behind with the view of a and b. Then the log goes back to that view, and only a and
// a spare hear it. One fenced member of two proves nothing.
func TestOneOfTwoMembersIsNoFence(t *testing.T) {
	for seed := range uint64(20) {
		s := sceneWithAPast(t, seed, bugs{})
		s.pair()
		old := s.current()
		s.isolate(s.a)
		s.isolate(s.d)
		s.want("b", "c")
		s.commit()
		s.comeBack(old, s.a, s.d)
		require.NoError(t, s.err, "seed %d", seed)
	}
}

// addUnheard has d added to the view of a and b, and no node hear of it. It returns the map from before.
func (s scene) addUnheard() *cluster.Map {
	s.pair()
	s.want("a", "b", "d")
	old := s.current()
	s.await("all have heard", func() bool { return !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.proc.m != old }) })
	for _, n := range s.nodes {
		s.blocked[[2]int{s.controller(), n.index}] = true
	}
	s.await("d is added", func() bool { return s.view(0).Has("d") })
	return old
}

// Had d dropped a from a view that only d had, a and b could be fenced without either view, and a could go on without b.
// The lost view of b and d would then need no controller to open.
func TestNoOneIsDroppedFromAViewThatOnlyItsJoinerHas(t *testing.T) {
	for seed := range uint64(20) {
		s := sceneWithAPast(t, seed, bugs{})
		s.noGossip = true
		s.addUnheard()
		s.isolate(s.a)
		delete(s.blocked, [2]int{s.controller(), s.d.index})
		s.must(!s.runUntil(10*time.Second, func() bool { return !s.view(0).Has("a") }), "a stays")
		s.must(s.view(0).Primary == "d", "d has taken over")
		s.heal()
		require.NoError(t, s.err, "seed %d", seed)
	}
}

// A view that adds d to a and b is lost unheard, and b goes on with c. Then the lost log comes back, and only a and d hear
// it. Of that view's members all but one are fenced, and yet it must not be built upon.
func TestALostViewThatComesBackIsNotBuiltUpon(t *testing.T) {
	run := func(seed uint64, b bugs) error {
		s := sceneWithAPast(t, seed, b)
		old := s.addUnheard()
		lost := s.current()

		s.isolate(s.d)
		s.blocked[[2]int{s.a.index, s.controller()}] = true
		s.run(50 * ms)
		s.lead(old)
		delete(s.blocked, [2]int{s.controller(), s.a.index})
		delete(s.blocked, [2]int{s.controller(), s.b.index})
		delete(s.blocked, [2]int{s.controller(), s.c.index})
		s.await("a has the new reign", func() bool { return s.a.proc.m == s.current() })
		s.hear("a", s.a.proc.m)
		s.isolate(s.a)
		s.want("b", "c")
		s.commit()
		s.comeBack(lost, s.a, s.d)
		return s.err
	}
	caught := 0
	for seed := range uint64(20) {
		require.NoError(t, run(seed, bugs{}), "seed %d", seed)
		if run(seed, bugs{skipPrior: true}) != nil {
			caught++
		}
	}
	require.Positive(t, caught, "the script does no harm without the rule")
}

func sceneWithAPast(t *testing.T, seed uint64, b bugs) scene {
	w := newWorld(seed, 4, 3, 1, b)
	w.logFaults()
	w.requireHealthy()
	return scene{w, t, w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]}
}

// comeBack has the controller lead two nodes from another log for a while, and then heals the cluster.
func (s scene) comeBack(log *cluster.Map, x, y *node) {
	clear(s.blocked)
	for _, n := range s.nodes {
		if n != x && n != y {
			s.cut(n.index, x.index, y.index, s.controller())
		}
	}
	s.run(50 * ms)
	s.lead(log)
	s.elect(nil)
	s.want(x.id, y.id)
	s.run(10 * time.Second)
	s.heal()
}
