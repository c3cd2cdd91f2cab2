package host

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/quota"
)

const (
	// The shards are measured again once they have grown by this part of the memory. A second of writes could fill a small node.
	measurePart = 512
	// The published limit moves in steps of this part, so that the controller need not hear of each new series.
	limitStep = 128
	// When many series retire, the labels' text is copied to a new dictionary while the old one is still in use.
	textCopies = 1
	// A node that is tight collects this often, or it would not learn for minutes that memory has been freed.
	tightCollectEvery = 5 * time.Second
	// A wave of retired series takes this part of the memory, at about retireeBytes each, and has at least leastWave.
	wavePart, retireeBytes, leastWave = 128, 150, 16_384
)

// memoryMeter keeps the series limit and the room for samples in step with the node's memory. Measuring takes no shard's lock,
// and visits no series.
type memoryMeter struct {
	budget      *memory.Budget
	series      *memory.Pool // with their samples
	checkpoints *memory.Pool
	slots       *slots
	wake        chan<- struct{} // see runRelief
	step        int64           // see measurePart
	grown       atomic.Int64    // since the last measuring

	// As of that measuring.
	held         atomic.Int64 // see quota.Memory.Held
	lasting      atomic.Int64 // see quota.Memory.Lasting
	limitBytes   atomic.Int64 // see quota.Room.Bytes; without what no shard has
	largestShard atomic.Int64 // see quota.Room.LargestShard
	tight        atomic.Bool
	flushable    atomic.Int64 // bytes, as in store.Flushable
	retired      atomic.Int64 // the part of those that is retired series
	sampleRoom   atomic.Pointer[quota.SampleRoom]

	// The sums of growth.bytes, over the calls under way.
	reckoned, unreckoned atomic.Int64

	mu           sync.Mutex // taken before seriesLimit.mu
	memory       quota.Memory
	collection   uint64 // the last that memory was told of
	fullness     quota.Fullness
	isRecovering bool // The shards have no counts yet, so nothing can be said of the limit.
}

func newMemoryMeter(cfg Config, slots *slots, wake chan<- struct{}) *memoryMeter {
	m := &memoryMeter{
		budget: cfg.Budget, slots: slots, wake: wake, step: cfg.Memory / measurePart,
		memory: quota.Memory{Total: cfg.Memory}, isRecovering: true,
		series:      cfg.Budget.Pool("series", memory.Limits{}),
		checkpoints: cfg.Budget.Pool("checkpoints", memory.Insistent()),
	}
	m.sampleRoom.Store(new(m.memory.SampleRoom()))
	return m
}

// close is for a node that begins another life in the same process. m may be nil.
func (m *memoryMeter) close() {
	if m != nil {
		m.series.Set(0)
	}
}

// noteGrowth follows the applying of entries to a slot's copy. It does not wait for another's measuring.
func (l *seriesLimit) noteGrowth(s *slot, sh *store.Shard) {
	m := l.meter
	if m == nil {
		return
	}
	bytes := sh.SeriesMemory().Bytes + sh.Flushable().Total()
	more := bytes - s.bytes.Swap(bytes)
	if more <= 0 || m.grown.Add(more) < m.step || !m.mu.TryLock() {
		return
	}
	defer m.mu.Unlock()
	l.measureLocked()
}

func (l *seriesLimit) measure() {
	if m := l.meter; m != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		l.measureLocked()
	}
}

// endRecovery is measure once the shards have their counts.
func (l *seriesLimit) endRecovery() {
	if m := l.meter; m != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.isRecovering = false
		l.measureLocked()
	}
}

// measureLocked needs the meter's mu.
func (l *seriesLimit) measureLocked() {
	m := l.meter
	m.grown.Store(0)
	m.sumShards()
	l.mu.Lock()
	ledgerBytes := l.ledger.Bytes()
	l.mu.Unlock()
	m.memory.Series.Bytes += ledgerBytes
	m.series.Set(m.memory.Counted())
	if uncounted, collection := m.budget.Uncounted(); collection != m.collection {
		m.collection = collection
		m.memory.Collected(m.series.Used()+uncounted, time.Now())
	}
	m.sampleRoom.Store(new(m.memory.SampleRoom()))
	m.flushable.Store(m.memory.Flushable)
	m.held.Store(m.memory.Held())
	m.lasting.Store(m.memory.Lasting())
	m.tight.Store(m.memory.IsTight())
	if m.isRecovering {
		return
	}

	room := m.memory.Room()
	if was := l.max.Load(); max(room.Counted-was, was-room.Counted) < was/limitStep {
		room.Counted = was
	}
	l.setRoom(room)
	m.limitBytes.Store(max(room.Bytes-ledgerBytes, 1))
	m.largestShard.Store(room.LargestShard)
	if f := l.fullness(); f != m.fullness || m.needsRelief() {
		m.fullness = f
		pulse.Wake(m.wake)
	}
}

// sumShards needs mu.
func (m *memoryMeter) sumShards() {
	var series store.SeriesMemory
	var largest, tables, flushable, retired int64
	for _, s := range m.slots.all() {
		if t := s.keys.table.Load(); t != nil {
			tables += t.Bytes()
		}
		tables += s.sweeper.endedBytes.Load()
		sh := s.held.Load()
		if sh == nil {
			continue
		}
		one, f := sh.SeriesMemory(), sh.Flushable()
		s.bytes.Store(one.Bytes + f.Total())
		size := SizeInMemory(one)
		series.Weight += one.Weight
		series.Bytes += size.Memory
		series.ChunkBytes += one.ChunkBytes
		largest = max(largest, size.Checkpoint)
		flushable += f.Total()
		retired += f.Retired
	}
	m.memory.Series = series
	m.memory.LargestShard = largest
	m.memory.Tables = tables
	m.memory.Flushable = flushable
	m.retired.Store(retired)
}

// SizeInMemory returns what a shard's series take of a node's limit.
func SizeInMemory(m store.SeriesMemory) cluster.Size {
	return cluster.Size{Memory: m.Bytes + textCopies*m.TextBytes, Checkpoint: m.Bytes - m.ChunkBytes}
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
func (h *Host) followMemory() {
	h.series.measure()
	h.series.peers.expire(h.now())
	pulse.Wake(h.relief.wanted)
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
