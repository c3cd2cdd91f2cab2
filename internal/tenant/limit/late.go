package limit

import (
	"context"
	"time"
)

// A backlog's requests overtake each other, so no count can tell which of its series had ended when another began. A late series
// therefore meets one plain bound: three times the quota in the 15 minutes before its first sample, ended series included.
// A backlog also brings generations of series faster than they retire. So it waits while three times the quota of them fill the memory.

const (
	// retiresWithin is how long a series that gets no samples can stay in memory.
	retiresWithin = 20 * time.Minute
	// presentLasts is how far behind a sender may be, and its series still be in a count of the present.
	presentLasts = 5 * time.Minute
)

// lateSeries is what a ledger knows of the series that are not of the present.
type lateSeries struct {
	resident int64 // as in the last Count
	old      int64 // how many of those had no sample of the last 15 minutes

	inFlight int64 // the late series in ledger.uncounted
	byMetric map[Metric]int64

	// backfilled is how many series backfills have brought. They wait for no room, so they would keep a backlog out until they retire.
	backfilled   int64
	backfilledAt time.Time

	fullAt    time.Time // when the last count began that found the tenant at its bound in the past
	fullOf    int64     // the time that it counted
	refusedAt time.Time // when the bound last refused a series for good
}

func (s *lateSeries) observe(count Count) {
	s.resident = count.Resident
	s.old = count.Resident - count.Live
	s.inFlight = 0
	s.byMetric = nil
	if time.Since(s.backfilledAt) > retiresWithin {
		s.backfilled = 0
	}
}

func (s *lateSeries) add(m Metric) {
	if s.byMetric == nil {
		s.byMetric = map[Metric]int64{}
	}
	s.byMetric[m]++
	s.inFlight++
}

// isLateLocked is false of series that began after their tenant had reached its bound. A runaway gains nothing by making its sender lag.
func (l *ledger) isLateLocked(c Claim, now time.Time) bool {
	if c.At == 0 {
		return false
	}
	began := time.UnixMilli(c.At)
	return !l.room.isAtBound() || began.Before(l.room.ReachedAt) || now.Sub(began) > presentLasts
}

// residentRoomLocked returns how many series fit whatever their times are.
func (l *ledger) residentRoomLocked() int64 {
	return livePerQuota*l.room.Quota - l.late.resident - int64(len(l.uncounted))
}

// admitLateLocked is admitLocked for late series.
func (l *ledger) admitLateLocked(h *hearing, now time.Time) (verdict Verdict, isCertain bool) {
	bound := livePerQuota * l.room.Quota
	room := l.residentRoomLocked()
	memoryRoom := bound - max(l.late.old-l.late.backfilled, 0) - l.late.inFlight
	if h.hasPast {
		roomThen := bound - h.liveThen - int64(len(l.uncounted))
		if !h.Computed {
			roomThen = min(roomThen, memoryRoom)
		}
		room = max(room, roomThen)
	}
	var own int64 // of the uncounted series. The others may be of another time.
	isOverBound := false
	for _, i := range h.order {
		key, metric := h.Keys[i], h.metricOf(i)
		switch {
		case l.knowsLocked(key):
			if _, isUncounted := l.uncounted[key]; isUncounted {
				own++
			}
		case l.room.isFull(metric, -l.late.byMetric[metric]):
			verdict.add(Verdict{Refused: []Key{key}, Cause: MetricFull})
		case room <= 0:
			verdict.add(Verdict{Refused: []Key{key}, Cause: TooManyLive})
			isOverBound = true
		default:
			l.letInLateLocked(key, metric, h.Computed && now.Sub(time.UnixMilli(h.At)) > presentLasts)
			room--
			memoryRoom--
			own++
		}
	}
	if !isOverBound {
		return verdict, true
	}
	// A runaway's other requests would take each place that comes free, so this one would wait for ever.
	waitsInVain := memoryRoom <= 0 && time.Since(l.late.refusedAt) < time.Minute
	isCertain = h.hasPast && (h.liveThen+own >= bound || waitsInVain)
	if isCertain && !h.Trial {
		l.late.refusedAt = time.Now()
	}
	return verdict, isCertain
}

func (l *ledger) letInLateLocked(key Key, metric Metric, isBackfilled bool) {
	l.uncounted[key] = admission{at: time.Now(), metric: metric, isLate: true}
	l.late.add(metric)
	if isBackfilled {
		l.late.backfilled++
		l.late.backfilledAt = time.Now()
	}
}

// countPast finds how many series were live at the time of a late claim, and reports whether it has. The claims that wait for a count
// which finds the tenant at its bound share that count. Otherwise a runaway's backlog would take one for each request, and never catch up.
func (l *ledger) countPast(ctx context.Context, h *hearing) bool {
	select {
	case l.pastTurn <- struct{}{}:
		defer func() { <-l.pastTurn }()
	case <-ctx.Done():
		return false
	}
	l.mu.Lock()
	bound := livePerQuota * l.room.Quota
	isKnownFull := l.late.fullAt.After(h.arrived) && h.At >= l.late.fullOf && h.At-l.late.fullOf < time.Minute.Milliseconds()
	// If all fit whatever their times, an upper bound serves as well as a count.
	resident, allFit := l.late.resident, l.residentRoomLocked() >= int64(len(h.Keys))
	hasFailed := l.hasJustFailedLocked()
	l.mu.Unlock()
	switch {
	case hasFailed:
		return true
	case allFit:
		h.liveThen = resident
	case isKnownFull:
		h.liveThen = bound
	default:
		began := time.Now()
		live, err := l.cluster.CountAt(ctx, l.tenant, h.At)
		if err != nil {
			return false
		}
		h.liveThen = live
		if live >= bound {
			l.mu.Lock()
			l.late.fullAt = began
			l.late.fullOf = h.At
			l.mu.Unlock()
		}
	}
	h.hasPast = true
	return true
}
