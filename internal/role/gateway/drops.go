package gateway

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/drop"
	"harborline.example/tidemark/internal/tenant/limit"
)

var errDropsStale = fault.Refused("a drop rule matches some of these series, and this gateway may have missed its removal; retry shortly")

// drops serves the commands that add, list and remove drop rules.
type drops struct{ costs }

func (d drops) mount(s *api.Server) {
	s.MountForTenant("GET /api/v1/drops", api.Read, jsonRoute(d.list))
	s.MountForTenant("POST /api/v1/drops/preview", api.Read, jsonRoute(d.preview))
	s.MountForTenant("POST /api/v1/admin/drops/add", api.Admin, unlessPaused(d.writer, d.add))
	s.MountForTenant("POST /api/v1/admin/drops/remove", api.Admin, unlessPaused(d.writer, d.remove))
}

// ruleOf returns the rule that a request wants to add.
func (d drops) ruleOf(r *http.Request) (tenant.ID, *drop.Rule, error) {
	id, err := tenant.OneOf(r.Context())
	if err != nil {
		return id, nil, err
	}
	rule, err := drop.Parse(r.FormValue("selector"))
	if err != nil {
		return id, nil, err
	}
	isOfNoSeries := func(m *labels.Matcher) bool {
		return m.Name == tenant.Label || m.Name == batch.StreamLabel || d.writer.ReplicaLabels().NamesReplica(m.Name)
	}
	if i := slices.IndexFunc(rule.Matchers, isOfNoSeries); i >= 0 {
		return id, nil, fault.Invalid("a drop rule is for one tenant and for every replica of a pair, so it cannot have the label %s", rule.Matchers[i].Name)
	}
	if m := d.agent.Map(); m != nil && m.Level() < level.Repaired && !pattern.SuitsEarlier(rule.Matchers) {
		return id, nil, fault.Invalid("a gateway of the previous release could ignore this rule, so it needs `tidemark upgrade finalize` first")
	}
	return id, rule, d.checkLevelForLists()
}

func (d drops) add(_ http.ResponseWriter, r *http.Request) (any, error) {
	id, rule, err := d.ruleOf(r)
	if err != nil {
		return nil, err
	}
	_, err = d.edit(r.Context(), id, func(s *limit.Settings, storedBytes int) error { return addListed(&s.Drops, storedBytes, rule.Selector) })
	return drop.Listed{Tenant: id.Name(d.defaultName()), Tally: drop.Tally{Selector: rule.Selector}}, err
}

// remove edits even if the rule is gone. An earlier try may have stored its removal, and failed to tell a silent gateway.
func (d drops) remove(_ http.ResponseWriter, r *http.Request) (any, error) {
	id, err := tenant.OneOf(r.Context())
	if err != nil {
		return nil, err
	}
	rule, err := drop.Parse(r.FormValue("selector"))
	if err != nil {
		return nil, err
	}
	wasListed := false
	_, err = d.edit(r.Context(), id, func(s *limit.Settings, _ int) error {
		wasListed = removeListed(&s.Drops, rule.Selector) || wasListed
		return nil
	})
	name := id.Name(d.defaultName())
	if err == nil && !wasListed {
		err = fmt.Errorf("%w: the tenant %s has no drop rule %.200s; see `tidemark drop list`", api.ErrNotFound, name, rule.Selector)
	}
	return drop.Listed{Tenant: name, Tally: drop.Tally{Selector: rule.Selector}}, err
}

func (d drops) list(_ http.ResponseWriter, r *http.Request) (any, error) {
	scope, err := tenant.Of(r.Context())
	if err != nil {
		return nil, err
	}
	all, err := d.inForce(r.Context())
	if err != nil {
		return nil, err
	}
	replies, silent := d.askAll(r.Context(), usageRequest{Tenants: scope})
	list := drop.List{Drops: []drop.Listed{}, Silent: silent}
	for _, id := range slices.Sorted(maps.Keys(all)) {
		if !scope.Has(id) {
			continue
		}
		for _, tally := range talliesOf(id, all[id].Drops, replies) {
			list.Drops = append(list.Drops, drop.Listed{Tenant: id.Name(d.defaultName()), Tally: tally})
		}
	}
	return list, nil
}

// talliesOf adds up the gateways' counts for each of a tenant's rules.
func talliesOf(id tenant.ID, selectors []string, replies []usageReply) (tallies []drop.Tally) {
	sums := map[string]drop.Tally{}
	for _, reply := range replies {
		for _, tally := range reply.Drops[id] {
			sums[tally.Selector] = tally.Plus(sums[tally.Selector])
		}
	}
	for _, selector := range selectors {
		tallies = append(tallies, cmp.Or(sums[selector], drop.Tally{Selector: selector}))
	}
	return tallies
}

func (q *quotas) ownTallies(scope tenant.Scope) map[tenant.ID][]drop.Tally {
	tallies := map[tenant.ID][]drop.Tally{}
	for id, rules := range q.settings().drops {
		if !scope.Has(id) {
			continue
		}
		for _, selector := range rules.texts {
			tally := drop.Tally{Selector: selector}
			if rule, isParsed := rules.known(selector); isParsed {
				tally = rule.Tally()
			}
			tallies[id] = append(tallies[id], tally)
		}
	}
	return tallies
}

// DropRules implements route.Drops.
func (q *quotas) DropRules(id tenant.ID) *drop.Rules { return q.settings().drops[id].all() }

// ConfirmDrops implements route.Drops. A removal returns only once each gateway has it, or is past its quotasLease.
func (q *quotas) ConfirmDrops(ctx context.Context, id tenant.ID, used *drop.Rules) error {
	if !q.mayDiscard(ctx) {
		return errDropsStale
	}
	current := q.settings()
	if current.drops[id].all() == used {
		return nil
	}
	for _, rule := range used.All {
		if !slices.Contains(current.stored[id].Drops, rule.Selector) {
			return errDropsStale
		}
	}
	return nil
}

// dropCounts is a prometheus.Collector.
type dropCounts struct{ *quotas }

var droppedDesc = prometheus.NewDesc("tidemark_tenant_dropped_samples_total", "Samples that a drop rule has discarded on this gateway.", []string{"tenant", "selector"}, nil)

func (dropCounts) Describe(out chan<- *prometheus.Desc) { out <- droppedDesc }

func (d dropCounts) Collect(out chan<- prometheus.Metric) {
	defaultName := d.defaultName()
	for id, tallies := range d.ownTallies(tenant.All) {
		if string(id) == defaultName { // The default tenant has taken this one's name.
			continue
		}
		for _, tally := range tallies {
			out <- prometheus.MustNewConstMetric(droppedDesc, prometheus.CounterValue, float64(tally.Samples), id.Name(defaultName), tally.Selector)
		}
	}
}
