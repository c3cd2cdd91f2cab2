package member

import (
	"context"
	"sync"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/plan/adopt"
)

// A node is a witness for some members, its wards: it records which plan versions they have used (see package adopt). After a
// restart its disk may be old, so it cannot trust that record. Usually a controller settles this by naming the newest version.
// With no controller, the node asks the wards themselves.

// recall asks each ward whose record is still in doubt which version it has saved.
func (a *Agent) recall() {
	a.mu.Lock()
	m, own := a.head.state.Map, a.saved.state.Plan().Version
	needless := m == nil || a.cfg.Self.Role != cluster.Node || a.rule.Knows("", own)
	a.mu.Unlock()
	if needless {
		return
	}
	wards := adopt.Wards(m, a.cfg.Self.ID)
	var calls sync.WaitGroup
	defer calls.Wait()
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, id := range wards {
		if !a.rule.Knows(id, own) {
			calls.Go(func() { a.recallOne(m.Members[id]) })
		}
	}
}

func (a *Agent) recallOne(ward cluster.Member) {
	ctx, cancel := context.WithTimeout(a.ctx, probeTimeout)
	defer cancel()
	there, _, err := controlapi.Call[controlapi.Presence](ctx, a.cfg.Pool, ward.Address, controlapi.RollMethod, controlapi.Encode(a.from(), nil))
	if err != nil || there.ID != ward.ID || there.Applied == nil {
		return
	}
	a.update(func() {
		a.head.facts = a.head.facts.With(ward.ID, there.Saved, a.saved.state.Plan().Version)
		a.rule.Recalled(ward.ID)
	})
	a.toSave.send()
}
