package engine

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
)

// mayBeStale is the warning on an answer that reads one of Config.InDoubt.
const mayBeStale = "this answer may lack recent samples: the gateway has reached no controller for over a minute, and a copy of the data is missing"

// Unreadable returns, in order, the shards for which no replica has answered a read by the time that ctx ends.
func (e *Engine) Unreadable(ctx context.Context, m *cluster.Map) []cluster.ShardID {
	return e.gatherer.Unreadable(ctx, m)
}

// LookupWarnings returns the warnings for the answer to a look-up.
func (e *Engine) LookupWarnings(l Lookup) []string {
	selectors := l.Matchers
	if len(selectors) == 0 {
		selectors = [][]*labels.Matcher{nil}
	}
	if slices.ContainsFunc(selectors, e.isInDoubt) {
		return []string{mayBeStale}
	}
	return nil
}

// warnIfInDoubt adds mayBeStale to the result of q, if it is due.
func (e *Engine) warnIfInDoubt(q *query, res *Result) {
	doubted := false
	for _, part := range q.Parts {
		doubted = doubted || e.isInDoubt(part.Leaf.Matchers)
	}
	if doubted && !slices.Contains(res.Warnings, mayBeStale) {
		res.Warnings = append(slices.Clip(res.Warnings), mayBeStale) // Identical queries share the list.
	}
}

func (e *Engine) isInDoubt(selector []*labels.Matcher) bool {
	doubted := e.cfg.InDoubt()
	if len(doubted) == 0 {
		return false
	}
	return slices.ContainsFunc(e.cfg.Source.Map().ShardsFor(selector), func(id cluster.ShardID) bool {
		_, found := slices.BinarySearch(doubted, id)
		return found
	})
}

// Grids returns those by which queries are routed. The map must be known.
func (e *Engine) Grids() []*cluster.Grid { return e.gatherer.Grids() }
