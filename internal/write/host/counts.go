package host

import (
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/store"
)

// refusalsMethod carries what quota.Ledger.Tell returns.
var refusalsMethod = rpc.Method{Name: "limit.refusals", Lane: rpc.Write}

const (
	// The shards are reviewed this often, or as seldom as reviewRate demands, but once a minute. At 25 ns a series, that is 1% of a core.
	reviewEvery = 5 * time.Second
	reviewRate  = 500_000 // series a second
	// Late series take twenty times as long to review. The node then rests for this many times as long as that took.
	restPerReview = 4

	tellRefusalsEvery = 5 * time.Second
)

// shardCounter passes the counts of a slot's copy to the series limit.
type shardCounter struct {
	limit *seriesLimit // nil for none
	// isCurrent is false until the copy has caught up. What it gains before that is no sender's growth.
	isCurrent atomic.Bool
	// applying is of the entry that is being applied. It goes as the series come, so that none is counted twice or not at all.
	applying atomic.Pointer[reservation]
}

// replace moves the counter from one copy to the next. Either may be nil.
func (c *shardCounter) replace(old, next *store.Shard) {
	if c.limit == nil {
		return
	}
	c.isCurrent.Store(false)
	if old != nil {
		old.SetCounter(nil)
	}
	if next != nil {
		next.SkipLateWhile(c.limit.isRoomy)
		next.SetCounter(c.count)
	}
}

// isRoomy reports whether the ledger would ignore late series, even after the entries that are under way.
func (l *seriesLimit) isRoomy() bool {
	limit := l.max.Load()
	return l.resident.Load() < limit/2-limit/uncheckedPart
}

// count is a store.Counter.
func (c *shardCounter) count(changes []store.Change, late []store.Late) {
	l := c.limit
	l.mu.Lock()
	defer l.unlock()
	now := l.now()
	if len(changes) > 0 {
		l.releaseLocked(c.applying.Load(), now)
	}
	if c.isCurrent.Load() {
		l.ledger.Count(changes, now)
	} else {
		l.ledger.Inherit(changes, now)
	}
	l.ledger.NoteLate(late, now)
}

// during runs apply, for an entry that this node has admitted as the shard's primary. r may be nil.
func (c *shardCounter) during(r *reservation, apply func()) {
	c.isCurrent.Store(true)
	c.applying.Store(r)
	apply()
	c.applying.Store(nil)
	c.limit.release(r)
}

// runReviews takes the series that have fallen silent out of the counts. No write waits for it.
func (h *Host) runReviews() {
	for took := time.Duration(0); ; {
		pause := time.Duration(h.series.resident.Load()) * time.Second / reviewRate
		if !pulse.Sleep(h.ctx, pulse.Until(max(reviewEvery, min(max(pause, restPerReview*took), time.Minute)))) {
			return
		}
		began := time.Now()
		h.series.review(h.slots.held(), 1)
		took = time.Since(began)
		h.freeOldDictionary()
	}
}

// tellRefusals belongs to the upkeep loop. It tells every node, since any may be given a runaway's shards later.
func (h *Host) tellRefusals() {
	m := h.cfg.Control.Map()
	isUntold := m == nil || m.Level() < level.Grown
	h.series.setUntold(isUntold)
	if isUntold || time.Since(h.series.toldAt) < tellRefusalsEvery {
		return
	}
	message := h.series.tell()
	if message == nil {
		return
	}
	h.series.toldAt = time.Now()
	for _, node := range m.WithRole(cluster.Node) {
		if node.ID != h.cfg.ID && m.Live(node.ID) {
			h.cfg.Pool.Send(node.Address, refusalsMethod, message)
		}
	}
}

func (l *seriesLimit) setUntold(isUntold bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ledger.SetUntold(isUntold)
}

func (h *Host) hearRefusals(message []byte) {
	if err := h.series.hear(message); err != nil {
		h.cfg.Logger.Warn("ignoring a peer's list of refused metrics", "err", err)
	}
}
