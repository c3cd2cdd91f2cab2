package ruleapi

import (
	"cmp"
	"context"
	"net/url"
	"slices"
	"strings"

	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/tenant"
)

// overviewItems bounds each list of an overview.
const overviewItems = 100

// overview is what the status page shows, which /api/v1/rules could give only in many megabytes.
type overview struct {
	Total   int           `json:"total_rules"`
	Failing int           `json:"failing"`
	Firing  int           `json:"firing"`
	Pending int           `json:"pending"`
	Rules   []placedRule  `json:"rules"`  // failing ones first, and then the slowest
	Alerts  []placedAlert `json:"alerts"` // firing ones first, and the newest first
}

type placedRule struct {
	Namespace string `json:"namespace"`
	Group     string `json:"group"`
	Tenant    string `json:"tenant,omitempty"`
	Rule
}

type placedAlert struct {
	Tenant string `json:"tenant,omitempty"`
	Alert
}

type tenantsAlert struct {
	tenant string
	*alert.Alert
}

// overview describes the rules whose namespace, group or name contains the parameter search.
func (x Routes) overview(ctx context.Context, form url.Values) (any, error) {
	all, err := x.status(ctx)
	if err != nil {
		return nil, err
	}
	search := strings.ToLower(strings.TrimSpace(form.Get("search")))
	found := func(name string) bool { return strings.Contains(strings.ToLower(name), search) }
	var failing, healthy []placedRule
	var alerts []tenantsAlert
	for _, g := range all {
		for _, r := range g.Rules {
			if !found(r.Name) && !found(g.Key.Name) && !found(g.Key.Namespace.Name) {
				continue
			}
			state := g.State.Of(r)
			for i := range state.Alerts {
				alerts = append(alerts, tenantsAlert{g.Key.Namespace.Tenant, &state.Alerts[i]})
			}
			placed := placedRule{tenant.ID(g.Key.Namespace.Tenant).Mark(g.Key.Namespace.Name), g.Key.Name, g.Key.Namespace.Tenant, ruleOf(r, state)}
			if state.Error != "" {
				failing = append(failing, placed)
			} else {
				healthy = append(healthy, placed)
			}
		}
	}
	slices.SortFunc(healthy, func(a, b placedRule) int { return cmp.Compare(b.EvaluationTime, a.EvaluationTime) })
	slices.SortStableFunc(alerts, func(a, b tenantsAlert) int {
		return cmp.Or(cmp.Compare(b.FiredAt, a.FiredAt), cmp.Compare(b.ActiveAt, a.ActiveAt))
	})

	o := overview{Total: len(failing) + len(healthy), Failing: len(failing)}
	o.Rules = append([]placedRule{}, firstItems(append(failing, firstItems(healthy)...))...)
	o.Alerts = []placedAlert{}
	for _, a := range firstItems(alerts) {
		o.Alerts = append(o.Alerts, placedAlert{a.tenant, appendAlerts(nil, []alert.Alert{*a.Alert})[0]})
	}
	for _, a := range alerts {
		if a.State() == alert.Firing {
			o.Firing++
		}
	}
	o.Pending = len(alerts) - o.Firing
	return o, nil
}

func firstItems[T any](list []T) []T { return list[:min(len(list), overviewItems)] }
