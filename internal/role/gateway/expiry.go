package gateway

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/limit"
	"harborline.example/tidemark/internal/write/route"
)

// The nodes enforce only the cluster's retention. A tenant's shorter one is enforced here, by ordinary deletions, which the
// tenant's home gateway (quotas.homeOf) sends. It records each deletion's bound in the tenant's quota first, and marks it done
// afterwards, so that another gateway can finish it.

const expiryCheck, expiryRetry = 10 * time.Second, time.Minute

// clocks returns the range between this gateway's time and the map's clock, which no single machine can put ahead.
func (q *quotas) clocks() limit.Clocks {
	var agreed int64
	if m := q.agent.Map(); m != nil {
		agreed = m.Clock
	}
	now := q.now().UnixMilli()
	return limit.Clocks{Earliest: min(now, agreed), Latest: max(now, agreed)}
}

// expiredBefore returns the time before which a tenant's samples are surely past its retention.
func (q *quotas) expiredBefore(id tenant.ID) int64 {
	quota := q.all()[id]
	if quota.Retention == 0 {
		return math.MinInt64
	}
	return quota.Floor(time.UnixMilli(q.clocks().Earliest))
}

// keepExpiring deletes the expired samples of the tenants whose home this gateway is, until ctx ends.
func (q *quotas) keepExpiring(ctx context.Context, writer *route.Writer) {
	failedAt := map[tenant.ID]time.Time{}
	for pulse.Sleep(ctx, pulse.Until(expiryCheck)) {
		for id, quota := range q.all() {
			next := quota
			next.Advance(q.clocks())
			isIdle := next == quota && quota.DeletingBefore == 0
			if isIdle || time.Since(failedAt[id]) < expiryRetry {
				continue
			}
			if home, _ := q.homeOf(id); home.ID != q.process.Self.ID {
				continue
			}
			if err := q.expire(ctx, writer, id); err != nil && ctx.Err() == nil {
				failedAt[id] = time.Now()
				q.process.Logger.Warn("cannot delete a tenant's expired samples now", "tenant", id.Name(q.defaultName()), "err", err)
			}
		}
	}
}

func (q *quotas) expire(ctx context.Context, writer *route.Writer, id tenant.ID) error {
	// The moment comes before this attempt is recorded, and so before all that a later attempt deletes.
	decided, attempt := writer.Arrived(), rand.Uint64()
	quota, err := q.edit(ctx, id, func(quota *limit.Quota) error {
		quota.Advance(q.clocks())
		quota.BeginAttempt(attempt)
		return nil
	})
	before := quota.DeletingBefore
	if err != nil || before == 0 {
		return err
	}
	if writer.WasPaused() {
		return route.ErrPaused
	}
	everything := []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, model.MetricNameLabel, ".+")}
	deletion := batch.Deletion{Selectors: [][]*labels.Matcher{everything}, MinT: math.MinInt64 / 4, MaxT: before - 1}
	if err := writer.DeleteAsOf(tenant.With(ctx, id.Scope()), deletion, decided); err != nil {
		return err
	}
	q.process.Logger.Info("deleted a tenant's expired samples", "tenant", id.Name(q.defaultName()), "before", time.UnixMilli(before).UTC())
	_, err = q.edit(ctx, id, func(quota *limit.Quota) error {
		quota.Deleted(attempt, q.clocks())
		return nil
	})
	return err
}
