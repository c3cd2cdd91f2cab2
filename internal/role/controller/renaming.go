package controller

import (
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/role/controller/leader"
)

const tenantSearchTimeout = 10 * time.Second

// keepRenaming finishes each cluster.Renaming.
func (t *term) keepRenaming() {
	for pulse.Sleep(t.ctx, pulse.Until(leader.Tick)) {
		m := t.Map()
		if m == nil || !m.Renaming.Pending() {
			continue
		}
		taken, known := t.isNameTaken(m)
		if !known || (!taken && !pulse.Sleep(t.ctx, cluster.NameLease)) {
			continue
		}
		_ = t.edit(t.ctx, func(_ *leader.Leader, next *cluster.Map) error { // After a failure it searches again.
			next.FinishRenaming(m.Renaming, taken)
			return nil
		})
	}
}

func (t *term) isNameTaken(m *cluster.Map) (taken, known bool) {
	without := map[cluster.ShardID]bool{}
	nodes := m.WithRole(cluster.Node)
	for _, reply := range controlapi.CallAll[controlapi.TenantSearch](t.ctx, t.cfg.Pool, nodes, controlapi.FindTenantMethod, m.Renaming, tenantSearchTimeout) {
		if reply.Found {
			return true, true
		}
		for _, id := range reply.Without {
			without[id] = true
		}
	}
	return false, len(without) == len(m.Shards)
}
