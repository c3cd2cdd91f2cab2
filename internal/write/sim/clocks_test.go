package sim

// Here clocks lose time, so leases outlive their grants.

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

// read is one that has been made, and is answered if peers confirm it.
type read struct {
	shard       cluster.ShardID
	ticket      uint64
	since       time.Duration
	found, owed *state
	answer      func() // may be nil
}

func (p *process) beginRead(id cluster.ShardID) {
	if !p.answers(id) {
		return
	}
	r := read{id, p.permits[id].Ticket, p.Now(), p.stores[id], p.w.ledgers[id].acked, nil}
	p.reads = append(p.reads, r)
	if !r.found.holds(r.owed) {
		p.w.count["stale read under a lease"]++
	}
	p.after(1000, func() { p.core.Ask(id, r.since, false) })
	p.after(20*ms, func() { p.core.Ask(id, r.since, true) })
}

func (p *process) endReads() {
	p.reads = slices.DeleteFunc(p.reads, func(r read) bool {
		switch permit := p.permits[r.shard]; {
		case !p.answers(r.shard) || permit.Ticket != r.ticket:
		case !permit.Confirmed(r.since) && !p.w.bugs.skipConfirming:
			return false
		case r.found.holds(r.owed):
			p.w.count["confirmed read"]++
			if r.answer != nil {
				r.answer()
			}
		default:
			p.w.failf("shard %d: stale read: %s answered from %v, though %v was acknowledged", r.shard, p.id, r.found.position(), r.owed.pos)
		}
		return true
	})
}

// freeze pauses a node, and hides that from its clock. It reads as soon as it runs again.
func (w *world) freeze(n *node, d time.Duration) {
	p := n.proc
	if p == nil || w.now < max(n.pausedUntil, p.stillUntil) {
		return
	}
	w.note("hidden pause", n.id, d)
	n.pausedUntil, p.stillUntil, p.lost = w.now+d, w.now+d, p.lost+d
	p.after(d, func() {
		for _, id := range w.shards() {
			p.beginRead(id)
		}
	})
}

func (w *world) hiddenPause(n *node) {
	w.freeze(n, w.lasting())
	if w.chance(0.5) {
		w.isolate(n)
	}
}

// slowClock has a node stand still for nine tenths of the time.
func (w *world) slowClock(n *node) {
	w.isolate(n)
	for at, end := time.Duration(0), w.lasting(); at < end; at += 100 * ms {
		w.after(at, func() { w.freeze(n, 90*ms) })
	}
}

// frozenSide cuts some nodes off together, and stops their clocks for half of that time.
func (w *world) frozenSide(*node) {
	side, d := w.rng.Uint32()&w.rng.Uint32(), w.lasting()
	w.block("partition", func(from, to int) bool { return side>>from&1 != side>>to&1 })
	for _, n := range w.nodes {
		if side>>n.index&1 == 1 {
			w.freeze(n, d/2)
		}
	}
}

func (w *world) readAtRandom() {
	if p := w.nodes[w.rng.IntN(len(w.nodes))].proc; p != nil {
		p.after(0, func() { p.beginRead(cluster.ShardID(w.rng.IntN(len(w.ledgers)))) })
	}
	w.after(w.between(0, 300*ms), w.readAtRandom)
}

// withBadClocks adds clocks that lose time to some kinds of fault.
func withBadClocks(kinds func(*world) []func(*node)) func(*world) []func(*node) {
	return func(w *world) []func(*node) {
		w.badClocks = true
		w.readAtRandom()
		return append(kinds(w), w.hiddenPause, w.hiddenPause, w.slowClock, w.slowClock, w.frozenSide, w.frozenSide)
	}
}

func TestRandomFaultsWithClocksThatLoseTime(t *testing.T) {
	runSeeds(t, withBadClocks((*world).faults), "confirmed read", "stale read under a lease")
}

func TestRandomFaultsWithClocksThatLoseTimeInWideViews(t *testing.T) {
	runWorlds(t, func(seed uint64, tell func(string, ...any)) *world {
		return simulateWide(withBadClocks((*world).faults), seed, bugs{}, tell)
	}, "stale read under a lease")
}

func TestALeaseLapsesOnAClockThatLosesTime(t *testing.T) {
	run := func(b bugs) *world {
		w := newWorld(1, 4, 3, 1, b)
		s := scene{w, t, w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]}
		s.badClocks = true
		s.requireHealthy()
		s.run(3 * time.Second)
		s.isolate(s.c)
		s.freeze(s.c, 10*time.Second)
		s.commit()
		s.run(20 * time.Second)
		require.Positive(t, w.count["stale read under a lease"])
		return w
	}
	require.NoError(t, run(bugs{}).err)
	require.ErrorContains(t, run(bugs{skipConfirming: true}).err, "stale read")
}

func TestReadsAtOnceShareTheirFrames(t *testing.T) {
	s := healthyScene(t, 4)
	s.run(3 * time.Second)
	frames, p := s.count["frame"], s.c.proc
	for i := range time.Duration(100) {
		p.after(i*1000, func() { p.beginRead(0) })
	}
	s.must(s.runUntil(20*ms, func() bool { return s.count["confirmed read"] == 100 }), "they need no heartbeat")
	require.LessOrEqual(t, s.count["frame"]-frames, 4+6, "two round trips, and perhaps heartbeats")
}

func healthyScene(t *testing.T, nodes int) scene {
	w := newWorld(1, nodes, 3, 1, bugs{})
	w.requireHealthy()
	return scene{w, t, w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]}
}
