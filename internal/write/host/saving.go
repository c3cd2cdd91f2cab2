package host

import (
	"context"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/replica"
)

// This file has what the bucket's uploader needs from the host: which shards to save, a position that covers every acknowledged
// write, and a checkpoint that reaches it.

// Leading is the shards that a node leads under one map.
type Leading struct {
	Map    *cluster.Map // nil if there is none yet
	Shards []cluster.ShardID
}

// Leading returns the map by which writes are acknowledged from now on, and the shards that this node leads.
func (h *Host) Leading() (l Leading) {
	h.step(func(n *replica.Node) {
		l.Map = h.m
		for _, s := range h.slots.all() {
			if n.Leads(s.id) {
				l.Shards = append(l.Shards, s.id)
			}
		}
	})
	return l
}

// Acknowledged returns a position for each of some shards that peers confirm this node to hold. Any committed position
// that is not before it has every write that was acknowledged before the call.
func (h *Host) Acknowledged(ctx context.Context, ids []cluster.ShardID) map[cluster.ShardID]cluster.Position {
	since := h.now()
	positions := map[cluster.ShardID]cluster.Position{}
	tickets := map[cluster.ShardID]uint64{}
	for _, id := range ids {
		if sh, ticket, ok := h.BeginRead(id); ok {
			positions[id] = sh.Position()
			tickets[id] = ticket
		}
	}
	h.Ask(since, ids...)
	h.Await(ctx, since, ids...)
	for id, ticket := range tickets {
		if !h.Confirmed(since, id) || !h.EndRead(id, ticket) {
			delete(positions, id)
		}
	}
	return positions
}

// CheckpointThrough publishes a checkpoint of a shard, unless the last one has reached a position.
func (h *Host) CheckpointThrough(id cluster.ShardID, pos cluster.Position) error {
	if !h.step(func(*replica.Node) { h.running.Add(1) }) {
		return store.ErrClosed
	}
	defer h.running.Done()
	s := h.slots.get(id)
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	if sh := s.held.Load(); sh != nil && sh.Durable().Compare(pos) >= 0 {
		return nil
	}
	return h.checkpointLocked(s)
}

// CheckpointEvery returns the period of checkpoints.
func (h *Host) CheckpointEvery() time.Duration { return h.cfg.CheckpointEvery }
