// Package limit holds tenants to their quotas. A quota is for the whole cluster, and is never divided among gateways or nodes.
//
// Series are counted at one gateway for each tenant, its home, which the others ask. headroom.go has the rule, and ledger.go feeds it
// with counts. Only a new series is ever refused. While the cluster cannot tell whether one fits, its sender must try again.
//
// Samples are counted at every gateway, which hears what the others have taken.
package limit

import (
	"time"
)

// Quota is what one tenant may have. A zero field sets no limit.
type Quota struct {
	Series           int64 `json:"series,omitempty"`
	SeriesPerMetric  int64 `json:"series_per_metric,omitempty"`
	SamplesPerSecond int64 `json:"samples_per_second,omitempty"`
	Retention        int64 `json:"retention_ms,omitempty"`
}

// LimitsSeries reports whether new series must ask for room.
func (q Quota) LimitsSeries() bool { return q.Series > 0 || q.SeriesPerMetric > 0 }

// Floor returns the time before which samples are past the quota's retention, which must be set. It moves once in ten seconds.
func (q Quota) Floor(now time.Time) int64 {
	return now.Truncate(10*time.Second).UnixMilli() - q.Retention
}
