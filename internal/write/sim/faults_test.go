package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// simulate runs one seed: load and faults, then healing, then the loss of one node.
func simulate(seed uint64, b bugs, story func(string, ...any)) *world {
	return simulateWith((*world).faults, seed, b, story)
}

func simulateWith(kinds func(*world) []func(*node), seed uint64, b bugs, story func(string, ...any)) *world {
	shape := rand.New(rand.NewPCG(seed, 1))
	nodes := []int{1, 2, 3, 3, 3, 3, 4, 4, 5, 5, 6}[shape.IntN(11)]
	copies := min(3, nodes)
	if shape.IntN(10) == 0 {
		copies = 1 + shape.IntN(copies) // a cluster that grows
	}
	return newWorld(seed, nodes, copies, 1+shape.IntN(3), b).endure(kinds, story)
}

func (w *world) endure(kinds func(*world) []func(*node), story func(string, ...any)) *world {
	w.story = story

	// Each run leaves some kinds of fault out, so that the others come thick enough to meet.
	faults := slices.DeleteFunc(kinds(w), func(func(*node)) bool { return w.chance(0.4) })
	gap := []time.Duration{300 * ms, time.Second, 3 * time.Second, 6 * time.Second}[w.rng.IntN(4)]
	busy := true
	w.load(&busy)
	for end := 40 * time.Second; w.now < end && w.err == nil && len(faults) > 0; {
		// Half the faults come just after a change of view, when the protocol is most exposed.
		version, wait := w.current().Version, w.between(0, 2*gap)
		if eager := w.chance(0.5); w.runUntil(wait, func() bool { return eager && w.current().Version > version }) {
			w.run(w.between(0, 60*ms))
		}
		w.checkWound()
		faults[w.rng.IntN(len(faults))](w.nodes[w.rng.IntN(len(w.nodes))])
	}
	w.run(2 * longestFault)
	w.heal()
	busy = false
	w.run(12 * time.Second) // for late frames, and for nodes with slow disks to count as fit again
	w.requireHealthy()
	if w.current().Copies == 3 && w.err == nil {
		w.loseOne()
		w.heal()
	}
	return w
}

// load writes while *on, now and then to a node that may wrongly think that it leads.
func (w *world) load(on *bool) {
	shard := cluster.ShardID(w.rng.IntN(len(w.ledgers)))
	if w.chance(0.3) {
		w.submit(w.nodes[w.rng.IntN(len(w.nodes))], shard)
	} else {
		w.offer(shard)
	}
	pause := []time.Duration{5 * ms, 100 * ms, 400 * ms}[w.rng.IntN(3)]
	if *on {
		w.after(w.between(0, pause), func() { w.load(on) })
	}
}

const longestFault = 10 * time.Second

func (w *world) lasting() time.Duration {
	return w.between(0, []time.Duration{100 * ms, 2 * time.Second, longestFault, longestFault}[w.rng.IntN(4)])
}

func (w *world) faults() []func(*node) {
	return []func(*node){
		w.crash, w.crash, w.powerCut, w.pause, w.isolate, w.oneWay, w.split, w.stopController, w.disturbNetwork,
		w.slowDisk, w.backUp, w.swapDisk, w.swapDisk, w.damage, w.move, w.move, w.leave, w.haunt, w.haunt,
	}
}

func (w *world) crash(n *node) {
	n.kill(w.chance(0.5))
	w.after(w.lasting(), n.start)
}

func (w *world) powerCut(*node) {
	w.note("power cut")
	for _, n := range w.nodes {
		n.kill(true)
		w.after(w.lasting(), n.start)
	}
}

func (w *world) pause(n *node) {
	w.note("pause", n.id)
	n.pausedUntil = w.now + w.lasting()
}

// block stops the traffic on each route for which a rule holds, for a while.
func (w *world) block(kind string, rule func(from, to int) bool) {
	var routes [][2]int
	for from := range len(w.nodes) + 1 {
		for to := range len(w.nodes) + 1 {
			route := [2]int{from, to}
			if from != to && rule(from, to) {
				routes, w.blocked[route] = append(routes, route), true
			}
		}
	}
	w.note(kind, routes)
	w.after(w.lasting(), func() {
		w.note("unblock", routes)
		for _, route := range routes {
			delete(w.blocked, route)
		}
	})
}

func (w *world) isolate(n *node) {
	w.block("isolation", func(from, to int) bool { return from == n.index || to == n.index })
}

func (w *world) oneWay(*node) {
	w.block("one-way partition", func(int, int) bool { return w.chance(0.2) })
}

func (w *world) split(*node) {
	sides := w.rng.Uint32()
	w.block("partition", func(from, to int) bool { return sides>>from&1 != sides>>to&1 })
}

func (w *world) stopController(*node) {
	w.note("controller down")
	w.down = true
	w.after(w.lasting(), func() { w.down = false })
}

func (w *world) disturbNetwork(*node) {
	w.note("loss and reordering")
	w.mess = 0.2 * w.rng.Float64()
	w.after(w.lasting(), func() { w.mess = 0 })
}

func (w *world) slowDisk(n *node) {
	w.note("slow disk", n.id)
	n.slowUntil = w.now + w.lasting()
}

func (w *world) backUp(n *node) {
	old := n.disk.snapshot()
	n.old = &old
}

// mayBreak reports whether the wounded node may lose more.
func (w *world) mayBreak() bool { return w.count["heal"] == 0 && !w.unmounted }

// wound reports whether a node may lose data now.
func (w *world) wound(n *node) bool {
	if w.current().Copies < 2 || (w.wounded != nil && w.wounded != n) || w.unmounted {
		return false
	}
	w.wounded, w.woundedAt = n, w.now
	return true
}

// checkWound frees the others to lose data once the wounded node is whole, or in no view.
func (w *world) checkWound() {
	n := w.wounded
	if n != nil && !slices.ContainsFunc(w.shards(), func(id cluster.ShardID) bool {
		p := n.proc
		return w.view(id).Has(n.id) && (!n.answers(id) || p.damaged[id] || p.m != w.current())
	}) {
		w.wounded = nil
	}
}

// swapDisk restarts a node with an old or an empty disk.
func (w *world) swapDisk(n *node) {
	if !w.wound(n) {
		return
	}
	w.crash(n)
	if n.old != nil && w.chance(0.7) {
		w.note("old disk", n.id)
		n.disk = n.old.snapshot()
	} else {
		w.note("empty disk", n.id)
		n.disk = newDisk(len(w.ledgers))
	}
}

// haunt leaves a node behind, and then has it meet only a restarted node whose map, and perhaps disk, is as old as its own.
func (w *world) haunt(ghost *node) {
	other := w.nodes[w.rng.IntN(len(w.nodes))]
	old, version := other.disk.snapshot(), w.current().Version
	w.note("left behind", ghost.id)
	for i := range len(w.nodes) + 1 {
		w.cut(ghost.index, i)
	}
	w.after(w.between(3*time.Second, longestFault), func() {
		w.note("meeting", ghost.id, other.id)
		other.kill(true)
		w.checkWound()
		if w.chance(0.5) && w.wound(other) {
			w.note("old disk", other.id)
			other.disk = old
		}
		other.disk.mapVersion = min(other.disk.mapVersion, version)
		other.start()
		for i := range len(w.nodes) + 1 {
			delete(w.blocked, [2]int{ghost.index, i})
			delete(w.blocked, [2]int{i, ghost.index})
		}
		apart := func(i int) bool { return i == ghost.index || i == other.index }
		w.block("partition", func(from, to int) bool { return apart(from) != apart(to) })
	})
}

func (w *world) damage(n *node) {
	if id, p := cluster.ShardID(w.rng.IntN(len(w.ledgers))), n.proc; p != nil && w.wound(n) {
		w.note("damage", n.id, id)
		p.damaged[id] = true
		p.after(0, func() { p.core.Damaged(id) })
	}
}

// move changes where a shard is wanted, more abruptly than the controller would.
func (w *world) move(*node) {
	shard, order := w.rng.IntN(len(w.ledgers)), w.rng.Perm(len(w.nodes))
	w.publish(func(m *cluster.Map) {
		var replicas []cluster.ID
		for _, i := range order[:min(3, len(order), len(m.Shards[shard].Replicas)+w.rng.IntN(2))] {
			replicas = append(replicas, w.nodes[i].id)
		}
		m.Shards[shard].Replicas, m.Shards[shard].Readers = replicas, nil
		w.note("move", shard, replicas)
	})
}

// leave stops a node cleanly, or tries to.
func (w *world) leave(n *node) {
	p := n.proc
	if p == nil {
		return
	}
	w.note("leave", n.id)
	p.after(0, p.core.Leave)
	w.after(w.between(0, time.Second), func() {
		if n.proc == p {
			n.kill(false)
			w.after(w.between(0, 5*time.Second), n.start)
		}
	})
}
