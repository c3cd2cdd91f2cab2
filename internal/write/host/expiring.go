package host

import "time"

// A new cluster whose clock was far ahead may still set its retention floor back, but only while the floor has removed no sample.
// So a node reports when the floor comes near its oldest sample.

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
	return e.near
}
