package quota

import (
	"maps"
	"time"
)

// A steady group may double without using the reserve, so that a rollout gets in. A group that keeps growing must not get that
// allowance. This file tells the two apart, by following each group's size from one census to the next. For example, a group that
// grew for its first minute is steady after two more minutes without growth.

const (
	// distrustFor is how long after a refusal a group does not count as steady. It may have stopped growing only because it is
	// refused.
	distrustFor = time.Hour
	// A group is steady once it has not grown for twice as long as it was seen to grow, or for longestWait.
	longestWait = 5 * time.Minute
)

// trend follows a group's active size since it last counted as steady.
type trend struct {
	seenAt, grewAt time.Time
	high, low      int64 // low is since grewAt
}

// learnSteady notes the sizes of the groups that are not growing.
func (l *Ledger) learnSteady(c *SeriesCounts) {
	maps.DeleteFunc(l.refused, func(_ group, at time.Time) bool { return c.now.Sub(at) > distrustFor })
	maps.DeleteFunc(l.steady, func(g group, _ int64) bool { return c.groups[g].size[resident] == 0 })
	full := c.total[active] >= l.limit-l.limit/64 // a group may then be steady because another node refuses it
	// Series that come with a shard have not grown, and no census has seen what they did before.
	arrived, first := c.shards > l.shards, l.trends == nil
	trends := make(map[group]trend, len(c.groups))
	for g, t := range c.groups {
		size, level := t.size[active], int64(0)
		tr, known := l.trends[g]
		switch {
		case (first || arrived) && t.growing():
			tr = trend{c.now.Add(-lately), c.now, size, size}
		case first || arrived:
			// What has filled a node is as still as the rest, once it is held back. But it is seldom small.
			tr = (trend{c.now, c.now, size, size})
			if !full || (arrived && size <= l.limit/2) {
				level = size
			}
		case !known:
			tr = trend{c.now, c.now, size, size}
		case size > tr.high:
			tr = trend{tr.seenAt, c.now, size, size}
		default:
			tr.low = min(tr.low, size)
			if !full && c.now.Sub(tr.grewAt) >= min(longestWait, 2*tr.grewAt.Sub(tr.seenAt)) && t.newborns <= t.size[resident]-size {
				level = tr.low
				tr.high = size
				tr.low = size
			}
		}
		if _, refused := l.refused[g]; level > 0 && !refused {
			// In a rollout the size falls as old series end, and the allowance must outlast that.
			l.steady[g] = max(level, min(l.steady[g], t.size[resident]))
		}
		trends[g] = tr
	}
	l.trends = trends
	l.shards = max(l.shards, c.shards)
}
