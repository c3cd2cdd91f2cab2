package gateway

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/drop"
	"harborline.example/tidemark/internal/tenant/usage"
)

const (
	// previewTimeout is short, since a drop rule is most needed while the cluster is too busy to count.
	previewTimeout = 10 * time.Second
	// A preview shows so many metrics and series.
	previewMetrics, previewExamples = 10, 3
)

// preview fails only for a bad request. What it cannot find out goes into drop.Preview.Unknown.
func (d drops) preview(_ http.ResponseWriter, r *http.Request) (any, error) {
	id, rule, err := d.ruleOf(r)
	if err != nil {
		return nil, err
	}
	p := drop.Preview{Tenant: id.Name(d.defaultName()), Selector: rule.Selector}
	if err := d.findSeries(r.Context(), rule, &p); err != nil {
		p.Unknown = append(p.Unknown, fmt.Sprintf("the series cannot be listed: %.500v", err))
	}
	metrics := slices.Clone(rule.Metrics())
	for _, m := range p.Metrics {
		metrics = append(metrics, m.Name)
	}
	slices.Sort(metrics)
	metrics = slices.Compact(metrics)
	p.Metrics = p.Metrics[:min(len(p.Metrics), previewMetrics)]

	d.findReaders(r.Context(), id, metrics, &p)
	p.Rules = namesOfRules(d.rulesOf(id), func(reader *ruleset.Rule) bool {
		return slices.ContainsFunc(reader.Selectors, func(s ruleset.Selector) bool { return !rule.Spares(s.Matchers) && s.AllowsAny(metrics) })
	})
	return p, nil
}

func (d drops) findSeries(ctx context.Context, rule *drop.Rule, p *drop.Preview) error {
	ctx, cancel := context.WithTimeout(engine.Unnoted(ctx), previewTimeout)
	defer cancel()
	now := d.now().UnixMilli()
	res, err := d.engine.Query(ctx, engine.Request{Query: fmt.Sprintf("count by (__name__) (%s)", rule.Selector), End: now, Exact: true})
	if err != nil {
		return err
	}
	for _, count := range res.Value.(promql.Vector) {
		p.Metrics = append(p.Metrics, drop.Metric{Name: count.Metric.Get(model.MetricNameLabel), Series: int64(count.F)})
		p.Series += int64(count.F)
	}
	slices.SortFunc(p.Metrics, func(a, b drop.Metric) int {
		return cmp.Or(cmp.Compare(b.Series, a.Series), cmp.Compare(a.Name, b.Name))
	})

	lookup := engine.Lookup{Matchers: [][]*labels.Matcher{rule.Matchers}, Start: now - engine.DefaultLookback, End: now, Limit: previewExamples}
	examples, err := d.engine.Series(ctx, lookup)
	for _, series := range examples[:min(len(examples), previewExamples)] {
		p.Examples = append(p.Examples, series.String())
	}
	return err
}

// findReaders asks every gateway who has read some metrics.
func (d drops) findReaders(ctx context.Context, id tenant.ID, metrics []string, p *drop.Preview) {
	var uses []usage.Use
	for _, metric := range metrics {
		if stored, err := id.StoredName(metric); err == nil {
			uses = append(uses, usage.Use{Metric: stored})
		}
	}
	replies, silent := d.askAll(ctx, usageRequest{Tenants: id.Scope(), Costs: true, Readers: true, Uses: uses})
	for _, reply := range replies {
		p.Dashboards = append(p.Dashboards, reply.Readers...)
		p.WasRead = p.WasRead || slices.Contains(reply.Read, true)
		p.ReadSince = max(p.ReadSince, reply.Since)
	}
	slices.Sort(p.Dashboards)
	p.Dashboards = slices.Compact(p.Dashboards)
	for _, gateway := range silent {
		p.Unknown = append(p.Unknown, fmt.Sprintf("the gateway %s does not say what it has been asked", gateway))
	}
}

// namesOfRules returns those of the chosen rules as "namespace/group/name".
func namesOfRules(groups []*ruleset.Group, isChosen func(*ruleset.Rule) bool) (names []string) {
	for _, g := range groups {
		for _, rule := range g.Rules {
			if isChosen(rule) {
				names = append(names, fmt.Sprintf("%s/%s/%s", g.Key.Namespace.Name, g.Key.Name, rule.Name))
			}
		}
	}
	return slices.Compact(names)
}
