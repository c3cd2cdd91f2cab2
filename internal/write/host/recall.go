package host

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/keys"
	"harborline.example/tidemark/internal/yield"
)

// A new primary recalls its table of keys from its store, or all series would be sent with their labels at once. That takes 0.3 µs a
// series, and the shard's writes cannot go on without it. So the protocol says when this node is next to lead, and hands it no shard
// before the table is there. A recall gives way between small steps, so queries do not wait for all of it.

const (
	// pruneKeysEvery is far less than a retired series' ref takes to be given again.
	pruneKeysEvery = 10 * time.Minute
	// A table that was recalled ahead is too old after earlyKeysLast, or once its shard has grown by one part in earlyKeysGrowth.
	earlyKeysLast, earlyKeysGrowth = 2 * time.Minute, 32
	// One core takes recallStep slots at a time, and looks at the clock after each recallBatch series.
	recallStep, recallBatch = 32 << 10, 512
)

func (e env) Prepare(id cluster.ShardID) {
	if s := e.h.slots.find(id); s != nil {
		s.keys.isWanted.Store(true)
		if !e.Prepared(id) {
			pulse.Wake(e.h.keysWanted)
		}
	}
}

func (e env) Prepared(id cluster.ShardID) bool {
	s := e.h.slots.find(id)
	return s == nil || !usesKeys(e.h.m) || s.keys.table.Load() != nil
}

// recallKeys returns the table of a shard that this node leads.
func (h *Host) recallKeys(m *cluster.Map, id cluster.ShardID) *keyTable {
	s := h.slots.find(id)
	if s == nil || !h.isPrimaryIn(m, id) {
		return nil
	}
	t := h.freshKeys(m, s)
	if t != nil {
		t.inUse.Store(true)
	}
	return t
}

// freshKeys gives a slot a table of the series in its store, unless it has a good one.
func (h *Host) freshKeys(m *cluster.Map, s *slot) *keyTable {
	s.keys.recalling.Lock()
	defer s.keys.recalling.Unlock()
	copies, sh := s.copies.Load(), s.held.Load()
	if sh == nil {
		return nil
	}
	t, slots := s.keys.table.Load(), sh.Slots()
	if t != nil && t.secret == m.KeySecret {
		isRecent := h.now()-t.at < earlyKeysLast && slots <= t.slots+t.slots/earlyKeysGrowth
		if t.inUse.Load() || (t.copies == copies && isRecent) {
			return t
		}
	}
	t = &keyTable{secret: m.KeySecret, copies: copies, slots: slots, at: h.now()}
	usage := sh.Usage()
	t.Grow(int(usage.Series + usage.Streams))
	steps := int(slots+recallStep-1) / recallStep
	inParallel(steps, h.cfg.Cores.Count(), func(i int) { h.recallSlots(s.id, sh, t, uint32(i)*recallStep) })
	if t.Len() > 0 {
		t.recall.Store(rand.Uint32() | 1)
	}
	h.metrics.recalledKeys.Add(float64(t.Len()))
	s.keys.table.Store(t)
	return t
}

// recallSlots teaches a table the series of one step.
func (h *Host) recallSlots(id cluster.ShardID, sh *store.Shard, t *keyTable, first uint32) {
	worker := h.cfg.Cores.Begin(sched.CatchUp)
	defer worker.End()
	var clock yield.Clock
	pause := func() {
		if h.isPrimaryIn(h.cfg.Control.Map(), id) { // Writes wait for it, so it must not queue behind a backlog of queries.
			worker.End()
			clock.Tick()
		} else {
			_ = worker.Pause(h.ctx) // It fails only once the host has closed.
		}
	}
	hasher := keys.NewHasher(t.secret)
	hash := func(name, value string) store.LabelSum {
		key := hasher.Label(name, value)
		return store.LabelSum{key.A, key.B}
	}
	series := make([]batch.KnownSeries, 0, recallBatch)
	sh.SumWritable(first, min(first+recallStep, t.slots), hash, func(ref batch.Ref, sum store.LabelSum) {
		series = append(series, batch.KnownSeries{Key: keys.Key{A: sum[0], B: sum[1]}.Series(), Ref: ref})
		if len(series) == recallBatch {
			t.Learn(series)
			series = series[:0]
			pause()
		}
	})
	t.Learn(series)
}

// runKeys recalls the keys of the shards that this node is to lead. It frees the keys of retired series, and of shards that
// other nodes lead.
func (h *Host) runKeys() {
	const lookEvery = time.Second
	ticker := pulse.NewTicker(lookEvery)
	defer ticker.Stop()
	for look := 0; ; {
		select {
		case <-h.ctx.Done():
			return
		case <-h.keysWanted:
		case <-ticker.C:
			ticker.Next()
			look++
			const looks = int(pruneKeysEvery / lookEvery)
			for _, s := range h.slots.all() {
				h.tidyKeys(s, int(s.id)%looks == look%looks)
			}
		}
		h.recallWanted()
	}
}

func (h *Host) tidyKeys(s *slot, prunes bool) {
	m, t, sh := h.cfg.Control.Map(), s.keys.table.Load(), s.held.Load()
	if !usesKeys(m) {
		return
	}
	switch {
	case t == nil:
	case sh != nil && h.isPrimaryIn(m, s.id):
		if prunes {
			t.Prune(sh.Retired)
		}
	case sh == nil, t.inUse.Load(), t.copies != s.copies.Load(), h.now()-t.at >= earlyKeysLast:
		s.keys.table.CompareAndSwap(t, nil)
	}
}

// recallWanted takes the largest shards first, or one core would end with them.
func (h *Host) recallWanted() {
	var wanted []*slot
	series := map[*slot]int64{}
	for _, s := range h.slots.all() {
		if sh := s.held.Load(); s.keys.isWanted.Swap(false) && sh != nil {
			wanted = append(wanted, s)
			series[s] = sh.Usage().Series
		}
	}
	m := h.cfg.Control.Map()
	if len(wanted) == 0 || !usesKeys(m) {
		return
	}
	slices.SortFunc(wanted, func(a, b *slot) int { return cmp.Compare(series[b], series[a]) })
	inParallel(len(wanted), h.cfg.Cores.Count(), func(i int) {
		if h.ctx.Err() == nil {
			h.freshKeys(m, wanted[i])
		}
	})
}
