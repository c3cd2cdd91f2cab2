package pairs

import (
	"cmp"
	"slices"
	"unsafe"

	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/segment"
)

// Most events are in no handover. A failed scrape ends all of a target's series and begins none, and the next scrape does the opposite.
// This file tells so from a kin's own record of its scrapes, with no look at samples. It may err only towards a handover.

const (
	// A kin of largeKin live series has a scrapeLog. That has room for a scrape for each series, and for mostScrapes.
	largeKin, mostScrapes = 16, 256
)

// kinScrapes bounds the times of a kin's events, those of its retired series included. The zero value is not valid.
type kinScrapes struct {
	// No later scrape has a stale marker or a beginning of any of the series, and none after handedUntil has both.
	markedUntil, begunUntil, handedUntil int64
	log                                  *scrapeLog // nil unless the kin has been large
}

// A scrapeLog has every scrape with an event after a time. In a large kin, a few series change in most scrapes.
type scrapeLog struct {
	after   int64
	scrapes []loggedScrape // ascending in time
}

type loggedScrape struct {
	t       int64
	replica uint32
	skew    int16 // of the stale markers
	begins  bool  // or else it has stale markers
}

// doubtedScrapes returns those of a kin that may have any events up to a time.
func doubtedScrapes(until int64) kinScrapes {
	until = segment.Instant(until).Widened(dedup.LongestSkew).MaxT
	return kinScrapes{markedUntil: until, begunUntil: until, handedUntil: until}
}

// doubt says that the kin may have any events in a range.
func (s *kinScrapes) doubt(in segment.Range) {
	s.bound(in.Widened(dedup.LongestSkew), true, true)
	if s.log != nil {
		s.log.after = max(s.log.after, in.MaxT)
	}
}

// bound says that scrapes in a range may have stale markers or beginnings.
func (s *kinScrapes) bound(in segment.Range, marked, begun bool) {
	if marked {
		s.markedUntil = max(s.markedUntil, in.MaxT)
	}
	if begun {
		s.begunUntil = max(s.begunUntil, in.MaxT)
	}
	if both := min(s.markedUntil, s.begunUntil, in.MaxT); both >= in.MinT {
		s.handedUntil = max(s.handedUntil, both)
	}
}

// noteEvent says that a live series of a kin may have an event.
func (st *State) noteEvent(l *kinList, e dedup.Event) {
	if l.log == nil && l.size >= largeKin {
		l.log = &scrapeLog{after: max(l.markedUntil, l.begunUntil)}
		st.logBytes += l.log.bytes()
	}
	l.bound(segment.Instant(e.T).Widened(e.MostSkew()), !e.Begins, e.Begins)
	if l.log != nil {
		st.logBytes -= l.log.bytes()
		l.log.add(loggedScrape{e.T, e.Replica, int16(e.MostSkew()), e.Begins}, min(max(int(l.size), largeKin), mostScrapes))
		st.logBytes += l.log.bytes()
	}
}

// bytes takes nil too.
func (g *scrapeLog) bytes() int64 {
	if g == nil {
		return 0
	}
	return int64(unsafe.Sizeof(*g)) + int64(cap(g.scrapes))*int64(unsafe.Sizeof(loggedScrape{}))
}

// search returns the place of the first scrape from a time on.
func (g *scrapeLog) search(t int64) int {
	i, _ := slices.BinarySearchFunc(g.scrapes, t, func(s loggedScrape, t int64) int { return cmp.Compare(s.t, t) })
	return i
}

func (g *scrapeLog) add(s loggedScrape, room int) {
	if s.t <= g.after {
		return
	}
	i := g.search(s.t)
	for ; i < len(g.scrapes) && g.scrapes[i].t == s.t; i++ {
		if known := &g.scrapes[i]; known.replica == s.replica && known.begins == s.begins {
			known.skew = max(known.skew, s.skew)
			return
		}
	}
	g.scrapes = slices.Insert(g.scrapes, i, s)
	if len(g.scrapes) >= room {
		old := len(g.scrapes) / 4
		g.after = max(g.after, g.scrapes[old].t)
		g.scrapes = slices.Delete(g.scrapes, 0, old)
	}
}

// mayInclude reports whether an event may be in a handover.
func (s *kinScrapes) mayInclude(e dedup.Event) bool {
	if segment.Instant(e.T).Widened(e.MostSkew()).MinT > s.handedUntil {
		return false
	}
	near := segment.Instant(e.T).Widened(dedup.LongestSkew)
	if s.log == nil || near.MinT <= s.log.after {
		return true
	}
	for _, other := range s.log.scrapes[s.log.search(near.MinT):] {
		if other.t > near.MaxT {
			break
		}
		isOpposite := other.replica == e.Replica && other.begins != e.Begins
		if isOpposite && max(other.t-e.T, e.T-other.t) <= max(int64(other.skew), e.MostSkew()) {
			return true
		}
	}
	return false
}

// scrapesOf returns those of a kin. l is nil if none of it is live. The caller holds the lock.
func (ch *Chooser) scrapesOf(l *kinList) *kinScrapes {
	if l == nil {
		return new(doubtedScrapes(ch.shard.RetiredUntil()))
	}
	return &l.kinScrapes
}

// mayHandOver reports whether a kin may have a handover from a time on. l is as for scrapesOf.
func (ch *Chooser) mayHandOver(l *kinList, from int64) bool {
	return from <= ch.scrapesOf(l).handedUntil || ch.mayBeginAtFloor(from)
}

// mayBeInHandover reports whether an event of a kin may be in one. l is as for scrapesOf.
func (ch *Chooser) mayBeInHandover(l *kinList, e dedup.Event) bool {
	return ch.mayBeginAtFloor(segment.Instant(e.T).Widened(e.MostSkew()).MinT) || ch.scrapesOf(l).mayInclude(e)
}

// mayBeginAtFloor reports whether a stream may have a beginning from a time on because its earlier samples have expired.
func (ch *Chooser) mayBeginAtFloor(from int64) bool { return from <= *ch.floor+dedup.KinReach }
