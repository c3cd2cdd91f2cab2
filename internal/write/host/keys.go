package host

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/write/keys"
)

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
	// isWanted says that the protocol has asked for a table since runKeys last looked.
	isWanted atomic.Bool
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

func usesKeys(m *cluster.Map) bool { return m != nil && m.Level() >= level.Grown && m.KeySecret != "" }

func (h *Host) isPrimaryIn(m *cluster.Map, id cluster.ShardID) bool {
	return int(id) < len(m.Shards) && m.Shards[id].View.Primary == h.cfg.ID
}

// mustRecall reports whether a keyed frame may have to wait for recallKeys.
func (h *Host) mustRecall(frame batch.Frame) bool {
	m := h.cfg.Control.Map()
	return m == nil || slices.ContainsFunc(frame, func(e batch.Entry) bool { return h.readyKeys(m, e.Shard) == nil })
}

// resolveKeys takes a keyed frame's lessons, and gives its entries refs.
func (h *Host) resolveKeys(c *call, logFull bool) error {
	m := h.cfg.Control.Map()
	if !usesKeys(m) {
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
		case !c.growth.isReckoned && h.mayMerge(*e, logFull):
			w.merged, w.floats, w.fence = len(resolved.Floats), resolved.Floats, e.Fence
		default:
			var b batch.Builder
			b.Floats(resolved.Floats)
			e.Data = b.Append(nil)
		}
	}
	return nil
}

func (h *Host) knownKeys() (n int) {
	for _, s := range h.slots.all() {
		if t := s.keys.table.Load(); t != nil {
			n += t.Len()
		}
	}
	return n
}
