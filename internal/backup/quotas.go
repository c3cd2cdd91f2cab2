package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/limit"
)

// tenantSettings has what operators have set for each tenant, and the default quota under limit.Defaults.
type tenantSettings map[tenant.ID]limit.Settings

// spelledOut is for a program or a cluster that knows no default quota. It gives its limits to each tenant that has settings or
// is listed, so that none of them loses one.
func (s tenantSettings) spelledOut(listed []tenant.ID) tenantSettings {
	defaults, hasDefaults := s[limit.Defaults]
	if !hasDefaults {
		return s
	}
	all := tenantSettings{}
	for _, id := range slices.AppendSeq(slices.Clip(listed), maps.Keys(s)) {
		own := s[id]
		own.Quota = own.Or(defaults.Quota)
		own.Promoted = own.Promoted.Or(defaults.Promoted)
		all[id] = own
	}
	delete(all, limit.Defaults)
	return all
}

// settings returns those of the cluster that was backed up.
func (m *Manifest) settings() tenantSettings {
	if m.Settings != nil {
		return m.Settings
	}
	return m.Quotas
}

// keepSettings puts a cluster's settings into a manifest, so that the previous releases can restore them too.
func (j *Job) keepSettings(ctx context.Context, m *Manifest, s tenantSettings) error {
	m.Quotas = s
	if _, hasDefaults := s[limit.Defaults]; !hasDefaults {
		return nil
	}
	present, err := j.tenantsWithSamples(ctx)
	m.Quotas = s.spelledOut(present)
	m.Settings = s
	return err
}

// tenantsWithSamples reads the metrics' names a page at a time, since all tenants' together may not fit a gateway.
func (j *Job) tenantsWithSamples(ctx context.Context) ([]tenant.ID, error) {
	return tenantsAmongMetrics(func(selector string) ([]string, error) {
		return j.metricNamesOf(ctx, url.Values{"match[]": {selector}, "limit": {strconv.Itoa(namesPerPage)}})
	})
}

const namesPerPage = 5000

// tenantsAmongMetrics asks each time for the names of tenants that it has not met yet.
func tenantsAmongMetrics(firstNames func(selector string) ([]string, error)) (found []tenant.ID, _ error) {
	wanted, met := ".+", []string{""}
	for {
		names, err := firstNames(fmt.Sprintf(`{__name__=~%q,__name__!~%q}`, wanted, strings.Join(met, "|")))
		for _, name := range names {
			id, metric := tenant.Split(name)
			if slices.Contains(found, id) {
				continue
			}
			found = append(found, id)
			if id == tenant.Default {
				wanted = "__tenant__/.+"
			} else {
				met = append(met, regexp.QuoteMeta(strings.TrimSuffix(name, metric))+".*")
			}
		}
		if err != nil || len(names) < namesPerPage {
			return found, err
		}
	}
}

// restoreQuotas comes before the samples, so that none shows past its tenant's retention. It passes over a tenant that has a quota
// or samples here, since the backup's limits and drop rules could cost it series. Only an operator's restore sets any.
func (l *loader) restoreQuotas(ctx context.Context, m *Manifest, o owners) error {
	all := m.settings()
	if len(all) == 0 || l.cluster.Tenants.Scope != tenant.All {
		return nil
	}
	present, err := l.tenantsWithSamples(ctx)
	if err != nil {
		return err
	}
	if len(present) > 0 {
		present = append(present, limit.Defaults)
	}
	retention, err := l.retentionFor(ctx, all)
	if err != nil {
		return err
	}
	if l.cluster.Level < level.Grown {
		all = all.spelledOut(slices.Collect(maps.Keys(o.to)))
	}
	hasDefaultRetention := all[limit.Defaults].Retention > 0 || l.cluster.Quotas[limit.Defaults].Retention > 0
	h := handover{saved: m.Tenants, target: l.cluster.Tenants, sameCluster: m.Cluster == l.cluster.ID()}
	for _, saved := range slices.Sorted(maps.Keys(all)) {
		id, name := saved, "the default"
		owner := url.Values{"default": {"true"}}
		if saved != limit.Defaults {
			id = h.namesake(saved)
			name = id.Name(h.target.Default)
			owner = url.Values{"name": {name}}
		}
		if _, hasQuota := l.cluster.Quotas[id]; hasQuota || slices.Contains(present, id) {
			l.result.KeptQuotas++
			continue
		}
		settings := l.fitted(name, all[saved])
		if settings.Retention > retention {
			l.result.Unfitted = append(l.result.Unfitted, fmt.Sprintf("the retention of %s is lowered to the cluster's %s",
				name, model.Duration(time.Duration(retention)*time.Millisecond)))
			settings.Retention = 0
			if id != limit.Defaults && hasDefaultRetention { // That one would hold, and not the cluster's.
				settings.Retention = retention
			}
		}
		if err := l.setQuota(ctx, owner, settings); err != nil {
			return fmt.Errorf("restoring the quota of %s: %w", name, err)
		}
		l.result.Quotas++
	}
	return nil
}

// retentionFor returns the cluster's retention in milliseconds. It asks the controllers only if any of the settings has one too.
func (l *loader) retentionFor(ctx context.Context, all tenantSettings) (int64, error) {
	var status struct {
		Retention int64 `json:"retention_ms"`
	}
	for _, s := range all {
		if s.Retention > 0 {
			err := l.get(ctx, "/api/v1/cluster", &status)
			return status.Retention, err
		}
	}
	return 0, nil
}

// fitted returns as much of a tenant's settings as the cluster's level allows, and notes the rest.
func (l *loader) fitted(name string, s limit.Settings) limit.Settings {
	if l.cluster.Level >= level.Grown {
		return s
	}
	if s.SeriesPerMetric > 0 || len(s.Drops)+len(s.Blocked)+len(s.Promoted) > 0 {
		l.result.Unfitted = append(l.result.Unfitted, fmt.Sprintf("%s gets no limit for each metric, drop rules, blocked queries "+
			"or promoted attributes, since the cluster's upgrade is not finalized", name))
	}
	s.SeriesPerMetric = 0
	return limit.Settings{Quota: s.Quota}
}

func (l *loader) setQuota(ctx context.Context, owner url.Values, q limit.Settings) error {
	path := fmt.Sprintf("/api/v1/admin/tenants?%s&series=%d&series_per_metric=%d&samples_per_second=%d&retention=%dms",
		owner.Encode(), q.Series, q.SeriesPerMetric, q.SamplesPerSecond, q.Retention)
	lists := url.Values{"drop": q.Drops, "block": q.Blocked}
	if len(q.Promoted) > 0 {
		schedule, _ := json.Marshal(q.Promoted) // Numbers and strings always encode.
		lists.Set("promoted_attributes", string(schedule))
	}
	r, err := l.call(ctx, path, "application/x-www-form-urlencoded", []byte(lists.Encode()))
	if err != nil {
		return err
	}
	return r.err()
}
