package writers

import "harborline.example/tidemark/internal/batch"

// Two OTLP processes with no instance id can send equal labels. Only their start times tell them apart. This file decides whether
// a point goes to the series itself (here), or whether its process is set apart in a series with an otel_stream label
// (elsewhere).
//
// A process that starts after the series' last sample is a restart, and carries the series on. A process that is shown to have
// run at the same time as another, its rival, is set apart. lives.go keeps the time span that each process has written.

// Both are in milliseconds.
const (
	// handover is how long a process may run beside the one that it replaces on a named host, pod or container.
	handover = 60_000
	// slidingSpan is the longest time from start to point for which a start that moves with every point is recognised.
	slidingSpan = 60_000
)

type verdict uint8

const (
	here verdict = iota
	elsewhere
	storedAlready
)

// place decides where the point of an anonymous process goes. A life's span only grows, and stops growing once the
// process is set apart, so the verdict on a point never changes.
func (s *Series) place(c *batch.Claim, p Point, st Store) verdict {
	own := s.lifeOf(c)
	if own.spans(p.T) {
		return here
	}
	forgotten := p.T <= s.horizon || p.isMarker() // so lives cannot tell whether it has been stored here
	var hasOwnSeries, storedApart bool
	if own == nil || forgotten {
		hasOwnSeries, storedApart = st.Apart()
	}
	if forgotten && !storedApart && st.Has() {
		return storedAlready
	}
	if own != nil && own.apart {
		return elsewhere
	}
	if !hasOwnSeries && (p.isMarker() || !s.proveRivals(own, c, p)) {
		return here
	}
	if own != nil {
		own.apart = true
	} else {
		s.add(life{start: c.Start, variant: c.Variant, first: None, last: None, apart: true}, c)
	}
	return elsewhere
}

// proveRivals marks as proven each life that ran at the same time as p's process, and reports whether there are any. own is the
// life of p's process, or nil.
func (s *Series) proveRivals(own *life, c *batch.Claim, p Point) (found bool) {
	for i := range s.lives {
		other := &s.lives[i]
		if other.start == c.Start || other.start == 0 || other.last == None {
			continue
		}
		tookTurn := other.comesBetween(own, p.T) && !other.mayBeInterlude(own, c, p)
		if tookTurn || other.overlaps(own, c, p) {
			other.proven = true
			found = true
		}
	}
	return found
}

// mayBeInterlude reports whether own, l and p can all be one scraped counter. A collector makes up a start time after a failed
// scrape, and goes back to the target's own when it restarts. Two real processes would alternate again, or their counts would
// disagree.
func (l *life) mayBeInterlude(own *life, c *batch.Claim, p Point) bool {
	if !c.Has(batch.Scraped) || own == nil || own.turns > 0 {
		return false
	}
	rises := own.level <= l.level && l.level <= p.Level
	return rises && !l.proven && l.last < p.T
}

// overlaps reports whether the start times show that p's process ran while l's did. That separates the two at the first point,
// whereas comesBetween must wait until one of them sends again.
func (l *life) overlaps(own *life, c *batch.Claim, p Point) bool {
	if !c.Has(batch.TrueStart) && !l.proven {
		return false
	}
	since := millis(c.Start) // p adds the time in (since, p.T] to its process
	if own != nil {
		since = own.last
	} else if l.slidesTo(c, p) {
		return false
	}
	var allowed int64
	if c.Has(batch.Located) {
		allowed = handover
	}
	return min(p.T, l.last)-max(since, millis(l.start)) > allowed
}

// slidesTo reports whether l's only sample and p look like those of one sender whose start is always equally long ago,
// as in a script that sends start = now - 60 s.
func (l *life) slidesTo(c *batch.Claim, p Point) bool {
	if l.proven || l.first != l.last {
		return false
	}
	span := p.T - millis(c.Start)
	sameSpan := distance(span, l.last-millis(l.start)) <= 1
	return sameSpan && span <= slidingSpan && !contradicts(Point{l.last, l.level}, p)
}

// contradicts reports whether a count falls from the earlier of two points to the later.
func contradicts(a, b Point) bool {
	return (a.T < b.T && a.Level > b.Level) || (b.T < a.T && b.Level > a.Level)
}

func distance(a, b int64) int64 { return max(a-b, b-a) }
