package host

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/write/keys"
)

// pruneKeysEvery is far less than a retired series' ref takes to be given again.
const pruneKeysEvery = 10 * time.Minute

// keyTable is what the primary of a shard knows of its series' keys. Backups have none.
type keyTable struct {
	keys.Table
	secret string
	// recall is not 0 while the news may lack some of the series that came from the store. See batch.Outcome.Recall.
	recall atomic.Uint32
}

// slotKeys holds a slot's keyTable.
type slotKeys struct {
	recalling sync.Mutex
	table     atomic.Pointer[keyTable]
}

// readyKeys returns a shard's table, or nil if that has yet to be recalled.
func (h *Host) readyKeys(m *cluster.Map, id cluster.ShardID) *keyTable {
	if s := h.slots.find(id); s != nil {
		if t := s.keys.table.Load(); t != nil && t.secret == m.KeySecret {
			return t
		}
	}
	return nil
}

func (h *Host) isPrimaryIn(m *cluster.Map, id cluster.ShardID) bool {
	return int(id) < len(m.Shards) && m.Shards[id].View.Primary == h.cfg.ID
}

// recallKeys gives a shard that this node leads a table of the series in its store. Without it, each failover would have
// all of them sent with their labels at once.
func (h *Host) recallKeys(m *cluster.Map, id cluster.ShardID) *keyTable {
	sh := h.Held(id)
	if sh == nil || !h.isPrimaryIn(m, id) {
		return nil
	}
	s := h.slots.find(id)
	s.keys.recalling.Lock()
	defer s.keys.recalling.Unlock()
	if t := h.readyKeys(m, id); t != nil {
		return t
	}
	t, hasher := &keyTable{secret: m.KeySecret}, keys.NewHasher(m.KeySecret)
	const step = 32 << 10 // slots; a shard of millions of series would hold its writes up for seconds on one core
	pieces := make([][]batch.KnownSeries, (sh.Slots()+step-1)/step)
	inParallel(len(pieces), runtime.GOMAXPROCS(0), func(i int) {
		keyOf := hasher.Neighbours()
		sh.EachWritable(uint32(i)*step, uint32(i+1)*step, func(ref batch.Ref, lset labels.Labels) {
			pieces[i] = append(pieces[i], batch.KnownSeries{Key: keyOf(lset).Series(), Ref: ref})
		})
	})
	series := slices.Concat(pieces...)
	if len(series) > 0 {
		t.Learn(series)
		t.recall.Store(rand.Uint32() | 1)
	}
	h.metrics.recalledKeys.Add(float64(len(series)))
	s.keys.table.Store(t)
	return t
}

// mustRecall reports whether a keyed frame may have to wait for recallKeys.
func (h *Host) mustRecall(frame batch.Frame) bool {
	m := h.cfg.Control.Map()
	return m == nil || slices.ContainsFunc(frame, func(e batch.Entry) bool { return h.readyKeys(m, e.Shard) == nil })
}

// resolveKeys takes a keyed frame's lessons, and gives its entries refs.
func (h *Host) resolveKeys(c *call, logFull bool) error {
	m := h.cfg.Control.Map()
	if m == nil || m.Level() < level.Grown || m.KeySecret == "" {
		h.cfg.Control.Refresh()
		return fault.Refused("node %s has yet to learn the secret of series' keys", h.cfg.ID)
	}
	tables := make([]*keyTable, len(c.frame))
	var lacking []int
	for i, e := range c.frame {
		if tables[i] = h.readyKeys(m, e.Shard); tables[i] == nil {
			lacking = append(lacking, i)
		}
	}
	inParallel(len(lacking), runtime.GOMAXPROCS(0), func(k int) {
		tables[lacking[k]] = h.recallKeys(m, c.frame[lacking[k]].Shard)
	})
	for _, lesson := range c.keys.Lessons {
		if t := h.readyKeys(m, lesson.Shard); t != nil {
			t.Learn(lesson.Series)
			t.recall.CompareAndSwap(lesson.Recall, 0)
		}
	}
	c.resolver = h.resolvers.Get().(*keys.Resolver)
	entries, err := c.resolver.Resolve(c.frame, c.keys, func(i int) *keys.Table {
		if tables[i] == nil {
			return nil
		}
		c.writes[i].recall = tables[i].recall.Load()
		return &tables[i].Table
	})
	if err != nil {
		return fault.Refused("malformed keyed frame: %w", err)
	}
	for i, resolved := range entries {
		e, w := &c.frame[i], &c.writes[i]
		switch {
		case resolved.IsEmpty && tables[i] != nil:
			w.isEmpty, w.keyCut, w.fence, w.recall = true, resolved.Cut, e.Fence, 0
			w.status = batch.Committed
			c.unresolved--
		case resolved.Data != nil:
			e.Data, w.keyCut = resolved.Data, resolved.Cut
		case h.mayMerge(*e, logFull):
			w.merged, w.floats, w.fence = len(resolved.Floats), resolved.Floats, e.Fence
		default:
			var b batch.Builder
			b.Floats(resolved.Floats)
			e.Data = b.Append(nil)
		}
	}
	return nil
}

// runKeys frees the keys of retired series, and those of shards that this node no longer leads.
func (h *Host) runKeys() {
	const looks = 64 // in a period
	for look := 0; pulse.Sleep(h.ctx, pulse.Until(pruneKeysEvery/looks)); look++ {
		m := h.cfg.Control.Map()
		for _, s := range h.slots.all() {
			t, sh := s.keys.table.Load(), s.held.Load()
			switch {
			case t == nil:
			case sh == nil || !h.isPrimaryIn(m, s.id):
				s.keys.table.CompareAndSwap(t, nil)
			case int(s.id)%looks == look%looks:
				t.Prune(sh.Retired)
			}
		}
	}
}

func (h *Host) knownKeys() (n int) {
	for _, s := range h.slots.all() {
		if t := s.keys.table.Load(); t != nil {
			n += t.Len()
		}
	}
	return n
}
