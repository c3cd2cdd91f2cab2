package host

import (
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
// much. So a node that is at its ceiling, or short of room for samples, tells its peers. They answer for it on the shards that it holds.

// ceilingMethod carries what quota.Fullness.Append returns.
var ceilingMethod = rpc.Method{Name: "limit.ceiling", Lane: rpc.Write}

// A node's word that it is full holds for fullnessHolds. The node repeats that after tellFullnessEvery, and tells of a change at once.
const fullnessHolds, tellFullnessEvery = 3 * time.Second, time.Second / 2

// fullPeers has the peers that are full.
type fullPeers struct {
	hasAny, hasShortage atomic.Bool // spare writes the lock

	mu     sync.Mutex
	byNode map[cluster.ID]fullPeer

	// What this node has last told them. These belong to runRelief.
	told   quota.Fullness
	toldAt time.Duration
}

type fullPeer struct {
	quota.Fullness
	until time.Duration
}

func (p *fullPeers) note(id cluster.ID, f quota.Fullness, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byNode == nil {
		p.byNode = map[cluster.ID]fullPeer{}
	}
	p.byNode[id] = fullPeer{f, now + fullnessHolds}
	p.expireLocked(now)
}

func (p *fullPeers) expire(now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.expireLocked(now)
}

func (p *fullPeers) expireLocked(now time.Duration) {
	var all quota.Fullness
	for id, peer := range p.byNode {
		if peer.until <= now || peer.Fullness == (quota.Fullness{}) {
			delete(p.byNode, id)
		} else {
			all = all.Or(peer.Fullness)
		}
	}
	p.hasAny.Store(len(p.byNode) > 0)
	p.hasShortage.Store(all.Shortage != quota.NoShortage)
}

// backupsFullness returns the strictest answer of the other nodes in a shard's view.
func (h *Host) backupsFullness(id cluster.ShardID) (f quota.Fullness) {
	p := &h.series.peers
	if !p.hasAny.Load() {
		return f
	}
	m := h.cfg.Control.Map()
	if m == nil || int(id) >= len(m.Shards) {
		return f
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, node := range m.Shards[id].View.InSync {
		f = f.Or(p.byNode[node].Fullness)
	}
	return f
}

// tellFullness belongs to runRelief.
func (h *Host) tellFullness() {
	m, p := h.cfg.Control.Map(), &h.series.peers
	if m == nil || m.Level() < level.Grown || h.series.max.Load() == 0 {
		return
	}
	f := h.series.fullness()
	if f == p.told && (f == quota.Fullness{} || h.now()-p.toldAt < tellFullnessEvery) {
		return
	}
	p.told = f
	p.toldAt = h.now()
	h.tellPeers(m, ceilingMethod, f.Append(nil, string(h.cfg.ID)))
}

// tellPeers sends a message to each node with which this one shares a view.
func (h *Host) tellPeers(m *cluster.Map, method rpc.Method, message []byte) {
	told := map[cluster.ID]bool{h.cfg.ID: true}
	for i := range m.Shards {
		members := m.Shards[i].View.InSync
		for _, id := range members {
			if !told[id] && slices.Contains(members, h.cfg.ID) {
				told[id] = true
				h.cfg.Pool.Send(m.Members[id].Address, method, message)
			}
		}
	}
}

func (h *Host) hearFullness(message []byte) {
	node, f, err := quota.ReadFullness(message)
	if err != nil {
		h.cfg.Logger.Warn("ignoring a peer's word that its memory is full", "err", err)
		return
	}
	h.series.peers.note(cluster.ID(node), f, h.now())
}
