package planner

import (
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/bounded"
	"harborline.example/tidemark/internal/plan/leaf"
)

// load is the upkeep of one holding, if that is 1/largeShares of its node's budget or more. A selector does not tell where its
// series are, and they may all be on one shard.
type load struct {
	node   cluster.ID
	upkeep time.Duration
}

// A pendingLoad is a holding that has series, and no figure for their upkeep yet.
type pendingLoad struct {
	node   cluster.ID
	series int64
	least  time.Duration // that counts as a load there
}

func (n *count) addLoad(node cluster.ID, h plan.Holding, least time.Duration) {
	if h.Upkeep > 0 {
		n.measuredSeries += h.Series
	} else if h.Series > 0 {
		n.pending = append(n.pending, pendingLoad{node, h.Series, least})
	}
	if h.Upkeep > least {
		n.loads = append(n.loads, load{node, h.Upkeep})
	}
}

// guessPendingLoads goes by what a series costs the other nodes. The busiest node is the last to have a figure, and must not seem idle.
func (n *count) guessPendingLoads() {
	if n.measuredSeries == 0 {
		return
	}
	perSeries := n.sum.Upkeep / time.Duration(n.measuredSeries)
	for _, p := range n.pending {
		series := min(p.series, n.measuredSeries) // A few series have mostly fixed costs.
		if guess := perSeries * time.Duration(series); guess > p.least {
			n.loads = append(n.loads, load{p.node, guess})
			n.sum.Upkeep += guess
		}
	}
}

// unplaced returns the part of a summary's upkeep that is in none of its loads. It is taken to lie evenly on its shards.
func unplaced(upkeep time.Duration, loads []load) int64 {
	for _, l := range loads {
		upkeep -= l.upkeep
	}
	return int64(max(upkeep, 0))
}

// A stepCost is the measured upkeep of a leaf on a sliding grid. An estimate knows only series and steps, and a function over a
// long window can cost a hundred times as much. The zero value is that of a leaf which has not been measured.
type stepCost struct {
	step   int64
	upkeep time.Duration
	loads  []load
}

// at scales c to the steps of another window.
func (c stepCost) at(w plan.Window) (upkeep time.Duration, loads []load) {
	if w.Step == 0 || w.Until != 0 {
		return 0, nil
	}
	scale := float64(c.step) / float64(w.Step)
	for _, l := range c.loads {
		loads = append(loads, load{l.node, time.Duration(float64(l.upkeep) * scale)})
	}
	return time.Duration(float64(c.upkeep) * scale), loads
}

func (r *planRound) measuredStepCost(s *plan.Summary) (_ stepCost, ok bool) {
	u := r.usage[s.ID]
	if u == nil || u.total().Upkeep == 0 {
		return stepCost{}, false
	}
	return stepCost{s.Window.Step, u.total().Upkeep, u.loads}, s.Window.Step > 0 && s.Window.Until == 0
}

func (r *planRound) rememberStepCost(s *plan.Summary) {
	if c, ok := r.measuredStepCost(s); ok {
		r.stepCosts.Add(bounded.Key(s.Leaf.Key()), c)
	}
}

// stepCostOf goes by the leaf's finest grid, in which fixed costs weigh least. A client that slides by whole seconds asks for one grid after another.
func (r *planRound) stepCostOf(l *leaf.Leaf) stepCost {
	finest, _ := r.stepCosts.Peek(bounded.Key(l.Key()))
	for s := range r.plan.Serving(l) {
		if s.Leaf.Key() != l.Key() {
			continue
		}
		if c, ok := r.measuredStepCost(s); ok && (finest.step == 0 || c.step <= finest.step) {
			finest = c
		}
	}
	return finest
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
