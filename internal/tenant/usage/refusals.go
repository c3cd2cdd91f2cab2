package usage

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/tidemark/internal/tenant"
)

// refusalsListedFor is how long after a refusal the list of tenants still has it.
const refusalsListedFor = 15 * time.Minute

// A Refusal is the last write that one of a tenant's quotas refused, in whole or in part.
type Refusal struct {
	Quota string `json:"quota"` // "series" or "samples"
	At    int64  `json:"at_ms"`
	Why   string `json:"why"` // as the sender was told
}

// Latest returns the newest refusal of each quota.
func Latest(all []Refusal) []Refusal {
	sorted := slices.SortedFunc(slices.Values(all), func(a, b Refusal) int {
		return cmp.Or(cmp.Compare(a.Quota, b.Quota), cmp.Compare(b.At, a.At))
	})
	return slices.CompactFunc(sorted, func(a, b Refusal) bool { return a.Quota == b.Quota })
}

// Refused notes a refusal, in place of that quota's last one.
func (m *Meter) Refused(id tenant.ID, quota, why string) {
	now := m.now()
	m.mu.Lock()
	defer m.mu.Unlock()
	t := tallyOf(m.tenants, id)
	t.refusals = slices.DeleteFunc(t.refusals, func(r Refusal) bool { return r.Quota == quota })
	t.refusals = append(t.refusals, Refusal{Quota: quota, At: now.UnixMilli(), Why: why})
}

// Refusals returns a tenant's recent ones.
func (m *Meter) Refusals(id tenant.ID) []Refusal {
	oldest := m.now().Add(-refusalsListedFor).UnixMilli()
	m.mu.Lock()
	defer m.mu.Unlock()
	t, found := m.tenants.Peek(id)
	if !found {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(t.refusals), func(r Refusal) bool { return r.At < oldest })
}
