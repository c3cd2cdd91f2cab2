// Package limit holds tenants to their quotas. A quota is for the whole cluster, and is never divided among gateways or nodes.
//
// Series are counted at one gateway for each tenant, which the others ask. Samples are counted at every gateway, which
// hears what the others have taken. While the cluster cannot tell whether a series is over a quota, the series gets in.
package limit

import (
	"time"

	"harborline.example/tidemark/internal/fault"
)

// Quota is what one tenant may have. A zero field sets no limit.
type Quota struct {
	Series           int64 `json:"series,omitempty"`
	SamplesPerSecond int64 `json:"samples_per_second,omitempty"`
	Retention        int64 `json:"retention_ms,omitempty"`
	// NextDeletion is when the samples that are past Retention are next deleted. Until then they are only hidden.
	NextDeletion int64 `json:"next_deletion_ms,omitempty"`
	// DeletingBefore is set from before a deletion begins until it has succeeded. Retention does not change meanwhile, so
	// no sample is ever deleted that is within the retention in force.
	DeletingBefore int64 `json:"deleting_before_ms,omitempty"`
	// Attempt identifies the latest attempt at that deletion. Only its success ends the deletion, since it has then fenced
	// every earlier attempt off every shard.
	Attempt uint64 `json:"deletion_attempt,omitempty,string"`
}

// Floor returns the time before which samples are past the quota's retention, which must be set. It moves once in ten seconds.
func (q Quota) Floor(now time.Time) int64 {
	return now.Truncate(10*time.Second).UnixMilli() - q.Retention
}

// Clocks is the earliest and the latest that the time may be, in Unix milliseconds. A wrong clock can only put a deletion off.
type Clocks struct{ Earliest, Latest int64 }

const day = 24 * 60 * 60 * 1000

// deletionPeriod is long, since each deletion makes the tenant's summaries warm up again.
func (q Quota) deletionPeriod() int64 { return max(q.Retention/4, day) }

// SetRetention leaves a day to undo a mistake, unless the deletion is wanted at once.
func (q *Quota) SetRetention(retention int64, now Clocks, atOnce bool) error {
	if retention == q.Retention && !atOnce {
		return nil
	}
	if q.DeletingBefore != 0 {
		return fault.Refused("nothing has changed: the tenant's samples before %s are being deleted, and its retention stays until that is done",
			time.UnixMilli(q.DeletingBefore).UTC().Format(time.RFC3339))
	}
	q.Retention = retention
	switch {
	case retention == 0:
		q.NextDeletion = 0
	case atOnce:
		q.NextDeletion = now.Earliest
	default:
		q.NextDeletion = now.Latest + day
	}
	return nil
}

// Advance begins a deletion that is due.
func (q *Quota) Advance(now Clocks) {
	switch {
	case q.Retention == 0 || q.DeletingBefore != 0:
	case q.NextDeletion <= now.Earliest:
		q.DeletingBefore = q.Floor(time.UnixMilli(now.Earliest))
	case q.NextDeletion > now.Latest+2*q.deletionPeriod(): // A clock that was far ahead has set it.
		q.NextDeletion = now.Latest + q.deletionPeriod()
	}
}

// BeginAttempt records an attempt at the deletion, if one is under way. No two attempts may have the same id.
func (q *Quota) BeginAttempt(id uint64) {
	if q.DeletingBefore != 0 {
		q.Attempt = id
	}
}

// Deleted says that an attempt has succeeded.
func (q *Quota) Deleted(attempt uint64, now Clocks) {
	if q.DeletingBefore != 0 && q.Attempt == attempt {
		q.DeletingBefore = 0
		q.Attempt = 0
		q.NextDeletion = now.Latest + q.deletionPeriod()
	}
}
