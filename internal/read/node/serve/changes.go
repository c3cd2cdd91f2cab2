package serve

import (
	"context"
	"maps"
	"math"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/store"
)

// watchedShard is a shard that a request for changes has begun to read.
type watchedShard struct {
	*store.Shard
	ticket   uint64
	position cluster.Position
	ok       bool
}

// changes answers shardapi.ChangesMethod. It reads no sample, so it is too little work to take a turn.
func (s *Service) changes(ctx context.Context, b []byte) ([]byte, error) {
	var req shardapi.ChangesRequest
	if err := req.Decode(b); err != nil {
		return nil, fault.Refused("%w", err)
	}
	arrived := s.cfg.Peers.Now()
	shards := map[cluster.ShardID]*watchedShard{}
	for _, w := range req.Watches {
		for _, ask := range w.Shards {
			if shards[ask.ID] == nil {
				shards[ask.ID] = s.beginWatch(ask.ID)
			}
		}
	}
	ids := slices.Collect(maps.Keys(shards))
	s.cfg.Peers.Ask(arrived, ids...)

	var resp shardapi.ChangesResponse
	var sources []*watchedShard // of each of resp.Shards
	for _, w := range req.Watches {
		for _, ask := range w.Shards {
			resp.Shards = append(resp.Shards, shards[ask.ID].changesOf(w, ask.Since))
			sources = append(sources, shards[ask.ID])
		}
	}

	// A write that has not committed may be missing from the replica that answers the rule's next query.
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	s.cfg.Peers.Await(ctx, arrived, ids...)
	for id, sh := range shards {
		sh.ok = sh.ok && s.cfg.Peers.AwaitCommit(ctx, id, sh.ticket, sh.position.Index) && s.endRead(arrived, id, sh.ticket)
	}
	for i, sh := range sources {
		if !sh.ok {
			resp.Shards[i] = shardapi.ShardChanges{}
		}
	}
	return resp.Append(nil), nil
}

func (s *Service) beginWatch(id cluster.ShardID) *watchedShard {
	sh, ticket, ok := s.cfg.Shards.BeginRead(id)
	if !ok {
		return &watchedShard{}
	}
	return &watchedShard{Shard: sh, ticket: ticket, position: sh.Position(), ok: true}
}

func (sh *watchedShard) changesOf(w shardapi.Watch, since cluster.Position) shardapi.ShardChanges {
	if !sh.ok {
		return shardapi.ShardChanges{}
	}
	// Deleting comes first, so that a deletion which is applied meanwhile shows in one of the two.
	c := shardapi.ShardChanges{OK: true, Position: sh.position, Floor: sh.Floor(), Deleting: sh.ExpectsDeletion()}
	for i, ms := range w.Selectors {
		if oldest := sh.WrittenSince(ms, since, w.Until); oldest != math.MaxInt64 {
			c.Written = append(c.Written, shardapi.SelectorRange{Selector: i, MinT: oldest, MaxT: w.Until})
		}
		for _, r := range sh.DeletedSince(ms, since) {
			c.Deleted = append(c.Deleted, shardapi.SelectorRange{Selector: i, MinT: r.MinT, MaxT: r.MaxT})
		}
	}
	return c
}
