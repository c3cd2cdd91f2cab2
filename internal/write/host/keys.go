package host

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/keys"
)

// pruneKeysEvery is far less than a retired series' ref takes to be given again.
const pruneKeysEvery = 10 * time.Minute

// A table that was recalled ahead is too old after earlyKeysLast, or once its shard has grown by one part in earlyKeysGrowth.
const earlyKeysLast, earlyKeysGrowth = 2 * time.Minute, 32

// keyTable is what the primary of a shard knows of its series' keys. A backup has one only if it is to take the lead.
type keyTable struct {
	keys.Table
	secret string
	// recall is not 0 while the news may lack some of the series that came from the store. See batch.Outcome.Recall.
	recall atomic.Uint32
	// inUse is set once it has served a primary, whose lessons keep it up to date.
	inUse atomic.Bool

	// As they were when it was recalled.
	copies, slots uint32
	at            time.Duration
}

// slotKeys holds a slot's keyTable.
type slotKeys struct {
	recalling sync.Mutex
	table     atomic.Pointer[keyTable]
}

// readyKeys returns a shard's table, or nil if that has yet to be recalled or put to use.
func (h *Host) readyKeys(m *cluster.Map, id cluster.ShardID) *keyTable {
	if s := h.slots.find(id); s != nil {
		if t := s.keys.table.Load(); t != nil && t.secret == m.KeySecret && t.inUse.Load() {
			return t
		}
	}
	return nil
}

func (h *Host) isPrimaryIn(m *cluster.Map, id cluster.ShardID) bool {
	return int(id) < len(m.Shards) && m.Shards[id].View.Primary == h.cfg.ID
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

// freshKeys gives a slot a table of the series in its store, unless it has a good one. Without that, each change of primary
// would have all of them sent with their labels at once.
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
	series := writableSeries(sh, slots, m.KeySecret)
	if len(series) > 0 {
		t.Learn(series)
		t.recall.Store(rand.Uint32() | 1)
	}
	h.metrics.recalledKeys.Add(float64(len(series)))
	s.keys.table.Store(t)
	return t
}

func writableSeries(sh *store.Shard, slots uint32, secret string) []batch.KnownSeries {
	const step = 32 << 10 // slots; a shard of millions of series would hold its writes up for too long on one core
	hasher := keys.NewHasher(secret)
	hash := func(name, value string) store.LabelSum {
		key := hasher.Label(name, value)
		return store.LabelSum{key.A, key.B}
	}
	series := make([]batch.KnownSeries, slots)
	inParallel(int(slots+step-1)/step, runtime.GOMAXPROCS(0), func(i int) {
		sh.SumWritable(uint32(i)*step, min(uint32(i+1)*step, slots), hash, func(ref batch.Ref, sum store.LabelSum) {
			series[ref.Slot()] = batch.KnownSeries{Key: keys.Key{A: sum[0], B: sum[1]}.Series(), Ref: ref}
		})
	})
	return slices.DeleteFunc(series, func(s batch.KnownSeries) bool { return s.Key.Short == 0 })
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

// runKeys recalls the keys of the shards that this node is to lead, so that their writes need not wait for that when a node
// returns or a shard moves. It frees the keys of retired series, and of shards that other nodes lead.
func (h *Host) runKeys() {
	const lookEvery = time.Second
	for look := 0; ; look++ {
		if m := h.cfg.Control.Map(); m != nil && m.Level() >= level.Grown && m.KeySecret != "" {
			teamsShare := m.TeamsShareAPrimary()
			for _, s := range h.slots.all() {
				const looks = int(pruneKeysEvery / lookEvery)
				h.reviewKeys(m, s, teamsShare, int(s.id)%looks == look%looks)
			}
		}
		if !pulse.Sleep(h.ctx, pulse.Until(lookEvery)) {
			return
		}
	}
}

func (h *Host) reviewKeys(m *cluster.Map, s *slot, teamsShare, prunes bool) {
	if int(s.id) >= len(m.Shards) || h.ctx.Err() != nil {
		return
	}
	t, sh, replicas := s.keys.table.Load(), s.held.Load(), m.Shards[s.id].Replicas
	if sh != nil && h.isPrimaryIn(m, s.id) {
		if t != nil && prunes {
			t.Prune(sh.Retired)
		}
		return
	}
	isPreferred := sh != nil && len(replicas) > 0 && cluster.Preference(replicas, teamsShare)[0] == h.cfg.ID
	if t != nil && (t.inUse.Load() || !isPreferred) {
		s.keys.table.CompareAndSwap(t, nil)
	}
	if isPreferred {
		h.freshKeys(m, s)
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
