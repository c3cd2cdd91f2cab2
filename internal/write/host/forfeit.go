package host

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/replica"
)

// A node whose disk is full is dropped from its shards' views. It then gets no log entries, so neither retention nor a deletion
// reaches it, and its disk would stay full for ever. To get out of that it forfeits files: it deletes them outside the log, from
// shards that go on without it. Its copy is then incomplete, and is replaced from a peer once there is room.

// outOfSpace reports whether a write has just failed for want of room.
func (h *Host) outOfSpace() bool {
	f := h.diskFailure.Load()
	return f != nil && h.now() < f.until && errors.Is(f.err, syscall.ENOSPC)
}

// forfeitExpired deletes expired files of the shards that a full node is out of. It goes by the retention floor in the map.
func (h *Host) forfeitExpired() {
	m := h.cfg.Control.Map()
	if full := h.outOfSpace() || !h.capacity.suffices(h.cfg.ID); !full || m == nil || m.Floor == h.forfeited {
		return
	}
	var census replica.ShardCounts
	h.step(func(n *replica.Node) { census = n.Census() })
	if census.CatchingUp == 0 || census.Forked > 0 {
		return
	}
	h.forfeited = m.Floor
	for _, s := range h.slots.all() {
		if int(s.id) >= len(m.Shards) {
			continue
		}
		if v := &m.Shards[s.id].View; v.Has(h.cfg.ID) || len(v.InSync) < 2 {
			continue
		}
		some, err := h.cfg.Store.Forfeit(s.id, m.Floor)
		if err != nil {
			h.cfg.Logger.Warn("cannot delete a shard's expired files", "shard", s.id, "err", err)
		}
		if some {
			h.step(func(n *replica.Node) { n.Damaged(s.id) })
			_, _ = h.open(s) // It fails, and lets go of the files.
		}
	}
}

// forfeitDeleted frees the disk of a node that has been left out for being full, if the shard has deleted samples since our checkpoint.
// That node can neither log the deletion, nor put its peers' smaller files beside its own.
func (h *Host) forfeitDeleted(s *slot, w whole) {
	if !s.importing.TryLock() {
		return
	}
	defer s.importing.Unlock()
	forgotten := false
	if w.Deleted > max(s.durable.Load(), s.forfeitedFor) {
		h.step(func(n *replica.Node) { forgotten = n.Forfeit(s.id, w.Epoch) })
	}
	if forgotten {
		s.forfeitedFor = w.Deleted
		h.forfeitShard(s, syscall.ENOSPC)
	}
}

// forfeitAfter is how long a replica that is out of its view tries to rewrite the files of a deletion.
const forfeitAfter = 5 * time.Second

// dispensable reports whether a shard goes on without this node, on two or more that are up.
func (h *Host) dispensable(id cluster.ShardID) bool {
	m := h.cfg.Control.Map()
	if m == nil || int(id) >= len(m.Shards) {
		return false
	}
	v := &m.Shards[id].View
	return !v.Has(h.cfg.ID) && len(v.InSync) >= 2 && !slices.ContainsFunc(v.InSync, func(n cluster.ID) bool { return !m.Live(n) })
}

// forfeitShard deletes a copy that has no room to take in a deletion. Its peers' files are smaller by now, and fit in its place.
func (h *Host) forfeitShard(s *slot, cause error) {
	if h.ctx.Err() != nil { // the wait for the disk has only been cut short
		return
	}
	h.cfg.Logger.Warn("deleting a shard's files, to copy it from a peer", "shard", s.id, "err", cause)
	h.drop([]replica.Task{{Shard: s.id, Drop: true}})
	if err := h.cfg.Store.PruneImports(func(id cluster.ShardID) bool { return id != s.id }); err != nil { // It has links to the files.
		h.cfg.Logger.Warn("cannot remove what a copy has left", "err", err)
	}
	h.unmapFiles(0)
}
