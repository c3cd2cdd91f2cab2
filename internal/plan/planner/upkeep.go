package planner

import (
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
)

// load is the upkeep of one holding, if that is 1/largeShares of its node's budget or more. A selector does not tell where its
// series are, and they may all be on one shard.
type load struct {
	node   cluster.ID
	upkeep time.Duration
}

// unplaced returns the part of a summary's upkeep that is in none of its loads. It is taken to lie evenly on its shards.
func unplaced(upkeep time.Duration, loads []load) int64 {
	for _, l := range loads {
		upkeep -= l.upkeep
	}
	return int64(max(upkeep, 0))
}

// coresOf returns the resource for a node's upkeep, given that for its memory.
func (rm *capacity) coresOf(memory resource) resource { return memory + resource(len(rm.index)) }

// appendLoads appends a claim for each load.
func (rm *capacity) appendLoads(claims []claim, loads []load) []claim {
	for _, l := range loads {
		if res, ok := rm.index[l.node]; ok {
			claims = append(claims, claim{resource: rm.coresOf(res), amount: int64(l.upkeep)})
		}
	}
	return claims
}

// countUpkeep charges each node for the upkeep of the active summaries.
func (r *planRound) countUpkeep(rm *capacity) {
	byShard := make([]int64, len(rm.warm))
	var claims []claim
	for _, s := range r.plan.All() {
		if r.state(s) != plan.Active {
			continue
		}
		u := r.usage[s.ID]
		claims = rm.appendLoads(claims[:0], u.loads)
		for _, c := range claims {
			rm.used[c.resource] += c.amount
		}
		if rest := unplaced(u.cost().Upkeep, u.loads); rest > 0 {
			shards := rm.fleet.ShardsFor(s.Leaf.Matchers)
			for _, shard := range shards {
				byShard[shard] += rest / int64(len(shards))
			}
		}
	}
	for shard, nodes := range rm.warm {
		for _, res := range nodes {
			rm.used[rm.coresOf(res)] += byShard[shard] / int64(len(rm.fleet.Shards[shard].Warm))
		}
	}
	r.upkeepOf = make(map[cluster.ID]time.Duration, len(rm.index))
	for node, res := range rm.index {
		r.upkeepOf[node] = time.Duration(rm.used[rm.coresOf(res)])
	}
}
