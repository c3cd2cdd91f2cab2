package ruler

import (
	"context"
	"maps"
	"slices"
	"sync"

	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/tenant"
)

// GroupStatus is a group with its latest State.
type GroupStatus struct {
	*ruleset.Group
	State *State
}

// Status returns some tenants' groups, by tenant, namespace and name. While States cannot be saved, it takes them from their owners.
// A gateway that is cut off refuses, since the others may have gone on.
func (r *Ruler) Status(ctx context.Context, tenants tenant.Scope) (groups []GroupStatus, _ error) {
	if !r.allUnsynced() {
		if err := r.sync(ctx); err != nil && !r.allUnsynced() {
			return nil, err
		}
	}
	var all []*ruleset.Group
	byTenant := r.freshCatalog().tenants
	for _, id := range slices.Sorted(maps.Keys(byTenant)) {
		if tenants.Has(tenant.ID(id)) {
			all = append(all, byTenant[id].groups...)
		}
	}
	uptime, _ := r.savedUptime()
	var unsaved map[ruleset.Key]*State
	if len(all) > 0 && uptime.Down(r.Now().UnixMilli()) {
		unsaved = r.ownersStates(ctx, tenants)
	}
	for _, g := range all {
		groups = append(groups, GroupStatus{g, laterOf(r.savedState(g.Key).State, unsaved[g.Key])})
	}
	return groups, nil
}

// Groups returns a tenant's, as this gateway has last read them. The caller must not change the list.
func (r *Ruler) Groups(id tenant.ID) []*ruleset.Group {
	return r.freshCatalog().tenants[string(id)].groups
}

func (r *Ruler) allUnsynced() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.fleet.AllUnsynced(r.elapsed())
}

func (r *Ruler) ownersStates(ctx context.Context, tenants tenant.Scope) map[ruleset.Key]*State {
	var mu sync.Mutex
	states := map[ruleset.Key]*State{}
	take := func(_ string, reply PeerReply) {
		mu.Lock()
		defer mu.Unlock()
		for name, encoded := range reply.States {
			key, state := ruleset.ParseKey(name), &State{}
			if decode(encoded, state) == nil {
				states[key] = laterOf(state, states[key])
			}
		}
	}
	req := PeerRequest{States: true, Tenants: tenants}
	take(r.cfg.Self, r.Answer(req))
	r.askPeers(ctx, req, take)
	return states
}

// laterOf takes nil for b.
func laterOf(a, b *State) *State {
	if b != nil && b.LastEvaluation > a.LastEvaluation {
		return b
	}
	return a
}
