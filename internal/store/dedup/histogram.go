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
	window := spanAround(sc.t, histogramReach)
	more := false
	for _, s := range c.family {
		own, other := &s[sc.rank], &s[rank]
		i, found := slices.BinarySearch(own.T, sc.t)
		otherHas := other.succeededAt(sc.t, window)
		if found && own.kinds[i] == success && !otherHas {
			return false
		}
		if !found && otherHas && own.hasMissed(i, other, window) {
			more = true
		}
	}
	return more
}

// hasMissed reports whether a scrape that the stream lacks just before sample i will not come: the stream has gone on after
// a longer gap than before, or the other has run ahead by more than Patience.
func (tr *track) hasMissed(i int, other *track, window span) bool {
	if !tr.has(i-2, window) {
		return true
	}
	gap := tr.T[i-1] - tr.T[i-2]
	if tr.has(i, window) {
		return !Steady(gap, tr.T[i]-tr.T[i-1])
	}
	return other.T[other.after(window.to)-1]-tr.T[i-1] > Patience(gap)
}
