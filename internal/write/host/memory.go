package host

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/quota"
)

const (
	// The series are measured again once they have grown by this part of the limit. A second of series with long labels could fill a small node.
	measurePart = 256
	// The published limit moves in steps of this part, so that the controller need not hear of each new series.
	limitStep = 128
	// When many series retire, the labels' text is copied to a new dictionary while the old one is still in use.
	textCopies = 1
	// A node that is tight collects this often, or it would not learn for minutes that memory has been freed.
	tightCollectEvery = 5 * time.Second
	// A wave of retired series takes this part of the memory, at about retireeBytes each, and has at least leastWave.
	wavePart, retireeBytes, leastWave = 128, 150, 16_384
)

// memoryMeter keeps the series limit in step with the node's memory. Measuring takes no shard's lock, and visits no series.
type memoryMeter struct {
	budget      *memory.Budget
	series      *memory.Pool // with their samples
	checkpoints *memory.Pool
	slots       *slots
	dueAt       atomic.Int64 // the resident weight at which to measure again
	held        atomic.Int64 // see quota.Memory.Held
	lasting     atomic.Int64 // see quota.Memory.Lasting
	tight       atomic.Bool
	retired     atomic.Int64 // bytes, as in store.Usage
	mu          sync.Mutex   // taken before seriesLimit.mu
	memory      quota.Memory
	collection  uint64 // the last that memory was told of
}

func newMemoryMeter(cfg Config, slots *slots) *memoryMeter {
	return &memoryMeter{
		budget: cfg.Budget, slots: slots, memory: quota.Memory{Total: cfg.Memory},
		series:      cfg.Budget.Pool("series", memory.Limits{}),
		checkpoints: cfg.Budget.Pool("checkpoints", memory.Insistent()),
	}
}

// close is for a node that begins another life in the same process. m may be nil.
func (m *memoryMeter) close() {
	if m != nil {
		m.series.Set(0)
	}
}

// measureIfGrown is for a write with new series. It does not wait for another write's measuring.
func (l *seriesLimit) measureIfGrown() {
	m := l.meter
	if m == nil || l.resident.Load() < m.dueAt.Load() || !m.mu.TryLock() {
		return
	}
	defer m.mu.Unlock()
	l.measureLocked()
}

// measure takes the usage of all shards.
func (l *seriesLimit) measure(usage store.Usage) {
	m := l.meter
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.retired.Store(usage.Retired)
	m.memory.Flushable = usage.Unflushed + usage.Scattered + usage.Retired
	l.measureLocked()
}

// measureLocked needs the meter's mu.
func (l *seriesLimit) measureLocked() {
	m := l.meter
	var series store.SeriesMemory
	m.memory.LargestShard = 0
	for _, s := range m.slots.all() {
		if sh := s.held.Load(); sh != nil {
			one := sh.SeriesMemory()
			series.Weight += one.Weight
			series.Bytes += one.Bytes + textCopies*one.TextBytes
			m.memory.LargestShard = max(m.memory.LargestShard, one.Bytes)
		}
	}
	l.mu.Lock()
	series.Bytes += l.ledger.Bytes()
	l.mu.Unlock()
	m.memory.Series = series
	m.series.Set(series.Bytes + m.memory.Flushable)
	if uncounted, collection := m.budget.Uncounted(); collection != m.collection {
		m.collection = collection
		m.memory.Collected(m.series.Used()+uncounted, time.Now())
	}

	room := m.memory.Room()
	if was := l.max.Load(); max(room.Counted-was, was-room.Counted) < was/limitStep {
		room.Counted = was
	}
	l.setRoom(room)
	m.held.Store(m.memory.Held())
	m.lasting.Store(m.memory.Lasting())
	m.tight.Store(m.memory.IsTight())
	m.dueAt.Store(l.resident.Load() + room.Counted/measurePart)
}

func (l *seriesLimit) isTight() bool { return l.meter != nil && l.meter.tight.Load() }

// wave returns how many ended series a node that is short of room may retire now: none while the last wave waits for its checkpoint.
// Until then a retired series takes about twice the memory of a live one, so retiring a whole runaway at once could overrun the node.
func (h *Host) wave() int {
	if h.series.meter == nil || h.series.cullEvery.Load() == 0 {
		return math.MaxInt
	}
	series := max(h.cfg.Memory/wavePart/retireeBytes, leastWave)
	if h.series.meter.retired.Load() >= series*retireeBytes {
		return 0
	}
	return int(series)
}

// HeldMemory returns the bytes that the shards and their writes take.
func (h *Host) HeldMemory() int64 {
	if h.series.meter == nil {
		return 0
	}
	return h.series.meter.held.Load()
}

// LastingMemory is HeldMemory without what only one or two collections have seen, such as a merge.
func (h *Host) LastingMemory() int64 {
	if h.series.meter == nil {
		return 0
	}
	return h.series.meter.lasting.Load()
}

// followMemory belongs to the upkeep loop.
func (h *Host) followMemory(usage store.Usage) {
	h.series.measure(usage)
	h.tellCeiling()
	if h.series.isTight() {
		h.unmapFiles(tightCollectEvery)
	}
}

// freeOldDictionary does at once what the shards' next sweeps would do over minutes. That holds up writes, so it is only for a
// node whose limit the old labels could lower.
func (h *Host) freeOldDictionary() {
	if h.HeldMemory() <= h.cfg.Memory/3 {
		return
	}
	for _, sh := range h.slots.held() {
		sh.FollowDictionary()
	}
}
