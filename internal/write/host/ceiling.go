package host

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/write/quota"
)

// A backup stores whatever its primaries admit. Three primaries that each filled their own room would bring it three times as
// much. So a node at its ceiling tells its peers, and they answer for it on the shards that it holds.

// ceilingMethod carries what quota.Ceiling.Append returns.
var ceilingMethod = rpc.Method{Name: "limit.ceiling", Lane: rpc.Write}

// ceilingHolds is how long a node's word that it is at its ceiling holds. The node repeats that every second.
const ceilingHolds = 3 * time.Second

// peerCeilings has the peers that are at their ceilings.
type peerCeilings struct {
	hasAny atomic.Bool // spares writes the lock

	mu     sync.Mutex
	byNode map[cluster.ID]peerCeiling
}

type peerCeiling struct {
	quota.Ceiling
	until time.Duration
}

func (p *peerCeilings) note(id cluster.ID, c quota.Ceiling, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byNode == nil {
		p.byNode = map[cluster.ID]peerCeiling{}
	}
	p.byNode[id] = peerCeiling{c, now + ceilingHolds}
	p.hasAny.Store(true)
}

func (p *peerCeilings) expire(now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.byNode, func(_ cluster.ID, c peerCeiling) bool { return c.until <= now })
	p.hasAny.Store(len(p.byNode) > 0)
}

// backupsCeiling returns the strictest answer of the other nodes in a shard's view.
func (h *Host) backupsCeiling(id cluster.ShardID) (c quota.Ceiling) {
	p := &h.series.peers
	if !p.hasAny.Load() {
		return c
	}
	m := h.cfg.Control.Map()
	if m == nil || int(id) >= len(m.Shards) {
		return c
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, node := range m.Shards[id].View.InSync {
		c = c.Or(p.byNode[node].Ceiling)
	}
	return c
}

// tellCeiling belongs to the upkeep loop.
func (h *Host) tellCeiling() {
	h.series.peers.expire(h.now())
	m := h.cfg.Control.Map()
	if m == nil || m.Level() < level.Grown || h.series.max.Load() == 0 {
		return
	}
	c := h.series.ceiling()
	if c == (quota.Ceiling{}) {
		return
	}
	message, told := c.Append(nil, string(h.cfg.ID)), map[cluster.ID]bool{h.cfg.ID: true}
	for i := range m.Shards {
		members := m.Shards[i].View.InSync
		for _, id := range members {
			if !told[id] && slices.Contains(members, h.cfg.ID) {
				told[id] = true
				h.cfg.Pool.Send(m.Members[id].Address, ceilingMethod, message)
			}
		}
	}
}

func (h *Host) hearCeiling(message []byte) {
	node, c, err := quota.ReadCeiling(message)
	if err != nil {
		h.cfg.Logger.Warn("ignoring a peer's word that its memory is full", "err", err)
		return
	}
	h.series.peers.note(cluster.ID(node), c, h.now())
}
