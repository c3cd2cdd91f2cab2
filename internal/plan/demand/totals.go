package demand

import (
	"maps"
	"slices"

	"harborline.example/tidemark/internal/plan"
)

// total is all the use of one summary through this gateway, since a time in milliseconds.
type total struct {
	Use
	work, since int64
}

// totalOfLocked needs hitsMu. It forgets deleted summaries once those are many.
func (t *Table) totalOfLocked(id plan.ID, now int64) *total {
	if t.totals[id] == nil {
		if len(t.totals) >= t.sweepAt {
			if p := t.cfg.Plan(); p != nil {
				maps.DeleteFunc(t.totals, func(id plan.ID, _ *total) bool { return id < p.NextID && !p.Has(id) })
			}
			t.sweepAt = 2*len(t.totals) + 1000
		}
		t.totals[id] = &total{since: now}
	}
	return t.totals[id]
}

// Totals returns each summary's use since this table began, for when no leader adds that up. Its Work is that of an average minute.
func (t *Table) Totals() (all []*Hit) {
	now := t.cfg.Now().UnixMilli()
	t.hitsMu.Lock()
	defer t.hitsMu.Unlock()
	for id, sum := range t.totals {
		minutes := max(float64(now-sum.since)/float64(minute), 1)
		all = append(all, &Hit{ID: id, Use: Use{sum.Requests, slices.Clone(sum.Dashboards)}, Work: int64(float64(sum.work) / minutes)})
	}
	return all
}
