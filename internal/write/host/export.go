package host

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/replica"
)

var (
	exportMethod = rpc.Method{Name: "replica.export", Lane: rpc.Bulk}
	chunkMethod  = rpc.Method{Name: "replica.chunk", Lane: rpc.Bulk}
)

const (
	// exportLife is how long after its last use an export pins its files, and the log that the peer will want next.
	exportLife = 30 * time.Second
)

// exports are the checkpoints that peers are copying.
type exports struct {
	mu       sync.Mutex
	sessions map[uint64]*export
	closed   bool
}

type export struct {
	*store.Export
	shard  cluster.ShardID
	usedAt time.Duration
}

func (es *exports) add(e *export) uint64 {
	es.mu.Lock()
	defer es.mu.Unlock()
	if es.closed {
		e.Close()
		return 0
	}
	if es.sessions == nil {
		es.sessions = map[uint64]*export{}
	}
	session := rand.Uint64()
	es.sessions[session] = e
	return session
}

func (es *exports) use(session uint64, now time.Duration) *export {
	es.mu.Lock()
	defer es.mu.Unlock()
	e := es.sessions[session]
	if e != nil {
		e.usedAt = now
	}
	return e
}

// expire ends the idle exports, and returns for each shard the lowest index that the others are at.
func (es *exports) expire(now time.Duration) map[cluster.ShardID]uint64 {
	es.mu.Lock()
	defer es.mu.Unlock()
	pinned := map[cluster.ShardID]uint64{}
	for session, e := range es.sessions {
		if es.closed || now-e.usedAt > exportLife {
			e.Close()
			delete(es.sessions, session)
		} else if pin, ok := pinned[e.shard]; !ok || e.Position.Index < pin {
			pinned[e.shard] = e.Position.Index
		}
	}
	return pinned
}

func (es *exports) close() {
	es.mu.Lock()
	es.closed = true
	es.mu.Unlock()
	es.expire(0)
}

func (h *Host) serveExport(_ context.Context, req []byte) ([]byte, error) {
	var asked exportRequest
	if err := asked.decode(req); err != nil {
		return nil, fault.Refused("export request: %w", err)
	}
	s := h.slots.find(asked.shard)
	m := h.cfg.Control.Map()
	if m == nil || m.Cluster != asked.cluster || s == nil || s.permit.Load() == nil || !h.step(func(*replica.Node) { h.running.Add(1) }) {
		return nil, fault.Refused("node %s has no whole copy of the shard", h.cfg.ID)
	}
	defer h.running.Done()
	if h.lockForFreshCheckpoint(s, asked.reached) {
		defer s.checkpointing.Unlock()
		_ = h.checkpointLocked(s)
	}
	sh := s.held.Load()
	if sh == nil {
		return nil, fault.Refused("node %s no longer holds the shard", h.cfg.ID)
	}
	e, err := sh.Export()
	if err != nil {
		return nil, err
	}
	session := h.exports.add(&export{e, s.id, h.now()})
	return copyMessage{session, e.Listing}.encode(), nil
}

// lockForFreshCheckpoint reports whether an export should begin with a checkpoint, and if so holds s.checkpointing. An
// older one will do if it is past the index that the peer has reached, and leaves more to take from the log.
// On a busy disk a new one would queue behind those of all other
// shards, until the caller has given up.
func (h *Host) lockForFreshCheckpoint(s *slot, reached uint64) bool {
	if s.durable.Load() <= reached {
		s.checkpointing.Lock()
		return true
	}
	return len(h.capturing) < cap(h.capturing) && len(h.publishing) < cap(h.publishing) && s.checkpointing.TryLock()
}

func (h *Host) serveChunk(ctx context.Context, req []byte) ([]byte, error) {
	var asked copyMessage
	if err := asked.decode(req); err != nil {
		return nil, fault.Refused("chunk request: %w", err)
	}
	e := h.exports.use(asked.session, h.now())
	if e == nil {
		return nil, fault.Refused("node %s has no such export", h.cfg.ID)
	}
	worker := h.cfg.Cores.Begin(sched.CatchUp)
	if err := h.awaitCopyTurn(ctx, e.shard, worker); err != nil {
		return nil, err
	}
	chunk, err := e.Serve(asked.body)
	worker.End()
	if err != nil {
		return nil, err
	}
	return chunk, h.paceCopy(ctx, e.shard, len(chunk))
}
