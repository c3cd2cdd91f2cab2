package gateway

import (
	"context"
	"maps"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/limit"
)

// Quotas that have not been read are not "no quotas". A gateway serves no tenant until it has them, after its start and after a
// restore has replaced their shard. It takes them from the shard, or else from another gateway, or else from its own disk.

// quotasTimeout is how long the shard has to answer, before the copies are tried.
const quotasTimeout = 1500 * time.Millisecond

// quotasWait bounds a request's wait for them. It is longer than a shard's failover.
const quotasWait = 8 * time.Second

var errQuotasUnread = fault.Refused("this gateway has not yet read the tenants' quotas from shard %d; see `tidemark status`", rulesShard)

// A quotasCopy is what one gateway knows, for another.
type quotasCopy struct {
	Origin  string           `json:"origin,omitempty"`
	Version register.Version `json:"version"`
	Value   []byte           `json:"value,omitempty"`
}

// originOf changes when a restore replaces the shards.
func originOf(m *cluster.Map) string { return m.Restore.Origin.URL }

// isLoading reports whether a restore has yet to load the quotas' shard. A node with an older map still answers from the empty one.
func isLoading(m *cluster.Map) bool {
	v := &m.Shards[rulesShard].View
	return v.Seed != nil && v.GivesUp()
}

func (q *quotas) areKnown(m *cluster.Map) bool {
	origin := q.knownFor.Load()
	return m != nil && origin != nil && *origin == originOf(m)
}

// await returns once the quotas are known.
func (q *quotas) await(ctx context.Context) error {
	if q.areKnown(q.agent.Map()) {
		return nil
	}
	if _, _, err := q.shards.Cluster(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, quotasWait)
	defer cancel()
	for !q.areKnown(q.agent.Map()) {
		if !pulse.Sleep(ctx, 5*time.Millisecond) {
			return errQuotasUnread
		}
	}
	return nil
}

// inForce waits for the quotas. It leaves out one that was set for a name before the default tenant got that name.
func (q *quotas) inForce(ctx context.Context) (map[tenant.ID]limit.Settings, error) {
	err := q.await(ctx)
	all := maps.Clone(q.settings().stored)
	delete(all, tenant.ID(q.defaultName()))
	return all, err
}

// keepKnown runs until ctx ends. The mirror must be set.
func (q *quotas) keepKnown(ctx context.Context) {
	for ctx.Err() == nil {
		changed := q.agent.Changed()
		m := q.agent.Map()
		switch {
		case m == nil || isLoading(m) || q.areKnown(m):
			select {
			case <-changed:
			case <-ctx.Done():
			}
		case q.fetch(ctx, m):
			q.knownFor.Store(new(originOf(m)))
		default:
			pulse.Sleep(ctx, 100*time.Millisecond)
		}
	}
}

func (q *quotas) fetch(ctx context.Context, m *cluster.Map) bool {
	registers := q.mirror.Load()
	if q.reread(ctx) {
		return true
	}
	found := false
	for _, reply := range controlapi.CallAll[usageReply](ctx, q.process.Pool, peersOf(q.process, q.agent), usageMethod, usageRequest{Quotas: true}, probeTimeout) {
		if c := reply.Quotas; c != nil && c.Origin == originOf(m) {
			registers.Learn(register.Register{Key: quotasKey, Version: c.Version, Value: c.Value})
			found = true
		}
	}
	// What this gateway itself has from before a restore is the empty cluster's.
	wasReplaced := q.knownFor.Load() != nil
	return found || (registers.WasInStep() && !wasReplaced)
}

// ownCopy returns nil while the quotas are not known, or may not have committed.
func (q *quotas) ownCopy() *quotasCopy {
	m := q.agent.Map()
	if !q.areKnown(m) {
		return nil
	}
	reg, isNewest := q.mirror.Load().Committed(quotasKey)
	if !isNewest {
		return nil
	}
	return &quotasCopy{Origin: originOf(m), Version: reg.Version, Value: reg.Value}
}
