package repair

import (
	"cmp"
	"math"
	"slices"
)

// These are milliseconds, but for the counts.
const (
	// Each revision of a time is one more stream to store and to read. So while late samples keep coming for it, as in a long backlog,
	// a time that has had freeRevisions waits for the next: firstBackOff, and then twice as long each time, up to maxBackOff.
	freeRevisions, firstBackOff, maxBackOff = 3, 15_000, 30 * 60_000
	// quietTime without a late sample for a time ends its wait.
	quietTime = 20_000

	// Refused times are tried again after firstRetry, and then twice as long each time, up to lastRetry.
	firstRetry, lastRetry = 5000, 40_000
	// The pause is also at least retryCost times what the refused pass took, and the next has only probeSteps.
	retryCost, probeSteps = 20, 16
)

// Pace says when a unit's times get their next pass. It is not saved, so a new owner begins at once. The zero value is ready to use.
type Pace struct {
	waits []timedStretch // times that back off, and until when
	late  []timedStretch // what the looks of the last quietTime have made due, and when

	retryAt    int64
	retryPause int64
	retryFrom  int64 // Refused times take turns, so that one which is refused for good holds up no other.
}

type timedStretch struct {
	Stretch
	at int64
}

// Looked notes the times that a look has made due, which may be none.
func (p *Pace) Looked(late Stretch, now int64) {
	p.late = slices.DeleteFunc(p.late, func(l timedStretch) bool { return now-l.at >= quietTime })
	if !late.IsEmpty() {
		p.late = append(p.late, timedStretch{late, now})
	}
	p.waits = slices.DeleteFunc(p.waits, func(w timedStretch) bool { return w.at <= now })
}

// Passed notes the outcome of a pass, and how long that took. isRetry says that its times had been refused.
func (p *Pace) Passed(o Outcome, isRetry bool, now, took int64) {
	for revision, times := range o.Revised {
		if extra := revision - freeRevisions; extra >= 0 {
			p.waits = append(p.waits, timedStretch{times, now + min(int64(firstBackOff)<<min(extra, 16), maxBackOff)})
		}
	}
	switch {
	case isRetry && len(o.Refused) > 0:
		p.retryFrom = o.Done.To + 1
		p.retryPause = min(max(2*p.retryPause, firstRetry), lastRetry)
		p.retryAt = now + max(p.retryPause, retryCost*took)
	case isRetry && o.Steps > 0:
		p.retryPause = 0
	case len(o.Refused) > 0:
		p.Refused(now)
	}
}

// Refused notes that some times have been refused for the first time.
func (p *Pace) Refused(now int64) {
	if p.retryPause == 0 {
		p.retryPause = firstRetry
		p.retryAt = now + firstRetry
	}
}

// Ready returns the due times that need not wait.
func (p *Pace) Ready(s State, now int64) Stretches {
	var changing Stretch
	for _, l := range p.late {
		changing = changing.With(l.Stretch)
	}
	var waiting Stretches
	for _, w := range p.waits {
		if w.at > now {
			waiting = waiting.With(w.within(changing))
		}
	}
	return s.Due().Without(waiting)
}

// Retry returns the refused times that are next, and how many of those a pass may have, or 0 for any number.
func (p *Pace) Retry(s State, now int64) (times Stretches, maxSteps int) {
	if now < p.retryAt {
		return nil, 0
	}
	if p.retryPause > 0 {
		maxSteps = probeSteps
	}
	times = s.Refused.Within(Stretch{cmp.Or(p.retryFrom, math.MinInt64), math.MaxInt64})
	if len(times) == 0 {
		times = s.Refused
	}
	return times, maxSteps
}

// WakeAt returns when the next wait ends, or math.MaxInt64.
func (p *Pace) WakeAt(s State, now int64) int64 {
	at := int64(math.MaxInt64)
	if len(s.Refused) > 0 && p.retryAt > now {
		at = p.retryAt
	}
	for _, w := range p.waits {
		if w.at > now && !s.DueHull.within(w.Stretch).IsEmpty() {
			at = min(at, w.at)
		}
	}
	return at
}
