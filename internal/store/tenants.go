package store

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/tenant"
)

// A tenant is a part of a metric's name, so matchers alone keep tenants apart. This file only saves time: with it, a selector
// that names no metric costs what its own tenant's series cost, and a deletion costs other tenants no summary or cached result.

func (l *liveSet) linkToTenant(m *metric) {
	if l.byTenant == nil {
		l.byTenant = map[tenant.ID]*metric{}
	}
	id := tenant.OfMetric(m.name)
	m.ofTenant = l.byTenant[id]
	l.byTenant[id] = m
}

// metricsOf returns a list that the caller must not modify.
func (l *liveSet) metricsOf(id tenant.ID) (metrics []*metric) {
	first := l.byTenant[id]
	if first != nil && len(l.byTenant) == 1 {
		return l.metrics
	}
	for m := first; m != nil; m = m.ofTenant {
		metrics = append(metrics, m)
	}
	return metrics
}

// cutBoundary returns the matchers other than a tenant's boundary, if they have one.
func cutBoundary(ms []*labels.Matcher) (_ tenant.ID, rest []*labels.Matcher, found bool) {
	for i, m := range ms {
		if id, ok := tenant.BoundaryOf(m); ok {
			return id, slices.Concat(ms[:i], ms[i+1:]), true
		}
	}
	return tenant.Default, ms, false
}

// HasSeriesOf reports whether a tenant has any series here, live or retired.
func (sh *Shard) HasSeriesOf(id tenant.ID) (bool, error) {
	metrics := ListValues(segment.NameLabel).WithAllLive()
	err := sh.List(metrics, []*labels.Matcher{id.Boundary()}, math.MinInt64, math.MaxInt64)
	return len(metrics.found) > 0, err
}

// valuesOfTenant is Values. It does not let a tenant's boundary turn a read of the label index into one of every page.
func valuesOfTenant(f *shardfile.File, label string, ms []*labels.Matcher, in segment.Range, visit func(string)) (complete bool, _ error) {
	id, rest, bounded := cutBoundary(ms)
	if !bounded || (label == segment.NameLabel && !slices.ContainsFunc(rest, notOnName)) {
		return f.Values(label, ms, in, visit)
	}
	isDefaults, err := f.HasOnlyDefault()
	if err != nil || (isDefaults && id != tenant.Default) {
		return false, err
	}
	if isDefaults {
		return f.Values(label, rest, in, visit)
	}
	return f.Values(label, ms, in, visit)
}

// deleter says that one tenant has made all the deletions after some index, up to a position. It is in no file.
type deleter struct {
	id    tenant.ID
	after uint64
	upTo  cluster.Position
}

// tenantOf returns the only tenant whose series a deletion can select, if there is one.
func tenantOf(d *batch.Deletion) (tenant.ID, bool) {
	var ids []tenant.ID
	for _, ms := range d.Selectors {
		id, isOfOne := tenant.Within(ms)
		if !isOfOne {
			return tenant.Default, false
		}
		ids = append(ids, id)
	}
	if len(slices.Compact(ids)) != 1 {
		return tenant.Default, false
	}
	return ids[0], true
}

// noteDeleter comes just before a deletion is recorded. The caller holds mu.
func (sh *Shard) noteDeleter(pos cluster.Position, d *batch.Deletion) {
	id, isOfOne := tenantOf(d)
	if !isOfOne {
		return
	}
	if !sh.knowsDeleter() || sh.deleter.id != id {
		sh.deleter = deleter{id: id, after: sh.deletions.LastSeen()}
	}
	sh.deleter.upTo = pos
}

func (sh *Shard) knowsDeleter() bool {
	last := sh.deletions.LastSeen()
	return last != 0 && sh.deleter.upTo.Index == last && sh.history.Holds(sh.deleter.upTo)
}

// lastDeletionFor returns an index after which no entry has deleted samples of a metric. Metric "" means any. The caller holds mu.
func (sh *Shard) lastDeletionFor(metric string) uint64 {
	if metric != "" && sh.knowsDeleter() && tenant.OfMetric(metric) != sh.deleter.id {
		return sh.deleter.after
	}
	return sh.deletions.LastSeen()
}
