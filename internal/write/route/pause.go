package route

import (
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
)

// A request lies in its socket for as long as the gateway is paused, as by SIGSTOP or a suspended machine. Its sender may have
// given up meanwhile, and its series may have been deleted. Such a request must not pass for a new one (fence.go).
//
// So the gateway reads the clock every lookPeriod, and takes a gap of over senderWaits for a pause. A request that is read within
// backlogTime after the gap counts as having begun before it.

const (
	lookPeriod = 250 * time.Millisecond
	// backlogTime is enough to begin every request that has waited.
	backlogTime = 3 * time.Second
)

// ErrPaused refuses a command that destroys data, which must not strike long after its operator has given up on it.
var ErrPaused = fault.Refused("this gateway has just been paused, and the command may be from before that")

// Moment is a time, and the fences and grids that were known then.
type Moment struct {
	at     time.Time
	fences fenceList
	grids  []*cluster.Grid
}

type pauses struct {
	mu      sync.Mutex
	last    Moment
	before  Moment    // the last reading before the latest pause
	backlog time.Time // until when requests count as having waited through that pause
}

// earliest returns when a request that is read now may have arrived, and whether that was before a pause.
func (p *pauses) earliest(now Moment) (_ Moment, paused bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.last.at.IsZero() && elapsed(p.last.at, now.at) > senderWaits {
		if !p.last.at.Before(p.backlog) {
			p.before = p.last
		}
		p.backlog = now.at.Add(backlogTime)
	}
	if now.at.After(p.last.at) {
		p.last = now
	}
	if now.at.Before(p.backlog) {
		return p.before, true
	}
	return now, false
}

// elapsed is the longer of what the two clocks say. Only the wall clock runs while the machine is suspended.
func elapsed(from, to time.Time) time.Duration {
	return max(to.Sub(from), to.Round(0).Sub(from.Round(0)))
}

func (w *Writer) sinceWhen() (_ Moment, paused bool) {
	now := Moment{fences: w.fences.current()}
	if m := w.knownMap(); m != nil {
		now.grids = m.Grids
	}
	now.at = time.Now()
	return w.pauses.earliest(now)
}

// Arrived returns the earliest moment at which a request that is read now may have arrived.
func (w *Writer) Arrived() Moment {
	since, _ := w.sinceWhen()
	return since
}

// WasPaused reports whether a request that begins now may have waited through a pause of the gateway.
func (w *Writer) WasPaused() bool {
	_, paused := w.sinceWhen()
	return paused
}

// pausedAfter reports whether a pause has ended since some time.
func (w *Writer) pausedAfter(t time.Time) bool {
	w.sinceWhen()
	w.pauses.mu.Lock()
	defer w.pauses.mu.Unlock()
	return w.pauses.backlog.After(t.Add(backlogTime))
}

func (w *Writer) noticePauses() {
	for w.ctx.Err() == nil {
		w.sinceWhen()
		pulse.Sleep(w.ctx, pulse.Until(lookPeriod))
	}
}
