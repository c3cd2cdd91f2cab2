package quota

import (
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
)

// A sender that is behind is judged as it would have been at the times of its samples. So being late neither gets it more
// series than the limit allows, nor costs it any that would have got in.
//
// For example, a sender replays an hour in which its 1,000 series were replaced every 10 minutes. By the clock nearly all 6,000
// have ended, so they would not count at all. Counting all 6,000 would refuse series that the limit would have let in on time. So
// only the series that were alive at one time count, which is about 1,000.

// lateGroup has the series of a group that have ended by the clock, although their samples are still coming.
type lateGroup struct {
	spans        []span
	births, ends timeline
	counted      int64 // the weight of those that count
}

func (g *lateGroup) aliveAt(t int64) int64 { return g.births.before(t+1) - g.ends.before(t) }

// countLate counts, for each group, only the late series that were alive at one moment. That moment is the time of the group's
// newest sample. If more were alive at the time for which a new series asked to get in, that time is used instead.
func (c *SeriesCounts) countLate(asked map[group]int64) {
	for k, g := range c.late {
		now := g.spans[0].newest
		for _, s := range g.spans {
			now = max(now, s.newest)
			g.births = append(g.births, moment{s.oldest, s.weight})
			g.ends = append(g.ends, moment{s.endsAt, s.weight})
		}
		g.births = g.births.sealed()
		g.ends = g.ends.sealed()
		if t, ok := asked[k]; ok && g.aliveAt(t) > g.aliveAt(now) {
			now = t
		} else {
			delete(asked, k)
		}
		for _, s := range g.spans {
			ended := s.endsAt < now || s.oldest > now
			c.count(k, s, now, ended)
			if !ended {
				for _, f := range k.families() {
					c.ending[f] = append(c.ending[f], moment{s.endsAt, s.weight})
				}
			}
		}
		g.spans, g.counted = nil, g.aliveAt(now)
	}
	for k := range asked {
		if c.late[k] == nil {
			delete(asked, k)
		}
	}
	c.retiring = c.retiring.sealed()
	for k, l := range c.ending {
		c.ending[k] = l.sealed()
	}
}

// noteEnded notes a series that has ended, if it may have come late and is still to retire in the time that this takes.
// History always is, since no more of it gets in while room is short.
func (c *SeriesCounts) noteEnded(g group, v store.Vitals) {
	history := v.Oldest <= v.Newest && batch.Span{Newest: v.Newest, Loaded: v.Loaded}.Historical(c.now)
	for _, stay := range v.Stays() {
		if history || max(v.Heard, v.Opened) >= c.now.Add(-stay).UnixMilli() {
			c.retiring = append(c.retiring, moment{v.Newest + stay.Milliseconds(), store.Weight(v.Labels)})
			for _, f := range g.families() {
				c.backlogs[f] = true
			}
			return
		}
	}
}

// Judge returns why a new series, whose first sample is at t, cannot get in now, or 0 if it can.
func (l *Ledger) Judge(lset labels.Labels, t int64) batch.Cause {
	g := groupOf(lset)
	weight := store.Weight(lset)
	l.countAt(g, t)
	switch {
	case l.fits(active, g, weight) && l.fits(resident, g, weight):
		return 0
	case l.fitsLater(g, weight, t):
		return batch.Crowded
	}
	return batch.SeriesLimit
}

// countAt counts a group's late series that were alive at t, although another sender of theirs may be further ahead.
func (l *Ledger) countAt(k group, t int64) {
	if g := l.latest.late[k]; g != nil && g.aliveAt(t) > g.counted {
		l.add(active, k, g.aliveAt(t)-g.counted)
		g.counted = g.aliveAt(t)
		l.asked[k] = t
	}
}

// fitsLater reports whether a new series, whose first sample is at t, lacks room only because a backlog of its job or metric
// has brought series faster than they go. Those go within the time by which they were late, so a sender that waits for
// that falls no further behind than the backlog was.
func (l *Ledger) fitsLater(g group, weight, t int64) bool {
	c := l.latest
	var going [measures]int64
	for _, k := range g.families() {
		if c.backlogs[k] {
			going[resident] = c.retiring.before(t)
		}
		// These may be the series of a sender that stays behind, for which one that is on time must not wait.
		if t < c.now.Add(-lately).UnixMilli() {
			going[active] = max(going[active], c.ending[k].before(t))
		}
	}
	for m := range measures {
		if !l.fits(m, g, weight) && c.total[m]-going[m]+weight > l.limitOf(m) {
			return false
		}
	}
	return true
}
