package host

import (
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/replica"
)

// exemplarRooms is the room for exemplars that nodes tell each other in their frames. A shard's copies keep the same exemplars,
// so its primary goes by the holder that has the least.
type exemplarRooms struct {
	own atomic.Int64

	mu       sync.Mutex
	measured time.Time // own
	peers    map[cluster.ID]int64
}

// hear takes in a peer's room, and keeps this node's fresh for the answer.
func (e *exemplarRooms) hear(f *replica.Frame, st *store.Store) {
	const maxAge = 100 * time.Millisecond
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.peers == nil {
		e.peers = map[cluster.ID]int64{}
	}
	e.peers[f.From] = f.ExemplarRoom
	if time.Since(e.measured) > maxAge {
		e.measured = time.Now()
		e.own.Store(st.ExemplarRoom().Capacity)
	}
}

func (e *exemplarRooms) least(room int64, holders []cluster.ID) int64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, id := range holders {
		if theirs := e.peers[id]; theirs > 0 {
			room = min(room, theirs)
		}
	}
	return room
}

func (h *Host) exemplarRoom(id cluster.ShardID) batch.ExemplarRoom {
	room, m := h.cfg.Store.ExemplarRoom(), h.cfg.Control.Map()
	room.ByTenant = true
	if m != nil && int(id) < len(m.Shards) {
		room.Capacity = h.exemplars.least(room.Capacity, m.Shards[id].View.InSync)
	}
	return room
}
