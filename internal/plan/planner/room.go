package planner

import (
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/bounded"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/plan/telemetry"
)

// A resource is something that summaries can run out of. Memory and time run out node by node: a metric lives on few nodes, and a
// summary that one of them drops answers nothing.
type resource int32

const (
	upkeepTime resource = iota // of all nodes
	planPlaces
	definitions // the bytes of heavy leaves, which every member holds
	firstNode   // and those after it are the memory of one node each, and then likewise their time for upkeep
)

// claim is how much of a resource a summary takes.
type claim struct {
	resource
	amount int64
	held   int64 // of a node's memory, the part that is in the node's total already
}

// capacity is what the active summaries take of each resource, or will once they are warm.
type capacity struct {
	used, limit []int64
	short       int // how many resources are over their limits

	fleet *cluster.Map
	nodes []cluster.ID // by resource, as are slots and large
	index map[cluster.ID]resource
	warm  [][]resource // by shard; only nodes that have reported
	slots []int64      // all 0 between calls
	large []*share     // all nil between calls
	last  []claim      // what claims has last returned
}

func (r *planRound) newCapacity() *capacity {
	rm := &capacity{
		used: make([]int64, firstNode), limit: []int64{upkeepTime: int64(r.budget.Upkeep), planPlaces: MaxSummaries, definitions: r.roomForDefinitions()},
		fleet: r.fleet.Map, nodes: make([]cluster.ID, firstNode), index: make(map[cluster.ID]resource, len(r.accounts)),
	}
	for node, a := range r.accounts {
		rm.index[node] = resource(len(rm.used))
		rm.used, rm.limit = append(rm.used, a.used), append(rm.limit, usable(a.budget).Bytes)
		rm.nodes = append(rm.nodes, node)
	}
	for _, node := range slices.Clone(rm.nodes[firstNode:]) {
		rm.used, rm.limit = append(rm.used, 0), append(rm.limit, int64(usable(r.accounts[node].budget).Upkeep))
		rm.nodes = append(rm.nodes, node)
	}
	rm.slots = make([]int64, len(rm.used))
	rm.large = make([]*share, len(rm.used))
	rm.warm = make([][]resource, len(rm.fleet.Shards))
	for i := range rm.fleet.Shards {
		for _, node := range rm.fleet.Shards[i].Warm {
			if res, ok := rm.index[node]; ok {
				rm.warm[i] = append(rm.warm[i], res)
			}
		}
	}
	// Each node has said what it holds. That lacks what is still to be warmed, and includes what is on its way out.
	for _, s := range r.plan.All() {
		u, active := r.usage[s.ID], r.state(s) == plan.Active
		if active {
			rm.used[upkeepTime], rm.used[planPlaces] = rm.used[upkeepTime]+int64(u.cost().Upkeep), rm.used[planPlaces]+1
			rm.used[definitions] += heavyBytes(s.Leaf)
		}
		// By old figures it may seem to lack what it has since gained, and counting that twice would evict others.
		if active && (u.measured() || r.now.Sub(u.counted) > 2*Interval) {
			continue
		}
		for _, c := range rm.claims(s.Leaf, s.Window, &u.tally, u.cost())[firstNode:] {
			if c.resource >= rm.coresOf(firstNode) {
				break
			}
			if u.counted.IsZero() { // Only the last leader's notes tell its size.
				c.held = c.amount
			}
			rm.used[c.resource] -= c.held
			if active {
				rm.used[c.resource] += c.amount
			}
		}
	}
	r.countUpkeep(rm)
	for res := range rm.used {
		if rm.lacks(resource(res)) {
			rm.short++
		}
	}
	return rm
}

// roomForDefinitions is an eighth of the controller's memory, or half of the smallest node's budget if that is less.
func (r *planRound) roomForDefinitions() int64 {
	if r.cfg.Memory == 0 {
		return math.MaxInt64 / 2
	}
	capacity := r.cfg.Memory / 8
	for _, a := range r.accounts {
		capacity = min(capacity, a.budget.Bytes/2)
	}
	return capacity
}

func heavyBytes(l *leaf.Leaf) int64 {
	if l.Bytes() < bounded.Heavy {
		return 0
	}
	return int64(l.Bytes())
}

// usable leaves a fifth free, for summaries that drain, grow, or have been underestimated.
func usable(b telemetry.Budget) telemetry.Budget {
	return telemetry.Budget{Bytes: b.Bytes / 5 * 4, Upkeep: b.Upkeep / 5 * 4}
}

// fullestLocked returns the node that holds the largest share of what the planner may fill there.
func (pl *Planner) fullestLocked() (fullest cluster.ID, share float64) {
	for node, a := range pl.accounts {
		limit := usable(a.budget)
		if s := max(float64(a.used)/float64(max(limit.Bytes, 1)), float64(pl.upkeepOf[node])/float64(max(limit.Upkeep, 1))); s > share {
			fullest, share = node, s
		}
	}
	return fullest, share
}

// claims returns what a summary takes, with its nodes' memory from index firstNode on, and then their time. Bytes that are in no large share
// are taken to lie evenly on its other keepers. A node that may not hold all of its part yet claims at least an even part of cost.
// The next call overwrites the result.
func (rm *capacity) claims(l *leaf.Leaf, w plan.Window, t *tally, cost telemetry.Budget) []claim {
	shards := rm.fleet.ShardsFor(l.Matchers)
	keptBy := plan.KeptBy(l, w)
	slots := int64(0)
	claims := append(rm.last[:0],
		claim{resource: upkeepTime, amount: int64(cost.Upkeep)}, claim{resource: planPlaces, amount: 1}, claim{resource: definitions, amount: heavyBytes(l)})
	for _, shard := range shards {
		sh := &rm.fleet.Shards[shard]
		for _, node := range sh.Warm {
			if sh.Keeps(node, keptBy) {
				slots++
			}
		}
		for _, res := range rm.warm[shard] {
			if !sh.Keeps(rm.nodes[res], keptBy) {
				continue
			}
			rm.slots[res]++
			if rm.slots[res] == 1 {
				claims = append(claims, claim{resource: res})
			}
		}
	}
	smallSlots := slots
	for i := range t.large {
		if res, ok := rm.index[t.large[i].node]; ok && rm.slots[res] > 0 {
			rm.large[res] = &t.large[i]
			smallSlots -= rm.slots[res]
		}
	}
	memories, rest := len(claims), unplaced(cost.Upkeep, t.loads)
	claims = rm.appendLoads(claims, t.loads)
	loaded := claims[memories:]
	for i := int(firstNode); i < memories; i++ {
		c := &claims[i]
		own := rm.slots[c.resource]
		whole := t.measured()
		if large := rm.large[c.resource]; large != nil {
			c.amount = large.bytes
			c.held = large.held
			whole = large.whole
		} else {
			c.amount = t.small.bytes * own / smallSlots
			c.held = t.small.held * own / smallSlots
		}
		if !whole {
			c.amount = max(c.amount, cost.Bytes*own/slots)
		}
		rm.slots[c.resource] = 0
		rm.large[c.resource] = nil
		if cores := rm.coresOf(c.resource); rest > 0 && !slices.ContainsFunc(loaded, func(c claim) bool { return c.resource == cores }) {
			claims = append(claims, claim{resource: cores, amount: rest * own / slots})
		}
	}
	rm.last = claims
	return claims
}

// halfway returns, for each resource, what is used once half of what is free now has been taken.
func (rm *capacity) halfway() []int64 {
	bound := make([]int64, len(rm.used))
	for res, used := range rm.used {
		bound[res] = rm.limit[res] - max(rm.limit[res]-used, 0)/2
	}
	return bound
}

func (rm *capacity) lacks(res resource) bool { return rm.used[res] > rm.limit[res] }

// charge adds claims, or with a sign of -1 takes them back.
func (rm *capacity) charge(claims []claim, sign int64) {
	for _, c := range claims {
		was := rm.lacks(c.resource)
		rm.used[c.resource] += sign * c.amount
		if was != rm.lacks(c.resource) {
			rm.short += int(sign)
		}
	}
}

// eases reports whether taking claims back would give room where it is lacking.
func (rm *capacity) eases(claims []claim) bool {
	return slices.ContainsFunc(claims, func(c claim) bool { return c.amount > 0 && rm.lacks(c.resource) })
}

// refuser returns a resource that cannot take its claim, even with this share of its limit added.
func (rm *capacity) refuser(claims []claim, slack float64) (resource, bool) {
	for _, c := range claims {
		if c.amount > 0 && float64(rm.used[c.resource]+c.amount) > float64(rm.limit[c.resource])*(1+slack) {
			return c.resource, true
		}
	}
	return 0, false
}

// tightMetrics returns a test of whether a metric's summaries can claim a resource that is lacking now.
func (rm *capacity) tightMetrics() func(*leaf.Leaf) bool {
	everywhere, tight, known := rm.lacks(upkeepTime) || rm.lacks(planPlaces) || rm.lacks(definitions), make([]bool, len(rm.warm)), map[string]bool{}
	for shard, nodes := range rm.warm {
		tight[shard] = slices.ContainsFunc(nodes, func(res resource) bool { return rm.lacks(res) || rm.lacks(rm.coresOf(res)) })
	}
	return func(l *leaf.Leaf) bool {
		is, ok := known[l.Metric()]
		if !ok {
			is = everywhere || l.Metric() == "" || slices.ContainsFunc(rm.fleet.ShardsFor(ofMetric(l.Metric())), func(id cluster.ShardID) bool { return tight[id] })
			known[l.Metric()] = is
		}
		return is
	}
}

func ofMetric(name string) []*labels.Matcher {
	return []*labels.Matcher{{Type: labels.MatchEqual, Name: model.MetricNameLabel, Value: name}}
}

func (rm *capacity) describe(res resource) string {
	switch res {
	case upkeepTime:
		return "the budget for upkeep"
	case planPlaces:
		return "the plan"
	case definitions:
		return "the plan's room for long selectors"
	}
	if res >= rm.coresOf(firstNode) {
		return "the budget for upkeep of " + string(rm.nodes[res])
	}
	return "the budget of " + string(rm.nodes[res])
}
