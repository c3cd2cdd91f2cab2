// Package limit holds tenants to their quotas. A quota is for the whole cluster, and is never divided among gateways or nodes.
//
// Series are counted at one gateway for each tenant, its home, which the others ask. headroom.go has the rule, ledger.go judges claims by it, and
// count.go brings the counts. Only a new series is ever refused. While the cluster cannot tell whether one fits, its sender must try again.
//
// Samples are counted at every gateway, which hears what the others have taken.
package limit

import (
	"cmp"
	"time"

	"harborline.example/tidemark/internal/tenant"
)

// Quota is what one tenant may have. A zero field sets no limit.
type Quota struct {
	Series           int64 `json:"series,omitempty"`
	SeriesPerMetric  int64 `json:"series_per_metric,omitempty"`
	SamplesPerSecond int64 `json:"samples_per_second,omitempty"`
	Retention        int64 `json:"retention_ms,omitempty"`
}

// Defaults stands for the default quota in a map of tenants' quotas. No tenant can have this name.
const Defaults tenant.ID = "/default"

// Or takes the limits that q does not set from another quota.
func (q Quota) Or(defaults Quota) Quota {
	return Quota{
		Series:           cmp.Or(q.Series, defaults.Series),
		SeriesPerMetric:  cmp.Or(q.SeriesPerMetric, defaults.SeriesPerMetric),
		SamplesPerSecond: cmp.Or(q.SamplesPerSecond, defaults.SamplesPerSecond),
		Retention:        cmp.Or(q.Retention, defaults.Retention),
	}
}

// Of returns the quota that holds for a tenant.
func Of(all map[tenant.ID]Quota, id tenant.ID) Quota { return all[id].Or(all[Defaults]) }

// LimitsSeries reports whether new series must ask for room.
func (q Quota) LimitsSeries() bool { return q.Series > 0 || q.SeriesPerMetric > 0 }

// Floor returns the time before which samples are past the quota's retention, which must be set. It moves once in ten seconds.
func (q Quota) Floor(now time.Time) int64 {
	return now.Truncate(10*time.Second).UnixMilli() - q.Retention
}
