package gateway

import (
	"context"
	"maps"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

const (
	// listTimeout is how long the nodes have to list the metrics that an outage hits.
	listTimeout = 3 * time.Second
	// secondProbeTimeout is how long shards have to answer if no dead node explains their silence.
	secondProbeTimeout = 3 * time.Second
)

// outage finds out which shards fail, by asking them. It returns nil if none does.
func (h *health) outage(ctx context.Context, st *controlapi.ClusterStatus) *controlapi.Outage {
	unreadable, err := h.unreadable(ctx)
	if err != nil {
		return nil // The gateway has not joined, which /-/ready says.
	}
	var down, up []cluster.Member
	for _, mb := range st.Members {
		switch {
		case mb.Role != cluster.Node:
		case mb.State == cluster.Down:
			down = append(down, mb.Member)
		default:
			up = append(up, mb.Member)
		}
	}
	// A node that only the leader misses still serves its shards, and must not be named.
	o := confirmedOutage(h.agent.Map(), unreadable, h.silentAmong(ctx, down), func() []cluster.ShardID {
		ctx, cancel := context.WithTimeout(ctx, secondProbeTimeout)
		defer cancel()
		return h.engine.Unreadable(ctx, h.agent.Map())
	})
	if o != nil && len(o.Shards) < len(st.Shards) {
		for _, names := range controlapi.CallAll[[]string](ctx, h.process.Pool, up, controlapi.MetricsMethod, o.Shards, listTimeout) {
			o.Metrics = append(o.Metrics, names...)
		}
		slices.Sort(o.Metrics)
		o.Metrics = slices.Compact(o.Metrics)
	}
	return o
}

// confirmedOutage calls shards down only if they wait for a dead node, or also miss a second probe. A node answers for all its
// shards at once, so one machine that stalls for a second makes hundreds of its peers' shards miss the first.
func confirmedOutage(m *cluster.Map, unreadable []cluster.ShardID, dead map[cluster.ID]bool, probe func() []cluster.ShardID) *controlapi.Outage {
	o := outageOf(m, unreadable, dead)
	if len(unreadable) == 0 || len(o.Missing) > 0 {
		return o
	}
	again := probe()
	twice := slices.DeleteFunc(again, func(id cluster.ShardID) bool { return !slices.Contains(unreadable, id) })
	return outageOf(m, twice, dead)
}

// outageOf returns the shards that answer no reads or take no writes, and the nodes that they wait for. It returns nil if there are none.
func outageOf(m *cluster.Map, unreadable []cluster.ShardID, dead map[cluster.ID]bool) *controlapi.Outage {
	o := &controlapi.Outage{Unreadable: unreadable}
	missing := map[cluster.ID]bool{}
	for id := range cluster.ShardID(len(m.Shards)) {
		s := &m.Shards[id]
		_, isUnreadable := slices.BinarySearch(unreadable, id)
		// A write needs every node that is in sync.
		lacksANode := slices.ContainsFunc(s.View.InSync, func(node cluster.ID) bool { return dead[node] })
		isOpening := s.View.Fresh || s.View.Redoing()
		if !isUnreadable && !lacksANode && !isOpening {
			continue
		}
		o.Shards = append(o.Shards, id)
		for _, node := range slices.Concat(s.View.InSync, s.Replicas) {
			if dead[node] {
				missing[node] = true
			}
		}
	}
	if len(o.Shards) == 0 {
		return nil
	}
	o.Missing = slices.Sorted(maps.Keys(missing))
	return o
}
