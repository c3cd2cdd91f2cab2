package dedup

import (
	"math"
	"slices"
)

// scrape is the samples that one replica has of a family at one time.
type scrape struct {
	rank int
	t    int64
}

// markTorn takes back the scrapes of which a replica has sent only some buckets, as when it was killed between two
// requests, if another replica has them all. Every bucket then has the same hole, and fills it alike.
func (c *Chooser) markTorn() {
	if len(c.family) < 2 {
		return
	}
	c.torn = resize(c.torn, len(c.family[0]))
	for rank := range c.torn {
		c.torn[rank] = c.torn[rank][:0]
		c.findTorn(rank)
	}
	for rank, times := range c.torn {
		if len(times) == 0 {
			continue
		}
		for _, s := range c.family {
			own := &s[rank]
			for i, t := range own.T {
				if _, found := slices.BinarySearch(times, t); found && own.kinds[i] == success {
					own.kinds[i] = torn
				}
			}
			own.findBeats()
		}
	}
}

func (c *Chooser) hasOnlyWholeScrapes(rank int) bool {
	differs := func(s series) bool { return !slices.Equal(s[rank].T, c.family[0][rank].T) }
	return !slices.ContainsFunc(c.family[1:], differs)
}

// findTorn walks one replica's scrapes in all buckets at once, and adds the torn ones to c.torn.
func (c *Chooser) findTorn(rank int) {
	if c.hasOnlyWholeScrapes(rank) {
		return
	}
	c.times = c.times[:0]
	c.presence = resize(c.presence, len(c.family))
	for i, s := range c.family {
		c.times = append(c.times, s[rank].T...)
		c.presence[i].until = math.MinInt64
	}
	slices.Sort(c.times)
	c.cursors = c.cursors[:0]
	for i, t := range c.times {
		if i == 0 || t != c.times[i-1] {
			c.cursors = append(c.cursors, i)
		}
	}
	c.cursors = append(c.cursors, len(c.times))
	all := scrapes{slices.Compact(c.times), c.cursors}
	for i, t := range all.times {
		if all.samples(i, i+1) == len(c.family) {
			continue
		}
		sc, buckets := scrape{rank, t}, c.presentAt(t)
		if !all.areScattered(i, len(buckets)) && c.isTorn(sc, buckets) {
			c.torn[rank] = append(c.torn[rank], t)
		}
	}
}

// scrapes is the times at which one replica has samples of a family.
type scrapes struct {
	times   []int64
	earlier []int // how many samples precede each time, and then how many there are
}

func (s scrapes) samples(from, to int) int { return s.earlier[to] - s.earlier[from] }

// areScattered reports whether time i and most around it have so few of the buckets that they are no scrapes: each bucket has
// its own times. Leaving those alone keeps the work in proportion to the samples.
func (s scrapes) areScattered(i, buckets int) bool {
	const leastPart, mostTorn = 8, 4
	window := histogramExtent().around(s.times, s.times[i])
	from, _ := slices.BinarySearch(s.times, window.from)
	to, _ := slices.BinarySearch(s.times, window.to+1)
	return leastPart*s.samples(i, i+1) < buckets && leastPart*s.samples(from, to) < (to-from-mostTorn)*buckets
}

// presence is whether presentAt lists a bucket, up to a time.
type presence struct {
	is    bool
	until int64
}

// presentAt returns the buckets of which any replica has a sample at t, or within histogramReach before. No other bears on
// a scrape at t. Calls must ascend in time.
func (c *Chooser) presentAt(t int64) []series {
	c.present = c.present[:0]
	for i, s := range c.family {
		if c.presence[i].until < t {
			c.presence[i] = s.presenceAt(t)
		}
		if c.presence[i].is {
			c.present = append(c.present, s)
		}
	}
	return c.present
}

func (s series) presenceAt(t int64) presence {
	absent := presence{until: math.MaxInt64}
	for rank := range s {
		times, next := s[rank].T, s[rank].after(t)
		if next > 0 && times[next-1] >= t-histogramReach {
			return presence{true, times[next-1] + histogramReach}
		}
		if next < len(times) {
			absent.until = min(absent.until, times[next]-1)
		}
	}
	return absent
}

func (c *Chooser) isTorn(sc scrape, buckets []series) bool {
	for other := range c.family[0] {
		if other != sc.rank && c.hasMoreBuckets(other, sc, buckets) {
			return true
		}
	}
	return false
}

// hasMoreBuckets reports whether a replica had, at the time of a scrape, all of its buckets and also one that it has missed.
func (c *Chooser) hasMoreBuckets(rank int, sc scrape, buckets []series) bool {
	more := false
	for _, s := range buckets {
		c.compared++
		own, other := &s[sc.rank], &s[rank]
		window := histogramExtent().around(own.T, sc.t)
		i, found := slices.BinarySearch(own.T, sc.t)
		otherHas := func() bool { return other.scrapedAt(sc.t, own.interval(i-1, window), window) }
		if found && own.kinds[i] == success && !otherHas() {
			return false
		}
		last := other.after(sc.t) - 1
		exists := other.isValue(last, window) || (other.has(last, window) && own.isValue(i-1, window))
		if !found && !more && exists {
			more = own.hasMissed(i, other, window) && otherHas() && !own.isMarkedBeside(i, sc.t, window)
			more = more && !c.hasHole(other, rank, sc.t, window, buckets)
		}
	}
	return more
}

// hasHole reports whether a replica's stream of one bucket has successes on both sides of t, and another bucket a success between those.
// The stream's own gaps cannot tell such a hole from its interval.
func (c *Chooser) hasHole(tr *track, rank int, t int64, window span, buckets []series) bool {
	next := tr.after(t)
	if !tr.is(next-1, success, window) || !tr.is(next, success, window) || tr.T[next-1] == t {
		return false
	}
	return slices.ContainsFunc(buckets, func(s series) bool {
		c.compared++
		sibling := &s[rank]
		i := sibling.after(tr.T[next-1])
		return sibling.is(i, success, window) && sibling.T[i] < tr.T[next]
	})
}

// isMarkedBeside reports whether a scrape at t, which the stream lacks just before sample i, has a stale marker within its Skew.
func (tr *track) isMarkedBeside(i int, t int64, window span) bool {
	near := window.within(spanAround(t, Skew(tr.interval(i-1, window))))
	return tr.is(i-1, marker, near) || tr.is(i, marker, near)
}

// scrapedAt reports whether the stream succeeded at t, or within half an interval of it.
func (tr *track) scrapedAt(t, interval int64, window span) bool {
	last := tr.after(t) - 1
	if tr.is(last, success, window) && tr.is(last+1, marker, window) {
		return t-tr.T[last] < tr.T[last+1]-t
	}
	near := window.within(spanAround(t, interval/2))
	return tr.is(last, success, near) || tr.is(last+1, success, near) || tr.succeededAt(t, interval, window)
}

// hasMissed reports whether a scrape that the stream lacks just before sample i will not come. Either the stream has begun later, or gone on
// after a gap that is out of step, or it has ended and the other no longer waits for it.
func (tr *track) hasMissed(i int, other *track, window span) bool {
	hasGap := func(i int) bool { return tr.has(i-1, window) && tr.has(i, window) }
	keepsStep := func(i int) bool { return hasGap(i-1) && hasGap(i) && Steady(tr.gapBefore(i-1), tr.gapBefore(i)) }
	if tr.has(i, window) {
		beginsInStep := !hasGap(i-1) && keepsStep(i+1)
		return !keepsStep(i) && !beginsInStep
	}
	if hasGap(i - 1) {
		return !other.waitsFor(tr.T[i-1], tr.gapBefore(i-1), window)
	}
	return !tr.has(i-1, window) || !other.waitsFor(tr.T[i-1], other.interval(other.newest(window), window), window)
}
