package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

// client is one write.
type client struct {
	shard  cluster.ShardID
	value  uint64
	copies int // that the map promised when it was sent
	result *state
	epoch  uint32       // of its commit
	status batch.Status // 0 until it is resolved
	done   func()       // if set, runs once the write is acknowledged
}

// submit offers a new value to a node, whether or not it leads the shard.
func (w *world) submit(n *node, shard cluster.ShardID) *client {
	w.serial++
	c := &client{shard: shard, value: w.serial}
	if p := n.proc; p != nil {
		data := binary.LittleEndian.AppendUint64(make([]byte, 0, valueSize), c.value)[:valueSize]
		p.after(0, func() {
			if p.m != nil {
				c.copies = min(2, p.m.Copies)
			}
			p.core.Submit(shard, data, c)
		})
	}
	return c
}

// offer submits to the primary of the newest map.
func (w *world) offer(shard cluster.ShardID) *client {
	if id := w.view(shard).Primary; id != "" {
		return w.submit(w.node(id), shard)
	}
	return &client{}
}

// write offers values to a shard until one is acknowledged, and reports whether that happened within d.
func (w *world) write(shard cluster.ShardID, d time.Duration) bool {
	var tries []*client
	acked := func() bool {
		return slices.ContainsFunc(tries, func(c *client) bool { return c.status == batch.Committed })
	}
	for end := w.now + d; w.now < end && w.err == nil; {
		tries = append(tries, w.offer(shard))
		if w.runUntil(min(100*ms, end-w.now), acked) {
			return true
		}
	}
	return false
}

func (w *world) resolve(c *client, status batch.Status, epoch uint32) {
	if c.status != 0 {
		w.failf("a write was resolved twice")
	}
	c.status = status
	if status != batch.Committed {
		return
	}
	w.count["acknowledged"]++
	l := &w.ledgers[c.shard]
	c.epoch = epoch
	l.ackedEpoch = max(l.ackedEpoch, epoch)
	switch {
	case c.result == nil || c.result.value != c.value:
		w.failf("shard %d: a write was acknowledged that was not applied", c.shard)
		return
	case c.result.holds(l.acked):
		l.acked = c.result
	case !l.acked.holds(c.result):
		w.failf("shard %d: acknowledged writes were lost: %v does not follow %v", c.shard, c.result.pos, l.acked.pos)
	}
	copies := 0
	for _, n := range w.nodes {
		if n == w.wounded || n.disk.has(c.shard, c.result) {
			copies++
		}
		if n.proc != nil {
			n.proc.checkRead(c.shard)
		}
	}
	if copies < c.copies {
		w.failf("shard %d: %v was acknowledged while durable on %d disks", c.shard, c.result.pos, copies)
	}
	if w.onCommit != nil {
		w.onCommit(c)
	}
	if c.done != nil {
		c.done()
	}
}

// answers reports whether a read of the shard would be answered at this instant.
func (n *node) answers(id cluster.ShardID) bool {
	p := n.proc
	return p != nil && p.permits[id] != nil && p.open[id] && (n.w.bugs.skipLeaseCheck || p.permits[id].Valid(p.Now()))
}

// checkRead stands for every read that could be in progress, even in a paused process.
func (p *process) checkRead(id cluster.ShardID) {
	p.checkEpoch(id)
	if p.answers(id) && p.w.ledgers[id].undone(p.stores[id], p.m.Shards[id].View.Epoch) {
		p.w.failf("shard %d: %s would answer without the lost deletions", id, p.id)
	}
	read := p.stores[id]
	if p.w.bugs.skipCatchUp {
		read = p.applied(id)
	}
	if acked := p.w.ledgers[id].acked; !p.w.badClocks && p.answers(id) && !read.holds(acked) {
		p.w.failf("shard %d: stale read: %s would answer from %v, though %v is acknowledged", id, p.id, read.position(), acked.pos)
	}
}

func (w *world) shards() (ids []cluster.ShardID) {
	for i := range w.ledgers {
		ids = append(ids, cluster.ShardID(i))
	}
	return ids
}

// healthy reports whether the views are as the map wants them, and every replica has them and answers.
func (w *world) healthy() bool {
	m := w.current()
	for id, s := range m.Shards {
		if s.View.Primary != cluster.Preference(s.Replicas, m.Large())[0] || len(s.View.InSync) != len(s.Holders()) || len(s.View.Dropped) > 0 || s.View.Fresh || s.View.Redoing() {
			return false
		}
		for _, r := range s.Holders() {
			if n := w.node(r); !s.View.Has(r) || !n.answers(cluster.ShardID(id)) || n.proc.m != m {
				return false
			}
		}
	}
	return true
}

// heal ends all faults, and requires the cluster to become healthy and take writes.
func (w *world) heal() {
	w.note("heal")
	clear(w.blocked)
	w.down, w.mess = false, 0
	for _, n := range w.nodes {
		n.pausedUntil, n.slowUntil = 0, 0
		n.start()
	}
	w.requireHealthy()
}

func (w *world) requireHealthy() {
	if !w.runUntil(time.Minute, w.healthy) {
		w.failf("the cluster did not heal: %+v", w.current().Shards)
	}
	for _, id := range w.shards() {
		if !w.write(id, 30*time.Second) {
			w.failf("shard %d takes no writes: %+v", id, w.view(id))
		}
	}
}

// loseOne kills or pauses a node of a healthy cluster. Writes must resume within 5 s, and the others must never stop
// answering.
func (w *world) loseOne() {
	victim, start, m := w.nodes[w.rng.IntN(len(w.nodes))], w.now, w.current()
	if w.chance(0.5) {
		victim.kill(true)
	} else {
		w.note("pause", victim.id)
		victim.pausedUntil = w.now + 6*time.Second
	}
	var watch func()
	watch = func() {
		for id, s := range m.Shards {
			for _, r := range s.Holders() {
				if r != victim.id && !w.node(r).answers(cluster.ShardID(id)) {
					w.failf("shard %d: %s stopped answering when %s was lost", id, r, victim.id)
				}
			}
		}
		if w.now < start+5*time.Second {
			w.after(20*ms, watch)
		}
	}
	watch()
	for _, id := range w.shards() {
		if !w.write(id, start+5*time.Second-w.now) {
			w.failf("shard %d took no write within 5 s of the loss of %s", id, victim.id)
		}
	}
	w.count["slowest failover, ms"] = int((w.now - start) / ms)
	w.run(start + 5100*ms - w.now)
}
