package route

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// A family's description goes to the shard of its bare name, where a histogram may have no series. If that shard is down, the
// samples are acknowledged without it. Their sender repeats the description with the next ones, and it is tried again then.

// skipDescriptions gives back the parts that wait only for descriptions, on shards that are down or have taken over a timeout.
func (r *writeBatch) skipDescriptions(m *cluster.Map, now time.Time, timeout time.Duration) {
	for i, p := range r.parts {
		req := p.Request
		if req == nil || p.descriptions.from == p.descriptions.to || !req.repeatsDescriptions() {
			continue
		}
		isLate := now.Sub(req.began) > timeout
		if !r.waitsOnlyToDescribe(i, func(id cluster.ShardID) bool { return isLate || m.LiveCopies(id) < min(m.Copies, 2) }) {
			continue
		}
		for k := p.descriptions.from; k < p.descriptions.to; k++ {
			if d := &req.descriptions[k]; r.pending.has(d.shard) {
				d.key = Key{} // so that it is not noted as sent
			}
		}
		r.finish(i, nil)
	}
}

// repeatsDescriptions is false for a request of metadata alone, and for a load, which are sent again only if they fail.
func (r *Request) repeatsDescriptions() bool {
	return !r.history && len(r.floats)+len(r.histograms) > 0
}

// waitsOnlyToDescribe reports whether each shard that a part waits for is down, and gets nothing else from the part.
func (r *writeBatch) waitsOnlyToDescribe(part int, isDown func(cluster.ShardID) bool) bool {
	isNeeded := func(it item) bool { return int(it.part) == part && it.kind != descriptionItem }
	for id := range r.touchedBy(part).all() {
		if !r.pending.has(id) {
			continue
		}
		if !isDown(id) || slices.ContainsFunc(r.parcel(id).items, isNeeded) {
			return false
		}
	}
	return true
}
