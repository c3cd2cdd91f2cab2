package dedup

import (
	"math"
	"slices"
)

// The buckets of a classic histogram are separate series, but a quantile is right only if all come from the same scrape. A scrape
// is torn if one replica has sent only some of its buckets. This file finds torn scrapes, so that all buckets show the other
// replica there.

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
	c.torn = c.torn[:0]
	for rank := range c.family[0] {
		c.findTorn(rank)
	}
	if len(c.torn) == 0 {
		return
	}
	for _, s := range c.family {
		for _, sc := range c.torn {
			own := &s[sc.rank]
			if i, found := slices.BinarySearch(own.T, sc.t); found && own.kinds[i] == success {
				own.kinds[i] = torn
			}
		}
		for rank := range s {
			s[rank].findBeats()
		}
	}
}

// findTorn walks one replica's scrapes in all buckets at once, and adds the torn ones to c.torn.
func (c *Chooser) findTorn(rank int) {
	differs := func(s series) bool { return !slices.Equal(s[rank].T, c.family[0][rank].T) }
	if !slices.ContainsFunc(c.family[1:], differs) {
		return
	}
	next := c.zeroCursors(len(c.family))
	for {
		sc := scrape{rank: rank, t: math.MaxInt64}
		for i, s := range c.family {
			if next[i] < len(s[rank].T) {
				sc.t = min(sc.t, s[rank].T[next[i]])
			}
		}
		buckets := 0
		for i, s := range c.family {
			if next[i] < len(s[rank].T) && s[rank].T[next[i]] == sc.t {
				next[i]++
				buckets++
			}
		}
		if buckets == 0 {
			return
		}
		if buckets < len(c.family) && c.isTorn(sc) {
			c.torn = append(c.torn, sc)
		}
	}
}

func (c *Chooser) isTorn(sc scrape) bool {
	for other := range c.family[0] {
		if other != sc.rank && c.hasMoreBuckets(other, sc) {
			return true
		}
	}
	return false
}

// hasMoreBuckets reports whether a replica had, at the time of a scrape, all of its buckets and also one that it has missed.
func (c *Chooser) hasMoreBuckets(rank int, sc scrape) bool {
	more := false
	for _, s := range c.family {
		own, other := &s[sc.rank], &s[rank]
		window := histogramExtent().around(own.T, sc.t)
		i, found := slices.BinarySearch(own.T, sc.t)
		otherHas := other.scrapedAt(sc.t, own.interval(i-1, window), window)
		if found && own.kinds[i] == success && !otherHas {
			return false
		}
		if !found && otherHas && own.hasMissed(i, other, window) {
			more = true
		}
	}
	return more
}

// scrapedAt reports whether the stream succeeded at t, or did so within half an interval before t and then lost the series.
func (tr *track) scrapedAt(t, interval int64, window span) bool {
	last := tr.after(t) - 1
	if tr.is(last, success, window) && tr.is(last+1, marker, window) {
		return t-tr.T[last] < tr.T[last+1]-t
	}
	return tr.succeededAt(t, interval, window)
}

// hasMissed reports whether a scrape that the stream lacks just before sample i will not come. Either the stream has gone on
// after a gap that is out of step, or it has ended and the other no longer waits for it.
func (tr *track) hasMissed(i int, other *track, window span) bool {
	hasGap := func(i int) bool { return tr.has(i-1, window) && tr.has(i, window) }
	keepsStep := func(i int) bool { return hasGap(i-1) && hasGap(i) && Steady(tr.gapBefore(i-1), tr.gapBefore(i)) }
	if tr.has(i, window) {
		return hasGap(i) && !keepsStep(i) && !keepsStep(i+1)
	}
	if hasGap(i - 1) {
		return !other.waitsFor(tr.T[i-1], tr.gapBefore(i-1), window)
	}
	return !tr.has(i-1, window) || !other.waitsFor(tr.T[i-1], other.interval(other.newest(window), window), window)
}
