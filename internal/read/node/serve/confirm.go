package serve

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/store"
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
	// Epoch returns those of a replica.Permit: the replica's epoch, and how many replicas of it confirm each other. Both are
	// 0 while only peers can confirm a read. It must be called between Shards.BeginRead and the read.
	Epoch(id cluster.ShardID) (epoch uint32, quorum int)
	// Permits returns those of all shards at once.
	Permits() *cluster.Permits
	// AwaitCommit reports whether the shard's log commits through an index while a ticket from Shards.BeginRead lasts.
	AwaitCommit(ctx context.Context, id cluster.ShardID, ticket, index uint64) bool
}

// noPeers is the Peers of shards that have no other copy.
type noPeers struct{}

func (noPeers) Now() time.Duration                                       { return 0 }
func (noPeers) Ask(time.Duration, ...cluster.ShardID)                    {}
func (noPeers) Await(context.Context, time.Duration, ...cluster.ShardID) {}
func (noPeers) Confirmed(time.Duration, cluster.ShardID) bool            { return true }
func (noPeers) Epoch(cluster.ShardID) (uint32, int)                      { return 0, 0 }
func (noPeers) Permits() *cluster.Permits                                { return cluster.NewPermits(0, nil) }

func (noPeers) AwaitCommit(context.Context, cluster.ShardID, uint64, uint64) bool { return true }

// needsPeers reports whether the gateway cannot tell from a shard's permit or position that the read is current. The news tells of
// a shard's epochs only once that is listed.
func (q *query) needsPeers(id cluster.ShardID, sh *store.Shard) bool {
	if q.witnessed {
		return q.permits.Of(id).Epoch == 0
	}
	if !q.byNews {
		return true
	}
	epoch, _ := q.cfg.Peers.Epoch(id)
	return epoch == 0 || sh.Listing() != batch.Listed
}

// awaitPeers gives up the query's core if it must wait.
func (q *query) awaitPeers(ids []cluster.ShardID) {
	if slices.ContainsFunc(ids, func(id cluster.ShardID) bool { return !q.cfg.Peers.Confirmed(q.arrived, id) }) {
		q.worker.End()
		began := time.Now()
		q.cfg.Peers.Await(q.ctx, q.arrived, ids...)
		q.confirming += time.Since(began)
	}
}

// tellPermits answers shardapi.PermitsMethod, on the connection's reader.
func (s *Service) tellPermits(b []byte, answer func([]byte, error)) {
	var req shardapi.Request
	if err := req.Decode(b); err != nil {
		answer(nil, fault.Refused("%w", err))
		return
	}
	var resp shardapi.Response
	resp.SetPermits(s.cfg.Peers.Permits(), req.PermitsStamp)
	answer(resp.Append(make([]byte, 0, 32)), nil)
}

// endRead reports whether what was read from a shard may answer a request.
func (s *Service) endRead(arrived time.Duration, id cluster.ShardID, ticket uint64) bool {
	return s.cfg.Peers.Confirmed(arrived, id) && s.cfg.Shards.EndRead(id, ticket)
}
