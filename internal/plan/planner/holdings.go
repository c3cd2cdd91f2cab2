package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/telemetry"
	"harborline.example/tidemark/internal/read/shared/leaf"
)

// account is what one node has reported. A fleet has millions of holdings, so they are kept small and without pointers,
// and no round walks them: each summary has a running tally.
type account struct {
	budget   telemetry.Budget
	used     int64   // bytes
	holdings []share // by id
}

func (a *account) share(id plan.ID) (share, bool) {
	if i, ok := findShare(a.holdings, id); ok {
		return a.holdings[i], true
	}
	return share{}, false
}

// share is a holding without its coverage, and to seven digits.
type share struct {
	id                            plan.ID
	bytes, series, groups, upkeep float32
	serving, overBudget           bool
}

func findShare(shares []share, id plan.ID) (int, bool) {
	return slices.BinarySearchFunc(shares, id, func(s share, id plan.ID) int { return cmp.Compare(s.id, id) })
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
	t.sum.Bytes = t.sum.Bytes + sign*int64(s.bytes)
	t.sum.Series = t.sum.Series + sign*int64(s.series)
	t.sum.Groups = t.sum.Groups + sign*int64(s.groups)
	t.sum.Upkeep += time.Duration(sign * int64(s.upkeep))
}

func (t *tally) withdraw(node cluster.ID, s share) {
	t.count(s, -1)
	if !s.serving {
		delete(t.warming, node)
		if len(t.warming) == 0 {
			t.warming = nil
		}
	}
}

// total returns the sums, with no From.
func (t *tally) total() plan.Holding {
	h := t.sum
	h.Serving = t.nodes > 0 && len(t.warming) == 0
	h.OverBudget = t.overBudget > 0
	return h
}

// coveredFrom returns the latest start of coverage among the nodes that do not serve l yet, and whether there are any. A node that is
// only becoming a further holder of l's shards does not count, since gateways ask it last.
func (t *tally) coveredFrom(l *leaf.Leaf, m *cluster.Map) (latest int64, warming bool) {
	latest = math.MinInt64
	if len(t.warming) == 0 {
		return latest, false
	}
	for _, id := range m.ShardsFor(l.Equalities()) {
		for _, node := range m.Shards[id].Warm {
			if from, ok := t.warming[node]; ok && !slices.Contains(m.Shards[id].Cold, node) {
				latest, warming = max(latest, from), true
			}
		}
	}
	return latest, warming
}

// book enters a node's report.
func (pl *Planner) book(node cluster.ID, rep telemetry.Report, now time.Time) {
	if rep.Full {
		pl.forget(node)
	}
	a := pl.accounts[node]
	if a == nil {
		a = &account{holdings: make([]share, 0, len(rep.Holdings))}
		pl.accounts[node] = a
	}
	a.budget, a.used = rep.Budget, rep.Used
	slices.SortStableFunc(rep.Holdings, func(a, b plan.Holding) int { return cmp.Compare(a.ID, b.ID) }) // so that most are appended
	for _, h := range rep.Holdings {
		t := &pl.usageOf(h.ID, now).tally
		s := share{h.ID, float32(h.Bytes), float32(h.Series), float32(h.Groups), float32(h.Upkeep), h.Serving, h.OverBudget}
		if n := len(a.holdings); n == 0 || a.holdings[n-1].id < h.ID {
			a.holdings = append(a.holdings, s)
		} else if i, ok := findShare(a.holdings, h.ID); ok {
			t.withdraw(node, a.holdings[i])
			a.holdings[i] = s
		} else {
			a.holdings = slices.Insert(a.holdings, i, s)
		}
		t.count(s, +1)
		if !h.Serving {
			if t.warming == nil {
				t.warming = map[cluster.ID]int64{}
			}
			t.warming[node] = h.From
		}
	}
}

func (pl *Planner) forget(node cluster.ID) {
	if a := pl.accounts[node]; a != nil {
		for _, s := range a.holdings {
			pl.usage[s.id].withdraw(node, s)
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
	if len(gone) == 0 {
		return
	}
	slices.Sort(gone)
	for _, a := range pl.accounts {
		rest := gone
		a.holdings = slices.DeleteFunc(a.holdings, func(s share) bool {
			for len(rest) > 0 && rest[0] < s.id {
				rest = rest[1:]
			}
			return len(rest) > 0 && rest[0] == s.id
		})
	}
}

// warmEverywhere reports whether each of a summary's shards has a live warm replica that covers its whole window.
func (pl *Planner) warmEverywhere(s *plan.Summary, m *cluster.Map) bool {
	serves := func(node cluster.ID) bool {
		a := pl.accounts[node]
		if a == nil {
			return false
		}
		held, _ := a.share(s.ID)
		return held.serving
	}
	return pl.usage[s.ID].total().Serving && !slices.ContainsFunc(m.ShardsFor(s.Leaf.Matchers), func(id cluster.ShardID) bool {
		return !slices.ContainsFunc(m.Shards[id].Warm, serves)
	})
}
