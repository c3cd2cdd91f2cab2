package gather

import (
	"sync/atomic"
	"time"
)

const (
	// One small read in lateShare counts as late, and is sent to another replica too. That is within the credit for hedges.
	lateShare = 32
	// Under leastLate a second frame gains too little. A late read moves the estimate by one part in lateGain.
	leastLate, mostLate = 3 * time.Millisecond, 250 * time.Millisecond
	lateGain            = 16
)

// lateMark follows the time within which all but one in lateShare small reads return. Racing updates may lose one, which
// does no harm.
type lateMark struct{ ns atomic.Int64 }

func (m *lateMark) get() time.Duration { return time.Duration(m.ns.Load()) }

// note counts a read that did or did not take longer than the mark.
func (m *lateMark) note(late bool) {
	at := m.get()
	if late {
		at += at / lateGain
	} else {
		at -= at / lateGain / (lateShare - 1)
	}
	m.ns.Store(int64(min(max(at, leastLate), mostLate)))
}
