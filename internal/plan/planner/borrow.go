package planner

import (
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/telemetry"
)

// maxLent is the share of the budget that may be lent. It lies within what the nodes keep beyond the planner's budget.
const maxLent = 1.0 / 32

// lender admits a cheap shape to a full budget, if it would displace summaries but for their minimum life. Otherwise one
// large newcomer would keep every small one out for ten minutes. It evicts nothing, so it cannot make the plan thrash.
type lender struct {
	*round
	counted bool
	tenants func() *tenants
	lent    telemetry.Budget
}

// lends reports whether b gets a loan, which lasts for its own minimum life.
func (l *lender) lends(b bid) bool {
	if !l.counted {
		l.count()
	}
	lent := l.lent.Plus(b.cost)
	if l.share(lent) > maxLent || l.size >= MaxSummaries {
		return false
	}
	// Only what is scarce has to be displaced.
	owed := telemetry.Budget{Bytes: lent.Bytes - max(l.budget.Bytes-l.used.Bytes, 0), Upkeep: lent.Upkeep - max(l.budget.Upkeep-l.used.Upkeep, 0)}
	limit := l.limit(b)
	for _, t := range l.tenants().young {
		if t.worth >= limit {
			break
		}
		if l.usage[t.ID].borrowed || l.state(t.Summary) != plan.Active {
			continue
		}
		if owed = owed.Minus(t.cost); l.share(owed) <= 0 {
			l.lent = lent
			return true
		}
	}
	return false
}

func (l *lender) count() {
	l.counted = true
	for _, s := range l.plan.All() {
		if u := l.usage[s.ID]; u.borrowed && l.state(s) == plan.Active && l.now.Sub(u.born) < MinLife {
			l.lent = l.lent.Plus(u.cost())
		}
	}
}
