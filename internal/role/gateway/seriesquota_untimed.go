package gateway

import (
	"time"

	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/limit"
)

// Below level.Mended, neither a look-up nor a claim can name a time, so the shards tell nothing about a backlog. Each gateway then
// goes by the requests that it has seen itself, and refuses no late series for good, since that may have fitted at its own time.

// backlogLasts is how long after a delayed request its tenant is taken to have a backlog.
const backlogLasts = 70 * time.Second

func (q *quotas) NoteSample(id tenant.ID, t int64) {
	if !q.isMended() && q.clock.Now().Sub(time.UnixMilli(t)) > limit.DelayedAge {
		q.delayedAt.Store(id, time.Now())
	}
}

func (q *quotas) hasSeenBacklog(id tenant.ID) bool {
	at, ok := q.delayedAt.Load(id)
	return ok && time.Since(at.(time.Time)) < backlogLasts
}

// untimedCount stands in for the count at a time, given the tenant's present size.
func (q *quotas) untimedCount(id tenant.ID, at int64, present shardapi.Size) limit.Count {
	count := limit.Count{Resident: present.Live}
	if at == 0 {
		count.Size = present
	}
	if q.hasSeenBacklog(id) {
		count.Behind = present.Active
	}
	return count
}
