package planner

import (
	"maps"
	"math"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/telemetry"
)

// account is what one node has reported. A fleet has millions of holdings, so they are kept without pointers, and no
// round walks them: each summary has a running tally.
type account struct {
	budget   telemetry.Budget
	holdings map[plan.ID]share
}

// share is a holding without its id and coverage.
type share struct {
	bytes, series, groups int64
	upkeep                time.Duration
	serving, overBudget   bool
}

// tally sums the holdings of one summary over all nodes, and so counts each warm copy.
type tally struct {
	sum               plan.Holding // only its amounts
	nodes, overBudget int64
	warming           map[cluster.ID]int64 // the coverage of each node that does not serve yet
}

func (t *tally) count(s share, sign int64) {
	t.nodes += sign
	if s.overBudget {
		t.overBudget += sign
	}
	t.sum.Bytes, t.sum.Series, t.sum.Groups = t.sum.Bytes+sign*s.bytes, t.sum.Series+sign*s.series, t.sum.Groups+sign*s.groups
	t.sum.Upkeep += time.Duration(sign) * s.upkeep
}

func (t *tally) withdraw(node cluster.ID, s share) {
	if t.count(s, -1); !s.serving {
		if delete(t.warming, node); len(t.warming) == 0 {
			t.warming = nil
		}
	}
}

// total returns the sums, with no From.
func (t *tally) total() plan.Holding {
	h := t.sum
	h.Serving, h.OverBudget = t.nodes > 0 && len(t.warming) == 0, t.overBudget > 0
	return h
}

// coveredFrom returns the latest start of coverage among the nodes that do not serve yet, or MinInt64.
func (t *tally) coveredFrom() int64 {
	latest := int64(math.MinInt64)
	for _, from := range t.warming {
		latest = max(latest, from)
	}
	return latest
}

// book enters a node's report.
func (pl *Planner) book(node cluster.ID, rep telemetry.Report, now time.Time) {
	if rep.Full {
		pl.forget(node)
	}
	a := pl.accounts[node]
	if a == nil {
		a = &account{holdings: make(map[plan.ID]share, len(rep.Holdings))}
		pl.accounts[node] = a
	}
	a.budget = rep.Budget
	for _, h := range rep.Holdings {
		t := &pl.usageOf(h.ID, now).tally
		if was, ok := a.holdings[h.ID]; ok {
			t.withdraw(node, was)
		}
		s := share{h.Bytes, h.Series, h.Groups, h.Upkeep, h.Serving, h.OverBudget}
		a.holdings[h.ID] = s
		if t.count(s, +1); !h.Serving {
			if t.warming == nil {
				t.warming = map[cluster.ID]int64{}
			}
			t.warming[node] = h.From
		}
	}
}

func (pl *Planner) forget(node cluster.ID) {
	if a := pl.accounts[node]; a != nil {
		for id, s := range a.holdings {
			pl.usage[id].withdraw(node, s)
		}
		delete(pl.accounts, node)
	}
}

// forgetDeleted drops all that is known of the summaries that p lacks. No account holds one that has no usage.
func (pl *Planner) forgetDeleted(p *plan.Plan) {
	var gone []plan.ID
	for id := range pl.usage {
		if !p.Has(id) {
			gone = append(gone, id)
			delete(pl.usage, id)
		}
	}
	for _, a := range pl.accounts {
		if len(gone) <= len(a.holdings) {
			for _, id := range gone {
				delete(a.holdings, id)
			}
		} else {
			maps.DeleteFunc(a.holdings, func(id plan.ID, _ share) bool { return pl.usage[id] == nil })
		}
	}
}

// warmEverywhere reports whether each of a summary's shards has a live warm replica that covers its whole window.
func (pl *Planner) warmEverywhere(s *plan.Summary, m *cluster.Map) bool {
	serves := func(node cluster.ID) bool { a := pl.accounts[node]; return a != nil && a.holdings[s.ID].serving }
	return pl.usage[s.ID].total().Serving && !slices.ContainsFunc(m.ShardsFor(s.Leaf.Matchers), func(id cluster.ShardID) bool {
		return !slices.ContainsFunc(m.Shards[id].Warm, serves)
	})
}
