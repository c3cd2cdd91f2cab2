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
	// A reply that takes lateSpread times the median is late, however many do. Each reply moves the median by one part in medianGain.
	lateSpread, medianGain = 8, 8
)

// lateMark estimates the time within which all but one in lateShare small reads return. A slower read is hedged. The
// estimate steps up after a late read, and down by 1/31 as much after a timely read, so it settles at that quantile. Racing
// updates may be lost, which does no harm.
//
// So high a quantile needs a thousand replies to forget an outage, and would delay the hedges of the next fault. The median
// forgets it in forty, so a multiple of the median caps the mark.
type lateMark struct {
	mark    atomic.Int64
	typical median
}

// reset makes m expect calls that are late after some time.
func (m *lateMark) reset(at time.Duration) {
	m.mark.Store(int64(at))
	m.typical.ns.Store(int64(at / lateSpread))
}

func (m *lateMark) get() time.Duration { return time.Duration(m.mark.Load()) }

// note counts a read that did or did not take longer than the mark.
func (m *lateMark) note(late bool) {
	at := m.get()
	if late {
		at += at / lateGain
	} else {
		at -= at / lateGain / (lateShare - 1)
	}
	m.mark.Store(int64(min(max(at, leastLate), mostLate, lateSpread*m.typical.get())))
}

// usualProbe returns how long a node that is well takes to answer a probe. Probes are rare, and most follow some trouble, so their
// average alone would remember that for long.
func (g *Gatherer) usualProbe() time.Duration { return min(g.probeTime.get(), g.late.typical.get()) }

// A median estimates the median of recent durations. Racing updates may be lost, which does no harm.
type median struct{ ns atomic.Int64 }

func (m *median) get() time.Duration { return max(time.Duration(m.ns.Load()), leastLate/lateSpread) }

func (m *median) add(d time.Duration) {
	at := m.get()
	if d > at {
		at += at / medianGain
	} else {
		at -= at / (medianGain + 1)
	}
	m.ns.Store(int64(min(at, mostLate)))
}
