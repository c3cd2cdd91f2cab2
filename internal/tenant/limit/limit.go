// Package limit holds tenants to their quotas. A quota is for the whole cluster, and is never divided among gateways or nodes.
//
// Series are counted at one gateway for each tenant, which the others ask. Samples are counted at every gateway, which
// hears what the others have taken. While the cluster cannot tell whether a series is over a quota, its sender must wait.
package limit

import (
	"time"
)

// Quota is what one tenant may have. A zero field sets no limit.
type Quota struct {
	Series           int64 `json:"series,omitempty"`
	SamplesPerSecond int64 `json:"samples_per_second,omitempty"`
	Retention        int64 `json:"retention_ms,omitempty"`
}

// Floor returns the time before which samples are past the quota's retention, which must be set. It moves once in ten seconds.
func (q Quota) Floor(now time.Time) int64 {
	return now.Truncate(10*time.Second).UnixMilli() - q.Retention
}
