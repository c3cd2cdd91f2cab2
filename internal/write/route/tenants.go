package route

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/tenant"
)

// scopeOf returns the tenant for which a request writes or deletes.
func (w *Writer) scopeOf(ctx context.Context) (tenant.Scope, error) {
	scope, err := w.cfg.Tenants.Of(ctx)
	if scope.IsSeveral() {
		return scope, tenant.ErrSeveral
	}
	return scope, err
}

// keyByTenant tells apart the series and the metadata that several tenants send in the same bytes.
func (r *Request) keyByTenant() {
	const tenantSpace = 4 // keeps these keys apart from those of an origin
	if r.scope == tenant.Default.Scope() {
		return
	}
	key := r.w.hasher.Sum([]byte(r.scope)).With(tenantSpace)
	for i := range r.series {
		r.series[i].key = r.series[i].key.Then(key)
	}
	for i := range r.announced {
		r.announced[i].key = r.announced[i].key.Then(key)
	}
}

// storedLabels returns the series that r.list stands for.
func (r *Request) storedLabels() (labels.Labels, error) {
	owner := r.scope
	isName := func(l labels.Label) bool { return l.Name == model.MetricNameLabel }
	if i := slices.IndexFunc(r.list, isName); i >= 0 && r.scope == tenant.All { // The limits are on what the tenant wrote.
		if _, err := r.scope.StoredName(r.list[i].Value); err != nil {
			return labels.EmptyLabels(), err
		}
		id, metric := tenant.Split(r.list[i].Value)
		owner = id.Scope()
		r.list[i].Value = metric
	}
	lset, err := canonical(r.list, &r.scratch)
	if err != nil {
		return lset, err
	}
	return owner.Store(lset)
}

// Quotas counts what tenants write. An operator's restore of all tenants is not counted.
type Quotas interface {
	// Spend counts the samples of a request.
	Spend(id tenant.ID, samples int)
	// SeriesQuota returns 0 if a tenant has none.
	SeriesQuota(tenant.ID) int64
	// Refuse reports, for each of some stored series and its shard, whether it is new and does not fit in a quota. It may return nil if all fit.
	Refuse(id tenant.ID, quota int64, series []labels.Labels, shards []cluster.ShardID) []bool
}

// errSeriesQuota begins with the text of ErrSeriesLimit, on which an import waits for its earlier series to retire.
var errSeriesQuota = errors.New(ErrSeriesLimit.Error() + ": the tenant is at its quota")

func (r *Request) spend() {
	if id, err := r.scope.One(); err == nil && r.w.cfg.Quotas != nil {
		r.w.cfg.Quotas.Spend(id, len(r.floats)+len(r.histograms))
	}
}

// keepToQuota rejects those defines, from an index on, for which the tenant has no room.
func (r *Request) keepToQuota(from int) {
	quotas, defines := r.w.cfg.Quotas, r.defines[from:]
	id, err := r.scope.One()
	if err != nil || quotas == nil || len(defines) == 0 {
		return
	}
	quota := quotas.SeriesQuota(id)
	if quota == 0 {
		return
	}
	lsets, shards := make([]labels.Labels, len(defines)), make([]cluster.ShardID, len(defines))
	for i, d := range defines {
		lsets[i] = d.lset
		shards[i] = r.series[d.series].shard
	}
	refused := quotas.Refuse(id, quota, lsets, shards)
	if refused == nil {
		return
	}
	for i, d := range defines {
		r.series[d.series].bad = refused[i]
	}
	r.defines = slices.DeleteFunc(r.defines, func(d define) bool { return r.series[d.series].bad })
	r.rejectBad("series_quota", fmt.Errorf("%w of %d series", errSeriesQuota, quota))
}
