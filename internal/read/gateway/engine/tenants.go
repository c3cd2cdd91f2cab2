package engine

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/tenant"
)

// The engine reads from the nodes in three ways: leaves, raw samples and look-ups. Package split confines the leaves to the
// request's tenants, and this file the other two. It also gives all three results the names that the tenants wrote.

// prepareFor is prepare for a request that has just arrived.
func (e *Engine) prepareFor(ctx context.Context, req Request) (_ *query, _ Request, err error) {
	if req.scope, err = e.cfg.Tenants.Of(ctx); err != nil {
		return nil, req, err
	}
	if req.scope == tenant.All { // Its summaries would belong to no tenant.
		req.Exact = true
	}
	if req.scope.IsSeveral() { // The plan would show the name to each of them.
		req.Dashboard = ""
	}
	if tenant.SeesExpired(ctx) { // No other gateway may answer it.
		req.Exact = true
	}
	q, req, err := e.prepare(req)
	if err == nil && len(q.Parts) > 0 {
		req.floors, err = e.floorsFor(ctx, req.scope)
		req.floors.common = req.commonFloor
	}
	req.reachesExpired = err == nil && e.reachesExpired(q, req)
	return q, req, err
}

// scoped tells apart equal texts of different tenants. It leaves the default tenant's as they are.
func scoped(scope tenant.Scope, text string) string {
	if scope == tenant.Default.Scope() || text == "" {
		return text
	}
	return string(scope) + "\xff" + text
}

// show makes a leaf's answer what the request's tenants are to see.
func (r *run) show(part int, a *gather.Answer) error {
	if err := cmp.Or(r.e.checkFloors(r.req.floors), r.dropExpired(part, a)); err != nil {
		return err
	}
	scope := r.req.scope
	if scope.ShowsStored() {
		return nil
	}
	asked := r.q.Parts[part].Asked
	ranks := asked.Op == leaf.TopK || asked.Op == leaf.BottomK
	hasName := asked.GroupsBy(model.MetricNameLabel) || (ranks && !asked.DropName)
	if !hasName && !scope.IsSeveral() {
		return nil
	}
	owner := r.q.Parts[part].Leaf.Tenant()
	byTenant := ranks || asked.GroupsBy(tenant.Label)
	m, err := r.spread(&a.Result)
	for i := range m {
		m[i].Metric = scope.ShowGroup(owner, m[i].Metric, byTenant)
	}
	return err
}

func (r *run) spread(res *partial.Result) (promql.Matrix, error) {
	if w := res.Window; w != nil {
		if err := r.memory.charge(w.Len() * w.Grid.N * pointBytes); err != nil {
			return nil, err
		}
	}
	return res.Spread(), nil
}

// samples fetches the raw samples of a selector as the query has it.
func (r *run) samples(ctx context.Context, req shardapi.SamplesRequest, charge func(int) error) (gather.Raw, error) {
	all := gather.Raw{Applied: math.MaxUint64, Floor: math.MinInt64}
	selectors, err := r.req.scope.Select(req.Matchers)
	if err != nil {
		return all, err
	}
	if err := r.e.patterns.Ready(ctx, r.req.scope, sched.Fresh, selectors...); err != nil {
		return all, err
	}
	start := req.Start
	for _, req.Matchers = range selectors {
		floor := r.req.floors.floorOf(tenant.OfSelector(req.Matchers))
		all.Floor = max(all.Floor, floor)
		req.Start = max(start, floor)
		r.e.noteRead(ctx, r.req.scope, req.Matchers, nil, true)
		raw, err := r.e.gatherer.Samples(ctx, req, charge)
		if err := cmp.Or(err, r.e.checkFloors(r.req.floors)); err != nil {
			return all, err
		}
		all.Series = append(all.Series, raw.Series...)
		all.Applied = min(all.Applied, raw.Applied)
		all.Floor = max(all.Floor, raw.Floor)
		all.Floors = all.Floors.With(raw.Floors)
		all.Suspects = all.Suspects.With(raw.Suspects...)
		all.Shards += raw.Shards
	}
	for i := range all.Series {
		all.Series[i].Labels = r.req.scope.Show(all.Series[i].Labels)
	}
	return all, nil
}

// lookup returns replies that have only what is the request's tenants'.
func (e *Engine) lookup(ctx context.Context, kind shardapi.LookupKind, name string, l Lookup) ([]*shardapi.LookupResponse, error) {
	scope, err := e.cfg.Tenants.Of(ctx)
	if err != nil {
		return nil, err
	}
	if l.Matchers, err = scope.SelectAny(l.Matchers); err != nil {
		return nil, err
	}
	if !scope.IsSeveral() {
		return e.lookupIn(ctx, scope, scope, kind, name, l)
	}
	byTenant := map[tenant.ID][][]*labels.Matcher{}
	for _, ms := range l.Matchers {
		id := tenant.OfSelector(ms)
		byTenant[id] = append(byTenant[id], ms)
	}
	var all []*shardapi.LookupResponse
	for _, id := range slices.Sorted(maps.Keys(byTenant)) {
		l.Matchers = byTenant[id]
		replies, err := e.lookupAmong(ctx, scope, id, kind, name, l)
		if err != nil {
			return nil, err
		}
		all = append(all, replies...)
	}
	return all, nil
}

// lookupAmong is lookup for one of several tenants, whose series have tenant.Label.
func (e *Engine) lookupAmong(ctx context.Context, scope tenant.Scope, id tenant.ID, kind shardapi.LookupKind, name string, l Lookup) ([]*shardapi.LookupResponse, error) {
	listsTenants := kind == shardapi.LookupLabelValues && name == tenant.Label
	if kind == shardapi.LookupLabelValues {
		name = cmp.Or(scope.StoredLabel(name), model.MetricNameLabel)
	}
	replies, err := e.lookupIn(ctx, scope, id.Scope(), kind, name, l)
	for _, r := range replies {
		switch {
		case len(r.Strings) == 0:
		case listsTenants:
			r.Strings = []string{scope.NameOf(id)}
		case kind == shardapi.LookupLabelNames:
			for i, stored := range r.Strings {
				r.Strings[i] = tenant.Displaced(stored)
			}
			slices.Sort(r.Strings)
			r.Strings = union(r.Strings, []string{tenant.Label}, strings.Compare)
		}
	}
	return replies, err
}

// lookupIn takes stored selectors of owner, and shows the replies as scope does.
func (e *Engine) lookupIn(ctx context.Context, scope, owner tenant.Scope, kind shardapi.LookupKind, name string, l Lookup) (_ []*shardapi.LookupResponse, err error) {
	listsMetrics := kind == shardapi.LookupLabelValues && name == model.MetricNameLabel
	if kind == shardapi.LookupMetadata && name != "" {
		if name, err = owner.StoredName(name); err != nil {
			return nil, fault.Invalid("%w", err)
		}
	}
	retained, err := e.floorsFor(ctx, scope)
	if err != nil {
		return nil, err
	}
	l.Start = max(l.Start, retained.floorOf(tenant.ID(owner)))
	e.noteLookup(ctx, scope, kind, name, l)
	replies, err := e.lookupStored(ctx, scope, kind, name, l)
	err = cmp.Or(err, e.checkFloors(retained))
	if scope.ShowsStored() {
		return replies, err
	}
	for _, r := range replies {
		for i := range r.Series {
			r.Series[i] = scope.Show(r.Series[i])
		}
		for i := range r.Exemplars {
			r.Exemplars[i].Labels = scope.Show(r.Exemplars[i].Labels)
		}
		for i := range r.Metadata {
			r.Metadata[i].Metric = tenant.Metric(r.Metadata[i].Metric)
		}
		for i := 0; listsMetrics && i < len(r.Strings); i++ {
			r.Strings[i] = tenant.Metric(r.Strings[i])
		}
		if scope.IsSeveral() { // The new label can change the order.
			slices.SortFunc(r.Series, labels.Compare)
			slices.SortFunc(r.Exemplars, exemplar.Series.Compare)
		}
	}
	return replies, err
}
