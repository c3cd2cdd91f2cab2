package dedup

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
)

// When a label changes, one scrape ends a series and begins another of its kin. That scrape is a handover. Choose sees one series at
// a time, so it may take the old one from one replica and the new one from another. The stale markers of the series in a handover are
// therefore moved, so that the replica whose value was shown last answers for which of them exist:
//
//   - Never both. A series ends where a rival is shown. That is a value from a replica that lacks the series, of kin that
//     the series' last shown scrape lacked.
//   - Never neither. A series that is handed over lasts until a successor is next shown.
//
// A marker whose timestamp is off its scrape's (see Skew) belongs to the nearest in which its replica begins a series, and counts at that time.
//
// Kin bear on no value, so they change no function over a range.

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

// Handovers is those of one kin, ascending in time.
type Handovers []*handover

type handover struct {
	Scrape
	// successors has the times of the sightings of each series that begins. Equal lists count once.
	successors [][]int64
	// sightings has one for each scrape. It lists the scrapes that had all of the series which are sighted in that one.
	sightings []sighting
}

// FindHandovers takes the Events of all of a kin in some range.
func FindHandovers(events []Event) Handovers {
	var begun Handovers
	isKnown := map[Scrape]bool{}
	for _, e := range events {
		if e.Begins && !isKnown[e.Scrape] {
			isKnown[e.Scrape] = true
			begun = append(begun, &handover{Scrape: e.Scrape})
		}
	}
	slices.SortFunc(begun, func(a, b *handover) int { return cmp.Compare(a.T, b.T) })
	ends := map[*handover]bool{}
	for _, e := range events {
		if !e.Begins {
			ends[begun.of(e)] = true
		}
	}
	found := slices.Clone(slices.DeleteFunc(begun, func(h *handover) bool { return !ends[h] })) // Caches keep it.
	for _, e := range events {
		if h := found.of(e); h != nil {
			h.add(e)
		}
	}
	return found
}

func (h *handover) add(e Event) {
	if e.Begins {
		h.addSuccessor(e)
	}
	for _, s := range e.sightings {
		i := slices.IndexFunc(h.sightings, func(known sighting) bool { return known.Scrape == s.Scrape })
		if i < 0 {
			h.sightings = append(h.sightings, sighting{Scrape: s.Scrape, had: slices.Clone(s.had)})
			continue
		}
		h.sightings[i].had = slices.DeleteFunc(h.sightings[i].had, func(sc Scrape) bool { return !slices.Contains(s.had, sc) })
	}
}

func (h *handover) addSuccessor(e Event) {
	var times []int64
	for _, s := range e.sightings {
		times = append(times, s.T)
	}
	if !slices.ContainsFunc(h.successors, func(known []int64) bool { return slices.Equal(known, times) }) {
		h.successors = append(h.successors, times)
	}
}

// takeover returns when the first and the last of the successors take over from an Event's series. If none does, the span is empty.
//
// A successor takes over when it is next shown after that series' last value. An earlier sighting does not count. For example, a
// paused vmagent stamps Y with a time before the change. The other replica's X is shown after it, and must last until the next Y.
func (h *handover) takeover(e Event) span {
	lastValue := int64(math.MinInt64)
	for _, s := range e.samples {
		if s.shown && !s.isMarker && s.T < h.T {
			lastValue = s.T
		}
	}
	all := span{math.MaxInt64, math.MinInt64}
	for _, times := range h.successors {
		if i, _ := slices.BinarySearch(times, lastValue); i < len(times) {
			all.from = min(all.from, times[i])
			all.to = max(all.to, times[i])
		}
	}
	return all
}

func (hs Handovers) within(times span) Handovers {
	byTime := func(h *handover, t int64) int { return cmp.Compare(h.T, t) }
	from, _ := slices.BinarySearchFunc(hs, times.from, byTime)
	to, _ := slices.BinarySearchFunc(hs, times.to+1, byTime)
	return hs[from:to]
}

// Include reports whether an Event is in one of the handovers.
func (hs Handovers) Include(e Event) bool { return hs.of(e) != nil }

func (hs Handovers) of(e Event) *handover { return hs.nearest(e.Scrape, e.skew()) }

// nearest returns one of the same replica that is at most so far from a sample, or nil.
func (hs Handovers) nearest(sc Scrape, skew int64) (found *handover) {
	for _, h := range hs.within(spanAround(sc.T, skew)) {
		if h.Replica == sc.Replica && (found == nil || h.T-sc.T < sc.T-found.T) {
			found = h
		}
	}
	return found
}

// A Fate is what kin do to a stale marker. Of two for one time, the later in this list holds.
type Fate uint8

const (
	// Kept is a marker that Choose shows.
	Kept Fate = iota
	// Hidden is one that would end the series too early.
	Hidden
	// Added is one that stands for no stored sample. It is left out if a value is shown at its time.
	Added
)

// A Marker is a stale marker near a handover.
type Marker struct {
	Scrape
	Fate Fate
	// Stored says that the replica's stream has it at that time.
	Stored bool
}

// AppendMarkers appends those of a series around one of its Events, unless that is in no handover. They lie within e.Near of it.
// hs must be from all Events within HandoverReach.
func (hs Handovers) AppendMarkers(dst []Marker, e Event) []Marker {
	own := hs.of(e)
	if own == nil {
		return dst
	}
	near := hs.within(spanAround(e.T, e.Near()))
	e.samples = near.align(e)
	takeover := own.takeover(e)
	early := e.tooEarlyFor(takeover)
	var (
		last   Scrape // of the last value that is shown
		isLive bool
	)
	endBefore := func(limit int64) {
		if !isLive {
			return
		}
		if t := near.firstRival(e, last); t < min(limit, e.T+e.Near()+1) {
			dst = append(dst, Marker{Scrape: Scrape{T: t}, Fate: Added})
		}
	}
	for _, s := range e.samples {
		switch {
		case s.isMarker && early.from <= s.T && min(s.T, s.stamped().T) <= early.to: // Samples beyond the Event's reach may make Choose show any of them.
			endBefore(takeover.from)
			dst = append(dst, Marker{s.stamped(), Hidden, !s.delayed}, Marker{Scrape: Scrape{T: takeover.from}, Fate: Added})
			isLive = false
		case !s.shown:
		case !s.isMarker:
			endBefore(s.T)
			last = s.Scrape
			isLive = true
		case s.skew != 0 && s.stamped() == e.Scrape:
			endBefore(s.T)
			dst = append(dst, Marker{e.Scrape, Hidden, true}, Marker{Scrape: Scrape{T: s.T}, Fate: Added})
			isLive = false
		default:
			endBefore(s.T)
			dst = append(dst, Marker{s.stamped(), Kept, !s.delayed})
			isLive = false
		}
	}
	endBefore(math.MaxInt64)
	return dst
}

// align returns an Event's samples, with each stale marker that is in a handover at that scrape's time.
// One stays where it is if a value is shown there, since it would be lost.
func (hs Handovers) align(e Event) []nearSample {
	samples := slices.Clone(e.samples)
	for i, s := range samples {
		if !s.isMarker || s.delayed {
			continue
		}
		h := hs.nearest(s.Scrape, Skew(e.interval))
		takesPlace := func(v nearSample) bool { return v.shown && !v.isMarker && v.T == h.T }
		if h != nil && !slices.ContainsFunc(e.samples, takesPlace) {
			samples[i].T, samples[i].skew = h.T, s.T-h.T
		}
	}
	sortByTime(samples)
	return samples
}

// tooEarlyFor returns the times at which a marker would end the series before a successor is shown. If only some are shown at
// a marker's time, it is moved to that same time. The store can then tell that deleting those would change it.
func (e Event) tooEarlyFor(takeover span) span {
	early := span{math.MaxInt64, min(takeover.from, takeover.to-1)}
	if e.Begins || takeover.from > e.T+e.Near() {
		return early
	}
	for _, s := range e.samples {
		if s.shown && !s.isMarker && s.T <= takeover.from {
			early.from = s.T + 1
		}
	}
	early.from = max(early.from, e.T-e.gap+1, takeover.from-2*e.interval)
	return early
}

// firstRival returns when a rival is first shown after a scrape of the Event's series, or else math.MaxInt64.
func (hs Handovers) firstRival(e Event, last Scrape) int64 {
	first := int64(math.MaxInt64)
	for _, h := range hs {
		for _, s := range h.sightings {
			isEarlier := last.T < s.T && s.T < first
			if isEarlier && !slices.Contains(s.had, last) && e.isLackedBy(s.Scrape) {
				first = s.T
			}
		}
	}
	return first
}

// isLackedBy reports whether a scrape lacks the Event's series. If its replica has had that and sent no marker, the sample may be
// in a later request. So that counts only if the Event is another replica's word that the series has ended.
func (e Event) isLackedBy(sc Scrape) bool {
	for _, s := range slices.Backward(e.samples) {
		if s.Replica != sc.Replica || s.T > sc.T || s.delayed {
			continue
		}
		isEndedByOther := !e.Begins && e.Replica != sc.Replica
		return s.isMarker || (s.T < sc.T && isEndedByOther)
	}
	return e.Replica != sc.Replica
}

// SortMarkers leaves one for each time.
func SortMarkers(markers []Marker) []Marker {
	slices.SortStableFunc(markers, func(a, b Marker) int { return cmp.Or(cmp.Compare(a.T, b.T), cmp.Compare(b.Fate, a.Fate)) })
	return slices.CompactFunc(markers, func(a, b Marker) bool { return a.T == b.T })
}

// MoveMarkers changes the runs that Choose has returned for a series.
func MoveMarkers(runs []Run, streams []Stream, sorted []Marker) []Run {
	for _, m := range sorted {
		if m.Fate != Kept {
			runs = removeMarker(runs, streams, m.T)
		}
		if added, ok := markerAt(streams, m.T); ok && m.Fate == Added {
			runs = insertMarker(runs, streams, added, false)
		}
	}
	return runs
}

// markerAt returns a run of one stale marker, unless the series has no earlier sample.
func markerAt(streams []Stream, t int64) (Run, bool) {
	for rank, s := range streams {
		if len(s.T) > 0 && s.T[0] < t {
			return Run{Stream: rank, To: 1, Delay: t - s.T[0]}, true
		}
	}
	return Run{}, false
}

// removeMarker takes out the sample that is shown at t, unless it is a value.
func removeMarker(runs []Run, streams []Stream, t int64) []Run {
	at, _ := slices.BinarySearchFunc(runs, t, func(r Run, t int64) int { return cmp.Compare(streams[r.Stream].T[r.To-1]+r.Delay, t) })
	if at == len(runs) {
		return runs
	}
	before, after := runs[at], runs[at]
	earlier, found := slices.BinarySearch(streams[before.Stream].T[before.From:before.To], t-before.Delay)
	before.To = before.From + earlier
	after.From = before.To + 1
	if !found || (before.Delay == 0 && !value.IsStaleNaN(streams[before.Stream].V[before.To])) {
		return runs
	}
	return slices.Replace(runs, at, at+1, slices.DeleteFunc([]Run{before, after}, func(r Run) bool { return r.From == r.To })...)
}
