package gateway

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/model"
	"golang.org/x/sync/singleflight"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/block"
	"harborline.example/tidemark/internal/tenant/drop"
	"harborline.example/tidemark/internal/tenant/limit"
	"harborline.example/tidemark/internal/tenant/usage"
)

var usageMethod = rpc.Method{Name: "gateway.usage", Lane: rpc.Bulk} // usageRequest; usageReply

type usageRequest struct {
	Tenants tenant.Scope `json:"tenants"`
	// Costs asks, of one tenant, for its dashboards and whether Uses were read.
	Costs bool        `json:"costs,omitempty"`
	Uses  []usage.Use `json:"uses,omitempty"`
	// Readers asks, with Costs, for the dashboards that have read the Uses.
	Readers bool `json:"readers,omitempty"`
	// Quotas asks only for those.
	Quotas bool `json:"quotas,omitempty"`
}

type usageReply struct {
	Rates      []tenantRates     `json:"rates,omitempty"`
	Dashboards []usage.Dashboard `json:"dashboards,omitempty"`
	Read       []bool            `json:"read,omitempty"`
	Since      int64             `json:"since,omitempty"`
	Quotas     *quotasCopy       `json:"quotas,omitempty"`
	// Drops is what each tenant's drop rules have discarded, and Readers the dashboards that have read the Uses.
	Drops   map[tenant.ID][]drop.Tally `json:"drops,omitempty"`
	Readers []string                   `json:"readers,omitempty"`
}

type tenantRates struct {
	Tenant tenant.ID `json:"tenant"`
	usage.Rates
	Refusals []usage.Refusal `json:"refusals,omitempty"`
}

// tenants serves the list of tenants, and the command that sets their quotas. It is a prometheus.Collector of their sizes.
type tenants struct {
	*quotas
	reads   *usage.Reads
	readers *usage.Readers
	rulesOf func(tenant.ID) []*ruleset.Group

	weighing singleflight.Group
	kept     atomic.Pointer[keptSizes] // of all tenants, for Collect
}

type keptSizes struct {
	sizes []shardapi.Size
	at    time.Time
}

func (t *tenants) mount(s *api.Server, reader *engine.Engine, now func() time.Time) {
	controlapi.Handle(t.process.Server, usageMethod, func(_ context.Context, req usageRequest, _ []byte) (usageReply, []byte, error) {
		return t.own(req), nil, nil
	})
	t.process.Registry.MustRegister(t)
	s.MountForTenant("GET /api/v1/tenants", api.Read, jsonRoute(t.list))
	s.Mount("POST /api/v1/admin/tenants", api.Admin, jsonRoute(t.set))
	finder := costs{t, reader, now}
	finder.mount(s)
	drops{finder}.mount(s)
	blocks{t}.mount(s)
	s.PromoteBy(t.promoted)
}

func (t *tenants) own(req usageRequest) (reply usageReply) {
	if req.Quotas {
		return usageReply{Quotas: t.ownCopy()}
	}
	if req.Costs {
		reply.Dashboards = t.meter.Dashboards(tenant.ID(req.Tenants))
		reply.Read, reply.Since = t.reads.WereRead(tenant.ID(req.Tenants), req.Uses)
		if req.Readers {
			reply.Readers = t.readers.Of(tenant.ID(req.Tenants), req.Uses)
		}
		return reply
	}
	reply.Drops = t.ownTallies(req.Tenants)
	for id, rates := range t.meter.Rates(req.Tenants) {
		reply.Rates = append(reply.Rates, tenantRates{id, rates, t.meter.Refusals(id)})
	}
	return reply
}

// askAll passes a request to every gateway, and names those that do not answer.
func (t *tenants) askAll(ctx context.Context, req usageRequest) (replies []usageReply, silent []string) {
	peers := peersOf(t.process, t.agent)
	answers := controlapi.CallAll[usageReply](ctx, t.process.Pool, peers, usageMethod, req, peerTimeout)
	silent = []string{}
	for _, peer := range peers {
		if _, answered := answers[peer.ID]; !answered {
			silent = append(silent, string(peer.ID))
		}
	}
	return append(slices.Collect(maps.Values(answers)), t.own(req)), silent
}

// sizesOf may add those of other tenants.
func (t *tenants) sizesOf(ctx context.Context, scope tenant.Scope) ([]shardapi.Size, error) {
	if scope.IsSeveral() {
		scope = tenant.All
	}
	done := t.weighing.DoChan(string(scope), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), countTimeout)
		defer cancel()
		sizes, _, err := t.weigh(ctx, scope, shardapi.LookupRequest{Kind: shardapi.LookupTenantSizes})
		if err == nil && scope == tenant.All {
			t.kept.Store(&keptSizes{sizes: sizes, at: time.Now()})
		}
		return sizes, err
	})
	select {
	case result := <-done:
		return result.Val.([]shardapi.Size), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// list has the tenants that have live series or a quota, or have lately written or asked anything.
func (t *tenants) list(_ http.ResponseWriter, r *http.Request) (any, error) {
	scope, err := tenant.Of(r.Context())
	if err != nil {
		return nil, err
	}
	limits, err := t.inForce(r.Context())
	if err != nil {
		return nil, err
	}
	sizes, err := t.sizesOf(r.Context(), scope)
	if err != nil {
		return nil, err
	}
	lines := map[tenant.ID]*usage.Tenant{}
	lineOf := func(id tenant.ID) *usage.Tenant {
		lines[id] = cmp.Or(lines[id], &usage.Tenant{Name: id.Name(t.defaultName())})
		return lines[id]
	}
	for _, size := range sizes {
		line := lineOf(tenant.ID(size.Name))
		line.Series = size.Active
		line.Bytes = size.Bytes
	}
	for id := range limits {
		if id != limit.Defaults {
			lineOf(id)
		}
	}
	replies, silent := t.askAll(r.Context(), usageRequest{Tenants: scope})
	for _, reply := range replies {
		for _, x := range reply.Rates {
			const oncePerDay = 1.0 / 86400
			if x.Samples+x.Queries > oncePerDay || len(x.Refusals) > 0 {
				line := lineOf(x.Tenant)
				line.Rates = line.Plus(x.Rates)
				line.Refusals = usage.Latest(append(line.Refusals, x.Refusals...))
			}
		}
	}
	list := usage.List{Tenants: []usage.Tenant{}, DefaultQuota: limits[limit.Defaults].Quota, Silent: silent}
	list.DefaultPromoted = limits[limit.Defaults].Promoted.Last()
	for id, line := range lines {
		if !scope.Has(id) {
			continue
		}
		line.Quota = limits[id].Or(list.DefaultQuota)
		line.Drops = talliesOf(id, limits[id].Drops, replies)
		line.Blocked = limits[id].Blocked
		line.Promoted = limits[id].Promoted.Last()
		line.AboveQuota = line.Quota.Series > 0 && line.Series > line.Quota.Series
		if line.AboveQuota {
			line.AboveSince = t.aboveSince(id, line.Quota)
		}
		list.Tenants = append(list.Tenants, *line)
	}
	slices.SortFunc(list.Tenants, func(a, b usage.Tenant) int {
		return cmp.Or(cmp.Compare(b.Series, a.Series), cmp.Compare(a.Name, b.Name))
	})
	return list, nil
}

// aboveSince returns 0 until the tenant's home has saved that time.
func (t *tenants) aboveSince(id tenant.ID, quota limit.Quota) (ms int64) {
	s := t.Saved(id)
	if s.Quota != quota.Series || s.AboveSince.IsZero() {
		return 0
	}
	return s.AboveSince.UnixMilli()
}

// set changes those parts of a quota that the request has, and the promoted attributes. A restore also adds drop rules and blocked queries, in the same edit.
func (t *tenants) set(_ http.ResponseWriter, r *http.Request) (any, error) {
	m := t.agent.Map()
	if m.Tenant() == "" {
		return nil, errNotJoined
	}
	const unchanged, most = -1, 1 << 50
	series, badSeries := numberOf(r, "series", 0, most, unchanged)
	perMetric, badPerMetric := numberOf(r, "series_per_metric", 0, most, unchanged)
	rate, badRate := numberOf(r, "samples_per_second", 0, most, unchanged)
	retention, badRetention := int64(unchanged), error(nil)
	if text := r.FormValue("retention"); text != "" {
		retention, badRetention = tenantRetention(text, m)
	}
	id, badName := t.ownerOfQuota(r)
	if err := cmp.Or(badName, badSeries, badPerMetric, badRate, badRetention); err != nil {
		return nil, err
	}
	if (id == limit.Defaults || perMetric > 0) && m.Level() < level.Grown {
		return nil, fault.Invalid("a default quota and a limit for each metric need `tidemark upgrade finalize` first")
	}
	added, err := t.listsOf(r, id)
	if err != nil {
		return nil, err
	}
	promote, err := t.promotionOf(r)
	if err != nil {
		return nil, err
	}
	set, err := t.edit(r.Context(), id, func(q *limit.Settings, storedBytes int) error {
		for field, value := range map[*int64]int64{
			&q.Series: int64(series), &q.SeriesPerMetric: int64(perMetric), &q.SamplesPerSecond: int64(rate), &q.Retention: retention,
		} {
			if value != unchanged {
				*field = value
			}
		}
		return cmp.Or(addListed(&q.Drops, storedBytes, added.Drops...), addListed(&q.Blocked, storedBytes, added.Blocked...), promote(q, storedBytes))
	})
	reply := usage.Set{Quota: set.Quota, Promoted: set.Promoted.Last()}
	if inForce := set.Or(t.all()[limit.Defaults]); inForce != set.Quota {
		reply.InForce = &inForce
	}
	return reply, err
}

// listsOf returns the drop rules and the blocked queries in a request's form, which must have been parsed.
func (t *tenants) listsOf(r *http.Request, id tenant.ID) (lists limit.Settings, _ error) {
	for _, selector := range r.Form["drop"] {
		rule, err := drop.Parse(selector)
		if err != nil {
			return lists, err
		}
		lists.Drops = append(lists.Drops, rule.Selector)
	}
	for _, text := range r.Form["block"] {
		query, err := block.Parse(text)
		if err != nil {
			return lists, err
		}
		lists.Blocked = append(lists.Blocked, query.Text)
	}
	switch {
	case lists.IsZero():
		return lists, nil
	case id == limit.Defaults:
		return lists, fault.Invalid("drop rules and blocked queries are for one tenant, so the default quota has none")
	}
	return lists, t.checkLevelForLists()
}

// ownerOfQuota returns the tenant that a request names, or limit.Defaults.
func (t *tenants) ownerOfQuota(r *http.Request) (tenant.ID, error) {
	name := r.FormValue("name")
	if r.FormValue("default") == "true" {
		if name != "" {
			return "", fault.Invalid("give a tenant's name or default=true, not both")
		}
		return limit.Defaults, nil
	}
	if err := tenant.CheckName(name); err != nil {
		return "", fault.Invalid("%w", err)
	}
	defaultName, err := t.agent.DefaultTenant(r.Context())
	return tenant.Named(name, defaultName), err
}

func tenantRetention(text string, m *cluster.Map) (ms int64, _ error) {
	length, err := model.ParseDuration(text)
	if err != nil {
		return 0, fault.Invalid("retention: %w", err)
	}
	ms = time.Duration(length).Milliseconds()
	if ms > m.Retention {
		return 0, fault.Invalid("no tenant can keep samples for longer than the cluster's %s: raise that first, with `tidemark retention`",
			model.Duration(time.Duration(m.Retention)*time.Millisecond))
	}
	return ms, nil
}

var (
	tenantSeriesDesc = prometheus.NewDesc("tidemark_tenant_series", "A tenant's series that have not ended, in the whole cluster.", []string{"tenant"}, nil)
	tenantQuotaDesc  = prometheus.NewDesc("tidemark_tenant_series_quota", "A tenant's quota of series, if it has one.", []string{"tenant"}, nil)
	tenantBytesDesc  = prometheus.NewDesc("tidemark_tenant_bytes", "An estimate of one copy of a tenant's files.", []string{"tenant"}, nil)
)

func (t *tenants) Describe(out chan<- *prometheus.Desc) {
	out <- tenantSeriesDesc
	out <- tenantQuotaDesc
	out <- tenantBytesDesc
}

// Collect gives the sizes on only one gateway, so that they add up. It never waits for the nodes: it gives the last count,
// and has another made if that is ten seconds old.
func (t *tenants) Collect(out chan<- prometheus.Metric) {
	if home, _ := t.homeOf(tenant.Default); home.ID != t.process.Self.ID || !t.hasTenants() {
		return
	}
	kept := t.kept.Load()
	if kept == nil || time.Since(kept.at) > 10*time.Second {
		go func() { _, _ = t.sizesOf(context.Background(), tenant.All) }() // After a failure the next scrape tries again.
	}
	if kept == nil || time.Since(kept.at) > 10*time.Minute {
		return
	}
	defaultName := t.defaultName()
	for _, size := range kept.sizes {
		if size.Name == defaultName { // The default tenant has taken this one's name.
			continue
		}
		name := tenant.ID(size.Name).Name(defaultName)
		out <- prometheus.MustNewConstMetric(tenantSeriesDesc, prometheus.GaugeValue, float64(size.Active), name)
		out <- prometheus.MustNewConstMetric(tenantBytesDesc, prometheus.GaugeValue, float64(size.Bytes), name)
		if quota := t.of(tenant.ID(size.Name)).Series; quota > 0 {
			out <- prometheus.MustNewConstMetric(tenantQuotaDesc, prometheus.GaugeValue, float64(quota), name)
		}
	}
}

// hasTenants reports whether there is a quota, or this gateway has met any tenant but the default one.
func (t *tenants) hasTenants() bool {
	met := t.meter.Rates(tenant.All)
	delete(met, tenant.Default)
	return len(met)+len(t.all()) > 0
}
