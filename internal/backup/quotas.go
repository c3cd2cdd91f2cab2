package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"

	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/limit"
)

// restoreQuotas comes before the samples, so that none shows past its tenant's retention. It passes over a tenant that has a quota
// or samples here, since the backup's limits and drop rules could cost it series. Only an operator's restore sets any.
func (l *loader) restoreQuotas(ctx context.Context, m *Manifest) error {
	if len(m.Quotas) == 0 || l.cluster.Tenants.Scope != tenant.All {
		return nil
	}
	metrics, err := l.metricNames(ctx)
	if err != nil {
		return err
	}
	hasSamples := map[tenant.ID]bool{limit.Defaults: len(metrics) > 0}
	for _, name := range metrics {
		hasSamples[tenant.OfMetric(name)] = true
	}
	h := handover{saved: m.Tenants, target: l.cluster.Tenants, sameCluster: m.Cluster == l.cluster.ID()}
	for saved, quota := range m.Quotas {
		id, name := saved, "the default"
		owner := url.Values{"default": {"true"}}
		if saved != limit.Defaults {
			id = h.namesake(saved)
			name = id.Name(h.target.Default)
			owner = url.Values{"name": {name}}
		}
		if _, hasQuota := l.cluster.Quotas[id]; hasQuota || hasSamples[id] {
			l.result.KeptQuotas++
			continue
		}
		if err := l.setQuota(ctx, owner, quota); err != nil {
			return fmt.Errorf("restoring the quota of %s: %w", name, err)
		}
		l.result.Quotas++
	}
	return nil
}

func (l *loader) setQuota(ctx context.Context, owner url.Values, q limit.Settings) error {
	path := fmt.Sprintf("/api/v1/admin/tenants?%s&series=%d&series_per_metric=%d&samples_per_second=%d&retention=%dms",
		owner.Encode(), q.Series, q.SeriesPerMetric, q.SamplesPerSecond, q.Retention)
	lists := url.Values{}
	for name, texts := range map[string][]string{"drop": q.Drops, "block": q.Blocked} {
		for _, text := range texts {
			lists.Add(name, pattern.Escape(text)) // Release 0.6.0 did not.
		}
	}
	if len(q.Promoted) > 0 {
		schedule, _ := json.Marshal(q.Promoted) // Numbers and strings always encode.
		lists.Set("promoted_attributes", string(schedule))
	}
	r, err := l.call(ctx, path, "application/x-www-form-urlencoded", []byte(lists.Encode()))
	if err != nil {
		return err
	}
	if r.status == http.StatusBadRequest && q.Retention > 0 { // This cluster keeps less than that.
		q.Retention = 0
		return l.setQuota(ctx, owner, q)
	}
	return r.err()
}
