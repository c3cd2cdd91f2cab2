package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/write/host"
)

// readiness passes once the node answers reads for every shard that is its own, so that a rolling restart can wait
// for it before it stops the next node. It does not wait for summaries: only the nodes that share them need to, as they stop.
func readiness(self cluster.ID, agent *member.Agent, shards *host.Host) func(context.Context) error {
	return func(context.Context) error {
		m := agent.Map()
		if m == nil || agent.Plan() == nil {
			return errors.New("it has not caught up with the cluster's map and plan")
		}
		behind := 0
		for i, s := range m.Shards {
			if slices.Contains(s.Replicas, self) && s.Joining != self {
				if !shards.MayRead(cluster.ShardID(i)) {
					behind++
				}
			}
		}
		if behind > 0 {
			return fmt.Errorf("%d of its shards are catching up", behind)
		}
		return nil
	}
}

// servesAny reports whether the node answers reads for some shard of a map, which may be nil.
func servesAny(m *cluster.Map, shards *host.Host) bool {
	if m == nil {
		return false
	}
	for i := range m.Shards {
		if shards.MayRead(cluster.ShardID(i)) {
			return true
		}
	}
	return false
}
