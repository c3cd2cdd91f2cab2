package planner

import (
	"cmp"
	"slices"
	"sort"

	"harborline.example/tidemark/internal/plan/telemetry"
	"harborline.example/tidemark/internal/tenant"
)

// Tenants share one summary budget. Ranked by worth alone, one tenant's many shapes could take all of it. So the rankings are
// interleaved as in fair queueing: an item's level is what its tenant has taken up to and including that item, and lower levels
// come first. If each item counts as 1, then A1 A2 A3 B1 B2 becomes A1 B1 A2 B2 A3.

// tenantMargin is how much more of the budget a tenant must have than another, before it loses a summary to that one.
const tenantMargin = 1.25

// inFairOrder takes a list with the best first, and returns it so that each beginning of it divides a resource evenly among
// tenants. One tenant's items keep their order. levelOf gets an item and what its tenant's earlier ones take together.
func inFairOrder[T any](all []T, ownerOf func(T) tenant.ID, levelOf func(item T, before float64) (level, taken float64)) []T {
	if !slices.ContainsFunc(all, func(item T) bool { return ownerOf(item) != ownerOf(all[0]) }) {
		return all
	}
	type placed struct {
		item         T
		level, taken float64
	}
	list, last := make([]placed, len(all)), map[tenant.ID]placed{}
	for i, item := range all {
		before := last[ownerOf(item)]
		level, taken := levelOf(item, before.taken)
		list[i] = placed{item, max(level, before.level), taken}
		last[ownerOf(item)] = list[i]
	}
	slices.SortStableFunc(list, func(a, b placed) int { return cmp.Compare(a.level, b.level) })
	for i := range list {
		all[i] = list[i].item
	}
	return all
}

// inTurns lets tenants take turns in a list of bids, so that one's many bids do not use up a round.
func inTurns(bids []*bid) []*bid {
	return inFairOrder(bids, func(b *bid) tenant.ID { return b.leaf.Tenant() }, func(_ *bid, before float64) (level, taken float64) {
		return before + 1, before + 1
	})
}

// shareFairly reorders contenders, least worthy first. Among those that are not resting, the tenant with the most gives way.
func (r *planRound) shareFairly(all []contender) {
	inUse := all[sort.Search(len(all), func(i int) bool { return !all[i].resting }):]
	slices.Reverse(inUse)
	inFairOrder(inUse, contender.owner, func(c contender, before float64) (level, taken float64) {
		if c.bid != nil {
			taken = before + r.shareOrPlace(c.bid.cost)
			return taken * tenantMargin, taken
		}
		taken = before + r.shareOrPlace(r.usage[c.summary.ID].cost())
		return taken, taken
	})
	slices.Reverse(inUse)
}

func (r *planRound) shareOrPlace(cost telemetry.Budget) float64 {
	return max(r.share(cost), 1.0/MaxSummaries)
}

func (c contender) owner() tenant.ID {
	if c.bid != nil {
		return c.bid.leaf.Tenant()
	}
	return c.summary.Leaf.Tenant()
}
