package host

import (
	"context"
	"time"

	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/pulse"
)

// No failed call ends a move. It is repeated until it succeeds or the move is cancelled, and `status` shows the failure meanwhile.
const (
	// A call is repeated after firstRetry, and then ever later.
	firstRetry, lastRetry = 10 * time.Millisecond, 250 * time.Millisecond
	// A failure is reported once it has lasted for waitShownAfter, and until it has not recurred for waitShownFor.
	waitShownAfter, waitShownFor = 3 * time.Second, stepTimeout + time.Second
)

// retry is the failures of one call.
type retry struct {
	metric string
	since  time.Time
	pause  time.Duration
}

// tryAgain notes a failure, and waits. It returns false if ctx has ended.
func (h *Host) tryAgain(ctx context.Context, r *retry, cause error) bool {
	if r.since.IsZero() {
		r.since = time.Now()
	}
	if ctx.Err() != nil {
		return false
	}
	if time.Since(r.since) > waitShownAfter {
		h.noteWait(r.metric, cause.Error())
	}
	r.pause = min(max(2*r.pause, firstRetry), lastRetry)
	if r.pause < lastRetry {
		h.cfg.Control.Refresh()
	}
	return pulse.Sleep(ctx, r.pause)
}

func (h *Host) giveUpCall(metric string, cause error) {
	h.noteWait(metric, cause.Error())
	h.cfg.Logger.Warn("a metric cannot move", "metric", metric, "err", cause)
}

// A moveWait is what has lately held up a metric's move.
type moveWait struct {
	cause string
	at    time.Time
}

func (h *Host) noteWait(metric, cause string) {
	h.mover.waits.Store(metric, moveWait{cause, time.Now()})
}

// MoveWaits returns what holds up this node's part in a metric's move, or "".
func (h *Host) MoveWaits(metric string) string {
	last, _ := h.mover.waits.Load(metric)
	if w, ok := last.(moveWait); ok && time.Since(w.at) < waitShownFor {
		return w.cause
	}
	return ""
}

// A movePhase is how far a move that this node coordinates has come.
type movePhase struct {
	name      string
	postponed int
}

// MovePhase returns widen.Call.Phase of a move that this node coordinates, or else "".
func (h *Host) MovePhase(move *widen.Move) (phase string, postponed int) {
	last, _ := h.mover.phases.Load(moveID{move.To.Metric, move.To.Version})
	p, _ := last.(movePhase)
	return p.name, p.postponed
}
