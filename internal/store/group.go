package store

import (
	"cmp"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/tenant"
)

// Group is the series of one metric from one job, by hashes that are never 0. Nodes save and exchange these hashes.
type Group struct{ Job, Metric uint64 }

// GroupOf returns a series' group.
func GroupOf(lset labels.Labels) Group {
	return groupOf(lset.Get(model.MetricNameLabel), lset.Get(model.JobLabel))
}

func groupOf(metric, job string) Group {
	g := Group{xxhash.Sum64String(job) | 1, xxhash.Sum64String(metric) | 1}
	if id := tenant.OfMetric(metric); id != tenant.Default { // Such a job is even, and its high half is the tenant's.
		g.Job = (xxhash.Sum64String(string(id))|1)<<32 | g.Job&(1<<32-2)
	}
	return g
}

// Tenant returns a hash, which is 0 for the default tenant.
func (g Group) Tenant() uint32 {
	if g.Job%2 == 1 {
		return 0
	}
	return uint32(g.Job >> 32)
}

// Compare orders groups by their hashes.
func (g Group) Compare(o Group) int {
	return cmp.Or(cmp.Compare(g.Job, o.Job), cmp.Compare(g.Metric, o.Metric))
}

// Count is the Weight of some series.
type Count struct {
	Resident int64 // all that are in memory
	Counted  int64 // those with no stale marker, for which a sample has arrived in the last five minutes
	Newborn  int64 // those of Counted that have only one sample
	Overdue  int64 // those of Counted whose newest sample was over five minutes old at their last recount or Review
}

// Plus returns c with o added so many times.
func (c Count) Plus(o Count, times int64) Count {
	return Count{c.Resident + times*o.Resident, c.Counted + times*o.Counted, c.Newborn + times*o.Newborn, c.Overdue + times*o.Overdue}
}

// Change is by how much a group's Count has changed.
type Change struct {
	Group Group
	Count
	Born bool // a sender has added the series, which were not in memory
}

// Late describes series that take room only because their samples came late. Its times are those by which the series would
// have given that room up, had the samples come on time, or math.MaxInt64.
type Late struct {
	Group     Group
	Weight    int64
	EndsAt    int64 // leaves Count.Counted
	RetiresAt int64 // leaves Count.Resident
}

// A Counter follows a shard's counts. It is called under the shard's lock, and must not keep the slices.
type Counter func([]Change, []Late)
