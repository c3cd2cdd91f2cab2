package host

import (
	"errors"
	"syscall"

	"harborline.example/tidemark/internal/write/replica"
)

// forfeitExpired frees the disk of a node that has been left out for being full. Its shards get no more entries, and so no
// floor. It goes by the map's, and copies them from its peers once it has room.
func (h *Host) forfeitExpired() {
	m, f := h.cfg.Control.Map(), h.diskFailure.Load()
	if full := f != nil && h.now() < f.until && errors.Is(f.err, syscall.ENOSPC) || !h.room.suffices(h.cfg.ID); !full || m == nil || m.Floor == h.forfeited {
		return
	}
	var census replica.Census
	if h.step(func(n *replica.Node) { census = n.Census() }); census.CatchingUp == 0 || census.Forked > 0 {
		return
	}
	h.forfeited = m.Floor
	for _, s := range h.slots.all() {
		if int(s.id) >= len(m.Shards) {
			continue
		}
		if v := &m.Shards[s.id].View; v.Has(h.cfg.ID) || len(v.InSync) < 2 {
			continue
		}
		some, err := h.cfg.Store.Forfeit(s.id, m.Floor)
		if err != nil {
			h.cfg.Logger.Warn("cannot delete a shard's expired files", "shard", s.id, "err", err)
		}
		if some {
			h.step(func(n *replica.Node) { n.Damaged(s.id) })
			_, _ = h.open(s) // It fails, and lets go of the files.
		}
	}
}
