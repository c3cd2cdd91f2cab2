package route

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/fault"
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

// checkTenantsName refuses a request whose tenant's name has become the default tenant's, or may be about to. The nodes would too.
func (r *Request) checkTenantsName() error {
	reserved := r.w.cfg.Source.Map().ReservedTenants()
	if r.scope != tenant.Default.Scope() && slices.Contains(reserved[:], string(r.scope)) {
		return fault.Refused("--default-tenant is giving the name %s to the default tenant; retry shortly", r.scope)
	}
	return nil
}

var errDefaultsName = errors.New("the default tenant's metrics are stored under their own names")

// keyByTenant tells apart the series and the metadata that several tenants send in the same bytes.
func (r *Request) keyByTenant() {
	const tenantSpace = 4 // keeps these keys apart from those of an origin
	if r.scope == tenant.Default.Scope() {
		return
	}
	key := r.w.hasher.Sum([]byte(r.scope)).With(tenantSpace)
	for i := 0; i < len(r.series) && !r.isKeyed(); i++ {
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
		if id != tenant.Default && string(id) == r.w.cfg.Source.Map().Tenant() {
			return labels.EmptyLabels(), errDefaultsName
		}
		owner = id.Scope()
		r.list[i].Value = metric
	}
	lset, err := canonical(r.list, &r.scratch)
	if err != nil {
		return lset, err
	}
	return owner.Store(lset)
}
