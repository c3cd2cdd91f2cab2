package host

import (
	"sync/atomic"

	"harborline.example/tidemark/internal/cluster"
)

// permitList keeps the result of Host.Permits until a permit or the map changes.
type permitList struct {
	m       atomic.Pointer[cluster.Map]
	changes atomic.Uint64 // rises after each change, and before the protocol goes on
	kept    atomic.Pointer[keptPermits]
}

type keptPermits struct {
	*cluster.Permits
	changes uint64
}

func (l *permitList) setMap(m *cluster.Map) {
	if l.m.Swap(m) != m {
		l.changes.Add(1)
	}
}

// Permits returns the shards' permits. Each was the published one at some moment during the call. It takes no lock.
func (h *Host) Permits() *cluster.Permits {
	changes := h.permits.changes.Load()
	if kept := h.permits.kept.Load(); kept != nil && kept.changes == changes {
		return kept.Permits
	}
	permits := h.listPermits(h.permits.m.Load())
	h.permits.kept.Store(&keptPermits{permits, changes})
	return permits
}

func (h *Host) listPermits(m *cluster.Map) *cluster.Permits {
	if m == nil || h.isReplacedIn(m) {
		return cluster.NewPermits(0, nil)
	}
	shards := make([]cluster.Permit, len(m.Shards))
	for _, s := range h.slots.all() {
		if p := s.permit.Load(); p != nil && int(s.id) < len(shards) {
			shards[s.id] = cluster.Permit{Epoch: p.Epoch, Quorum: uint8(p.Quorum())}
		}
	}
	return cluster.NewPermits(m.Processes(), shards)
}

// isReplacedIn reports whether a map names another process under this node's id.
func (h *Host) isReplacedIn(m *cluster.Map) bool {
	return h.cfg.Self.Address != "" && h.cfg.Self.Displaces(m.Members[h.cfg.ID])
}
