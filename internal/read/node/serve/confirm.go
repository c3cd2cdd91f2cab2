package serve

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// Peers confirms that a replica was still in sync after a request had come. Its lease cannot show that, since the node's
// clock may have stood still. The round trip runs beside the read.
type Peers interface {
	Now() time.Duration
	// Ask does not wait.
	Ask(since time.Duration, ids ...cluster.ShardID)
	// Await follows Ask, and returns once each shard is confirmed or has lost its lease.
	Await(ctx context.Context, since time.Duration, ids ...cluster.ShardID)
	// Confirmed must be called before Shards.EndRead.
	Confirmed(since time.Duration, id cluster.ShardID) bool
}

// noPeers is the Peers of shards that have no other copy.
type noPeers struct{}

func (noPeers) Now() time.Duration                                       { return 0 }
func (noPeers) Ask(time.Duration, ...cluster.ShardID)                    {}
func (noPeers) Await(context.Context, time.Duration, ...cluster.ShardID) {}
func (noPeers) Confirmed(time.Duration, cluster.ShardID) bool            { return true }

// awaitPeers gives up the query's core if it must wait.
func (q *query) awaitPeers(ids []cluster.ShardID) {
	if slices.ContainsFunc(ids, func(id cluster.ShardID) bool { return !q.cfg.Peers.Confirmed(q.arrived, id) }) {
		q.worker.End()
		q.cfg.Peers.Await(q.ctx, q.arrived, ids...)
	}
}

// endRead reports whether what was read from a shard may answer a request.
func (s *Service) endRead(arrived time.Duration, id cluster.ShardID, ticket uint64) bool {
	return s.cfg.Peers.Confirmed(arrived, id) && s.cfg.Shards.EndRead(id, ticket)
}
