package route

import (
	"maps"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/tenant"
)

// A family's description goes to the shard of its bare name, where a histogram may have no series. If that shard is down, the
// samples are acknowledged without it. The gateway keeps the description in memory until the shard takes it.

const (
	// owedShare is the fraction of Config.Memory that those may take. Beyond it, a write waits for its descriptions.
	owedShare = 32
	// owedRetry is the pause before each try.
	owedRetry = time.Second
)

// owedDescriptions are those of acknowledged writes that their shards may lack. Each shard in byShard has a goroutine.
type owedDescriptions struct {
	mu      sync.Mutex
	byShard map[cluster.ShardID]map[batch.Metadata]bool
	bytes   int64
}

func descriptionBytes(md batch.Metadata) int64 {
	return seriesBytes + labelCopies*int64(len(md.Name)+len(md.Unit)+len(md.Help))
}

func isDown(m *cluster.Map, id cluster.ShardID) bool { return m.LiveCopies(id) < min(m.Copies, 2) }

// skipDescriptions gives back the parts that wait only for descriptions, on shards that are down or have taken half a timeout.
func (r *writeBatch) skipDescriptions(w *Writer, now time.Time) {
	m := w.cfg.Source.Map()
	for i, p := range r.parts {
		req := p.Request
		if req == nil || p.descriptions.from == p.descriptions.to || !req.repeatsDescriptions() {
			continue
		}
		isLate := now.Sub(req.began) > w.cfg.Timeout/2
		if !r.waitsOnlyToDescribe(i, func(id cluster.ShardID) bool { return isLate || isDown(m, id) }) {
			continue
		}
		keptAll := true
		for k := p.descriptions.from; k < p.descriptions.to && keptAll; k++ {
			if d := &req.descriptions[k]; r.pending.has(d.shard) {
				d.key = Key{} // so that it is not noted as sent
				keptAll = w.owe(d.shard, d.Metadata)
			}
		}
		if keptAll {
			r.finish(i, nil)
		}
	}
}

// owe returns false if there is no room.
func (w *Writer) owe(id cluster.ShardID, md batch.Metadata) bool {
	o := &w.owed
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.byShard[id][md] {
		return true
	}
	if o.bytes+descriptionBytes(md) > w.cfg.Memory/owedShare || w.ctx.Err() != nil {
		return false
	}
	if o.byShard[id] == nil {
		w.running.Go(func() { w.keepSendingOwed(id) })
	}
	o.byShard = withEntry(o.byShard, id, withEntry(o.byShard[id], md, true))
	o.bytes += descriptionBytes(md)
	return true
}

// keepSendingOwed ends once a shard is owed nothing.
func (w *Writer) keepSendingOwed(id cluster.ShardID) {
	for pulse.Sleep(w.ctx, owedRetry) {
		if isDown(w.cfg.Source.Map(), id) {
			continue
		}
		owed := w.owed.to(id)
		if w.sendDescriptions(id, owed) == nil && w.owed.settle(id, owed) {
			return
		}
	}
}

func (o *owedDescriptions) to(id cluster.ShardID) []batch.Metadata {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Collect(maps.Keys(o.byShard[id]))
}

// settle forgets those that a shard has taken, and reports whether that was all.
func (o *owedDescriptions) settle(id cluster.ShardID, taken []batch.Metadata) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, md := range taken {
		delete(o.byShard[id], md)
		o.bytes -= descriptionBytes(md)
	}
	if len(o.byShard[id]) > 0 {
		return false
	}
	delete(o.byShard, id)
	return true
}

// sendDescriptions takes them with their stored names.
func (w *Writer) sendDescriptions(id cluster.ShardID, all []batch.Metadata) error {
	req, err := w.Begin(tenant.With(w.ctx, tenant.All), 0)
	if err != nil {
		return err
	}
	defer req.Release()
	for _, md := range all {
		req.descriptions = append(req.descriptions, description{shard: id, Metadata: md})
	}
	return req.exchangeAlone()
}

// repeatsDescriptions is false for a request of metadata alone, and for a load, which are sent again only if they fail.
func (r *Request) repeatsDescriptions() bool {
	return !r.history && len(r.floats)+len(r.histograms) > 0
}

// waitsOnlyToDescribe reports whether each shard that a part waits for is down, and gets nothing else from the part.
func (r *writeBatch) waitsOnlyToDescribe(part int, mayBeSkipped func(cluster.ShardID) bool) bool {
	isNeeded := func(it item) bool { return int(it.part) == part && it.kind != descriptionItem }
	for id := range r.touchedBy(part).all() {
		if !r.pending.has(id) {
			continue
		}
		if !mayBeSkipped(id) || slices.ContainsFunc(r.parcel(id).items, isNeeded) {
			return false
		}
	}
	return true
}
