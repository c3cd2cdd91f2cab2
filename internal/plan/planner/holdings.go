package planner

import (
	"math"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/telemetry"
)

// A holding is large if it takes 1/largeShares of its node's budget, so about that many are kept for a node, whatever the plan's size.
const largeShares = 1024

// account is a node's totals, as it last reported them.
type account struct {
	budget telemetry.Budget
	used   int64 // bytes
}

// footprint is the memory of some holdings.
type footprint struct {
	bytes int64
	held  int64 // without those that their nodes had no room for
}

// share is a large holding.
type share struct {
	footprint
	node  cluster.ID
	whole bool // the node holds all of its part
}

// tally is what one census found of a summary. It counts each warm copy.
type tally struct {
	counted time.Time    // zero until this leader knows what the nodes hold of it
	sum     plan.Holding // only its amounts
	large   []share
	small   footprint // of all other holdings together
	loads   []load    // until the nodes have measured its upkeep, those that its shape last had

	nodes, warming, overBudget int32
	// awaited counts the warming nodes that gateways ask first, and awaitedFrom is the latest start of their coverage.
	awaited     int32
	awaitedFrom int64
	// warmEverywhere says that no node is warming, and that each shard has a warm replica which covers the whole window.
	warmEverywhere bool
}

// add counts a node's holding. A node is awaited unless it is only becoming a further holder of the summary's shards.
func (t *tally) add(node cluster.ID, budget int64, h plan.Holding, awaited bool) {
	t.nodes++
	t.sum.Bytes += h.Bytes
	t.sum.Series += h.Series
	t.sum.Groups += h.Groups
	t.sum.Upkeep += h.Upkeep
	if !h.Serving {
		t.warming++
	}
	if awaited {
		from, _ := t.coveredFrom()
		t.awaitedFrom = max(from, h.From)
		t.awaited++
	}
	size := footprint{bytes: h.Bytes, held: h.Bytes}
	if h.OverBudget {
		t.overBudget++
		size.held = 0
	}
	if h.Bytes > budget/largeShares {
		t.large = append(t.large, share{size, node, h.Serving && !h.OverBudget})
	} else {
		t.small.bytes += size.bytes
		t.small.held += size.held
	}
}

// total returns the sums, with no From.
func (t *tally) total() plan.Holding {
	h := t.sum
	h.Serving = t.nodes > 0 && t.warming == 0
	h.OverBudget = t.overBudget > 0
	return h
}

// measured reports whether every node that has the summary holds all of its part.
func (t *tally) measured() bool { return t.nodes > 0 && t.warming == 0 && t.overBudget == 0 }

// coveredFrom returns the latest start of coverage among the nodes that queries wait for, and whether there are any.
func (t *tally) coveredFrom() (latest int64, warming bool) {
	if t.awaited == 0 {
		return math.MinInt64, false
	}
	return t.awaitedFrom, true
}
