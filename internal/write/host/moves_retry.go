package host

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/pulse"
)

// A move holds a slot that other metrics need. So until writes are frozen, a call that keeps failing cancels the move.
const (
	// A call is repeated after firstRetry, and then ever later.
	firstRetry, lastRetry = 10 * time.Millisecond, 250 * time.Millisecond
	// copyRetryLimit outlasts a failover, and beginRetryLimit the purge of a large metric that is coming back.
	copyRetryLimit, beginRetryLimit = time.Minute, 5 * time.Minute
	// A failure is reported once it has lasted for waitShownAfter, and until it has not recurred for waitShownFor.
	waitShownAfter, waitShownFor = 3 * time.Second, stepTimeout + time.Second
)

// retryLimitOf returns 0 for a step that must be repeated until it commits.
func retryLimitOf(step widen.Step) time.Duration {
	switch step {
	case widen.Begin:
		return beginRetryLimit
	case widen.Load:
		return copyRetryLimit
	}
	return 0
}

// retry is the failures of one call.
type retry struct {
	metric string
	limit  time.Duration // from the first failure or the end of an outage, or 0 for none
	since  time.Time
	pause  time.Duration
}

// tryAgain notes a failure, and waits. It returns false if the call has failed for too long, or ctx has ended.
func (h *Host) tryAgain(ctx context.Context, r *retry, cause error) bool {
	// With no controller the map shows no outage. Nor does any other move wait for the slot.
	if r.since.IsZero() || !h.cfg.Control.Connected() || hasShardDown(h.cfg.Control.Map()) {
		r.since = time.Now()
	}
	switch failing := time.Since(r.since); {
	case ctx.Err() != nil:
		return false
	case r.limit > 0 && failing > r.limit:
		h.giveUpCall(r.metric, cause)
		return false
	case failing > waitShownAfter:
		h.noteWait(r.metric, cause.Error())
	}
	r.pause = min(max(2*r.pause, firstRetry), lastRetry)
	if r.pause < lastRetry {
		h.cfg.Control.Refresh()
	}
	return pulse.Sleep(ctx, r.pause)
}

// hasShardDown reports whether some shard waits for a node that is down.
func hasShardDown(m *cluster.Map) bool {
	return slices.ContainsFunc(m.Shards, func(s cluster.Shard) bool {
		return slices.ContainsFunc(s.View.InSync, func(id cluster.ID) bool { return !m.Live(id) })
	})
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
