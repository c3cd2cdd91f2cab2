package host

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/replica"
)

// slot is the host's place for one shard. It outlives any one copy of the shard.
type slot struct {
	id       cluster.ShardID
	permit   atomic.Pointer[replica.Permit]
	held     atomic.Pointer[store.Shard]
	durable  atomic.Uint64               // the index of held's checkpoint, or of the last held's
	copies   atomic.Uint32               // how often held has been replaced, which is the only way for a shard to go back
	arriving atomic.Int64                // bytes that the copy in progress has fetched
	bytes    atomic.Int64                // of held's series and samples, when the meter last looked
	reported atomic.Pointer[store.Shard] // the copy whose damage has been logged
	adopted  atomic.Pointer[adopted]
	counter  shardCounter
	keys     slotKeys
	deferred deferred

	importing     sync.Mutex // held from the start of a copy to its end, and to forfeit the files; taken before files
	checkpointing sync.Mutex // held from the start of a checkpoint to its end; taken before files
	flushing      sync.Mutex // held by makeRoom while it writes the samples to a file
	files         sync.Mutex // held to replace held, or to publish a checkpoint of it

	failed bool // the last checkpoint did; under checkpointing

	forfeitedFor uint64 // the index of the last deletion for which the files went; under importing

	// These belong to the upkeep loop.
	sweeper     sweeper
	retryAt     time.Duration
	cleanAt     time.Duration    // when it last had a new checkpoint, or needed none
	announcedBy cluster.Position // at which the shard was seen to be batch.Announced
	seenDurable uint64
}

// holdLocked makes sh, which may be nil, the slot's copy.
func (s *slot) holdLocked(sh *store.Shard) {
	s.copies.Add(1)
	s.counter.replace(s.held.Swap(sh), sh)
	if sh != nil {
		s.durable.Store(sh.Durable().Index)
	}
}

// golden spreads consecutive numbers evenly over a uint32.
const golden = 2654435761

// phase spreads periodic work over sixteen moments, as a fraction of its period.
func (s *slot) phase() float64 { return float64(uint32(s.id)*golden>>28) / 16 }

// slots finds slots without a lock.
type slots struct {
	limit *seriesLimit // for their counters
	mu    sync.Mutex   // held to add one
	table atomic.Pointer[slotTable]
}

type slotTable struct {
	byID []*slot // nil where there is none
	list []*slot
}

func (ss *slots) find(id cluster.ShardID) *slot {
	if t := ss.table.Load(); t != nil && int(id) < len(t.byID) {
		return t.byID[id]
	}
	return nil
}

func (ss *slots) all() []*slot {
	if t := ss.table.Load(); t != nil {
		return t.list
	}
	return nil
}

// held returns the open copies.
func (ss *slots) held() (shards []*store.Shard) {
	for _, s := range ss.all() {
		if sh := s.held.Load(); sh != nil {
			shards = append(shards, sh)
		}
	}
	return shards
}

// get finds a slot or adds it.
func (ss *slots) get(id cluster.ShardID) *slot {
	if s := ss.find(id); s != nil {
		return s
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if s := ss.find(id); s != nil {
		return s
	}
	s, t := &slot{id: id, counter: shardCounter{limit: ss.limit}}, slotTable{}
	if old := ss.table.Load(); old != nil {
		t = slotTable{slices.Clone(old.byID), old.list}
	}
	t.byID = append(t.byID, make([]*slot, max(0, int(id)+1-len(t.byID)))...)
	t.byID[id], t.list = s, append(t.list, s)
	ss.table.Store(&t)
	return s
}
