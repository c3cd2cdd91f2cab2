package demand

import "harborline.example/tidemark/internal/plan"

// noteFirstPlan must be called soon after the table has a plan, and may be called again.
func (t *Table) noteFirstPlan() {
	if p := t.cfg.Plan(); p != nil {
		t.watchedFrom.CompareAndSwap(0, uint64(p.NextID))
	}
}

// Unread lists, in order, the summaries that are not pinned and have never answered through this gateway. It leaves out those
// that are older than the table, since an earlier process may have used them.
func (t *Table) Unread() (ids []plan.ID) {
	from := plan.ID(t.watchedFrom.Load())
	if from == 0 {
		return nil
	}
	all := t.cfg.Plan().All()
	t.hitsMu.Lock()
	defer t.hitsMu.Unlock()
	for _, s := range all {
		if s.ID >= from && !s.Pinned && t.totals[s.ID] == nil {
			ids = append(ids, s.ID)
		}
	}
	return ids
}
