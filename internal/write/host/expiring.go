package host

import "time"

// expiringWithin is far more than the time between two looks, so that a look comes before the sweep.
const expiringWithin = time.Minute

// expiry is what a node last found out about its oldest samples.
type expiry struct {
	lookedAt time.Duration
	near     bool
}

// Expiring reports whether the floor has come near a sample here, in a cluster whose floor may yet be set back. It is for one goroutine.
func (h *Host) Expiring() bool {
	m, e := h.cfg.Control.Map(), &h.expiry
	if m == nil || m.Founded == 0 {
		return false
	}
	if now := h.now(); !e.near && now-e.lookedAt >= minSweepEvery {
		e.lookedAt = now
		for _, s := range h.led() {
			if sh := s.held.Load(); sh != nil && sh.Earliest() < m.Floor+expiringWithin.Milliseconds() {
				e.near = true
			}
		}
	}
	return e.near || h.cfg.Store.HasExpired() // A sample can come and go between two looks.
}
