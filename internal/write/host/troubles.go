package host

import (
	"fmt"
	"time"
)

// diskFailure is a write that failed.
type diskFailure struct {
	err   error
	until time.Duration // it is shown, by when it has been tried again
}

// noteDiskFailure counts a failed write that will be tried again after a while.
func (h *Host) noteDiskFailure(err error, retry time.Duration) {
	h.metrics.diskErrors.Inc()
	h.diskFailure.Store(&diskFailure{err, h.now() + retry + 2*time.Second})
}

// Troubles says what an operator should know is wrong with this node.
func (h *Host) Troubles() (troubles []string) {
	if f := h.diskFailure.Load(); f != nil && h.now() < f.until {
		troubles = append(troubles, fmt.Sprintf("it cannot write to its disk, and will go on by itself once it can: %v", f.err))
	}
	if err := h.cfg.Store.Cramped(); err != nil {
		troubles = append(troubles, err.Error())
	}
	if t := h.series.trouble(); t != "" {
		troubles = append(troubles, t)
	}
	return troubles
}
