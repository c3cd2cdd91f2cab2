package dedup

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
)

// When a label changes, one scrape ends a series and begins another. The old series alone cannot tell that from a failed scrape, so
// the Chooser asks its caller about the series' kin. Three things then keep the old series from showing beside the new one:
//
//   - A stale marker that is waiting for another replica is also shown where the new series is first shown.
//   - A series that lasted for one scrape of a standby, between two of a better replica, has a stale marker in place of its sample.
//   - If a better replica begins the new series with no marker, as after a failed scrape, the standby's marker is shown there too.

// KinReach is how long before a value an earlier one keeps it from being a beginning.
const KinReach = sampleReach

// KinLabels lists the labels that a series shares with its kin. Placement keeps kin on one shard, unless it divides a source by all labels.
func KinLabels() []string {
	return []string{model.MetricNameLabel, model.InstanceLabel, model.JobLabel, "pod"}
}

// KinOf returns a series' KinLabels. One with neither an instance nor a pod has no kin.
func KinOf(lset labels.Labels) (kin labels.Labels, ok bool) {
	if !lset.Has(model.InstanceLabel) && !lset.Has("pod") {
		return labels.EmptyLabels(), false
	}
	return labels.NewBuilder(lset).Keep(KinLabels()...).Labels(), true
}

// An Ending is a replica's stale marker at T. What is shown in [Since, Last] depends on whether a series of the kin Replaces it.
// Since is T if the marker is waiting. Otherwise that range is the gap before the marker, or the time of the only value before it.
type Ending struct {
	Rank           int
	Since, T, Last int64
	// Until is the last time at which a beginning bears on the Ending. It is at most LongestDelay after Since.
	Until int64
}

// Replaces reports whether a series begins in the scrape of an Ending, and when it takes the old one's place.
// Unless the marker is waiting, a better replica must have begun the series after Since too.
// streams has only named replicas, and e.Rank is an index into it.
func Replaces(streams []Stream, e Ending) (at int64, ok bool) {
	if _, begins := streams[e.Rank].beginningIn(span{e.T, e.T}); !begins {
		return 0, false
	}
	isWaiting := e.Since == e.T
	for _, better := range streams[:e.Rank] {
		began, begins := better.beginningIn(span{e.Since + 1, e.Until})
		if begins && isWaiting { // The sample at T yields to this one.
			return began, began <= e.Last
		}
		if begins {
			return min(began, e.Last), true
		}
	}
	return e.Since, isWaiting
}

func (s Stream) beginningIn(times span) (t int64, found bool) {
	i, _ := slices.BinarySearch(s.T, times.from)
	for ; i < len(s.T) && s.T[i] <= times.to; i++ {
		if s.begins(i) {
			return s.T[i], true
		}
	}
	return 0, false
}

// begins reports whether sample i is a value that does not follow another within KinReach.
func (s Stream) begins(i int) bool {
	if value.IsStaleNaN(s.V[i]) {
		return false
	}
	return i == 0 || value.IsStaleNaN(s.V[i-1]) || s.T[i]-s.T[i-1] > KinReach
}

// Endings returns all that Choose may ask Replaced about a series. Each depends only on the samples within DelayedReach.
func (c *Chooser) Endings(streams []Stream, zeroFails bool) []Ending {
	c.load([][]Stream{streams}, zeroFails)
	return c.family[0].endings(allTimes().from)
}

// endings returns those whose Last is from a time on.
func (s series) endings(from int64) (list []Ending) {
	for rank := range s {
		own := &s[rank]
		for _, i := range own.markers {
			if own.T[i] < from {
				continue
			}
			isBrief := s.isBrief(rank, i-1)
			switch {
			case isBrief && own.T[i-1] >= from:
				list = append(list, Ending{Rank: rank, Since: own.T[i-1], T: own.T[i], Last: own.T[i-1], Until: own.T[i]})
			case !isBrief && own.T[i] > from && s.endsAlone(rank, i):
				list = append(list, Ending{Rank: rank, Since: own.T[i-1] + 1, T: own.T[i], Last: own.T[i] - 1, Until: own.T[i]})
			}
		}
	}
	for _, delayed := range s.insertDelayed(nil, from) {
		t := s[delayed.Stream].T[delayed.From]
		due := t + delayed.Delay
		waiting := span{due - LongestDelay, t}
		for rank := range s { // With three replicas, an earlier marker may be waiting too.
			own := &s[rank]
			i := own.after(t) - 1
			if !own.is(i, marker, waiting) || s.hasValueIn(span{own.T[i], t}) {
				continue
			}
			until := own.T[i] + min(own.interval(i, s.windowOf(rank, i)), LongestDelay)
			if last := min(until, due-1); last >= from {
				list = append(list, Ending{Rank: rank, Since: own.T[i], T: own.T[i], Last: last, Until: until})
			}
		}
	}
	return list
}

// isBrief reports whether sample i, which a stale marker follows, is the only value of an appearance that no better stream has.
// No other stream may have the series on both sides of it.
func (s series) isBrief(rank, i int) bool {
	own := &s[rank]
	if i < 0 || !own.begins(i) || own.gapBefore(i+1) > LongestDelay {
		return false
	}
	window := s.windowOf(rank, i).within(spanAround(own.T[i], sampleReach))
	for k := range s {
		other := &s[k]
		next := other.after(own.T[i])
		if k < rank && (other.isValue(next-1, window) || other.isValue(next, span{own.T[i], own.T[i+1]})) {
			return false
		}
		if other.isValue(next-1, window) && other.isValue(next, window) {
			return false
		}
	}
	return true
}

// endsAlone reports whether the stale marker i follows a value, and the better streams have had the series only before that.
func (s series) endsAlone(rank, i int) bool {
	own := &s[rank]
	recent := span{own.T[i] - LongestDelay, own.T[i]}.within(s.windowOf(rank, i))
	if !own.isValue(i-1, recent) || own.gapBefore(i) == 1 {
		return false
	}
	last := s[:rank].clock(recent)
	return recent.from <= last && last <= own.T[i-1]
}

func (tr *track) isValue(i int, window span) bool { return tr.has(i, window) && tr.kinds[i] != marker }

func (s series) hasValueIn(times span) bool {
	for rank := range s {
		for i := s[rank].after(times.from - 1); s[rank].has(i, times); i++ {
			if s[rank].kinds[i] != marker {
				return true
			}
		}
	}
	return false
}

// endReplaced gives series i a stale marker wherever one of its Endings has been replaced.
func (c *Chooser) endReplaced(runs []Run, i int, streams []Stream) []Run {
	if c.Replaced == nil {
		return runs
	}
	for _, e := range c.family[i].endings(c.from) {
		if t, replaced := c.Replaced(i, e); replaced && t >= c.from {
			at := c.family[i][e.Rank].after(e.T) - 1
			runs = insertMarker(runs, streams, Run{Stream: e.Rank, From: at, To: at + 1, Delay: t - e.T}, true)
		}
	}
	return runs
}
