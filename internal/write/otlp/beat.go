package otlp

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"go.opentelemetry.io/collector/pdata/pcommon"
)

// target is what is known of a scraped process.
type target struct {
	location pcommon.Map
	// instance is set if a drop rule has taken its target_info, so that its location is not known.
	instance string
	ups      beat
	infos    beat // the samples of its target_info
}

// targets is by instance.
type targets map[string]*target

func (ts targets) add(s scrape) {
	if !s.hasUp {
		return
	}
	instance := cmp.Or(s.instance, instanceOf(s.attributes))
	if ts[instance] == nil {
		ts[instance] = &target{location: locationOf(s.attribute), instance: s.instance}
	}
	up := promql.FPoint{T: s.t}
	if s.succeeded {
		up.F = 1
	}
	if i, found := ts[instance].ups.search(s.t); !found {
		ts[instance].ups = slices.Insert(ts[instance].ups, i, up)
	}
}

// merge adds what others have near t.
func (ts targets) merge(others targets, t int64) {
	for instance, other := range others {
		if ts[instance] == nil {
			ts[instance] = &target{location: other.location, instance: other.instance}
		}
		ts[instance].ups = ts[instance].ups.with(other.ups.near(t)...)
	}
}

// ownerOf returns the target that a failed scrape fits best, or nil.
func (ts targets) ownerOf(s scrape) (owner *target) {
	var best [2]int64
	location, silent := locationOf(s.attribute), ts.silentAt(s.t)
	for _, instance := range slices.Sorted(maps.Keys(ts)) {
		t := ts[instance]
		misfit, fits := t.ups.fit(s, silent == 1)
		if !fits || !includes(t.location, location) {
			continue
		}
		if owner == nil || slices.Compare(misfit[:], best[:]) < 0 {
			owner = t
			best = misfit
		}
	}
	return owner
}

// maySplit reports whether a failure can be the first of a target with another name. Only its markers show whose that is.
// If its own name was scraped along with that target the time before, it is a twin's.
func (ts targets) maySplit(s scrape) bool {
	s.hasMarkers = true
	own := cmp.Or(ts[instanceOf(s.attributes)], new(target))
	for _, t := range ts {
		before, _ := t.ups.search(s.t)
		if _, fits := t.ups[:before].fit(s, false); fits && !own.ups.hasPhaseOf(t.ups[before-1].T) {
			return true
		}
	}
	return false
}

// describedAt returns the instance that has a target_info at the very time of a failure, and no success then. It may return "".
func (ts targets) describedAt(failure scrapeID) string {
	for _, instance := range slices.Sorted(maps.Keys(ts)) {
		t := ts[instance]
		_, isDescribed := t.infos.search(failure.t)
		i, hasUp := t.ups.search(failure.t)
		if isDescribed && (!hasUp || t.ups[i].F == 0) {
			return instance
		}
	}
	return ""
}

// silentAt counts the targets whose last scrape before t has succeeded, and that have missed one since.
func (ts targets) silentAt(t int64) (silent int) {
	for _, target := range ts {
		b := target.ups
		if next, _ := b.search(t); next > 0 && len(b) > 1 && b[next-1].F == 1 {
			if scrapes, _, _ := scrapesIn(t-b[next-1].T, b.interval()); scrapes > 1 {
				silent++
			}
		}
	}
	return silent
}

func includes(all, some pcommon.Map) bool {
	for name, value := range some.All() {
		if text(all, name) != value.Str() {
			return false
		}
	}
	return true
}

// beat is the samples of a target's up, ascending in time.
type beat []promql.FPoint

func (b beat) search(t int64) (int, bool) {
	return slices.BinarySearchFunc(b, t, func(p promql.FPoint, t int64) int { return cmp.Compare(p.T, t) })
}

// samePhase is by how many milliseconds two scrapes with one phase may differ.
const samePhase = 50

func (b beat) hasPhaseOf(t int64) bool {
	i, _ := b.search(t - samePhase)
	return i < len(b) && b[i].T <= t+samePhase
}

// near returns the few samples on each side of t that tell the interval there.
func (b beat) near(t int64) beat {
	const few = 5
	i, _ := b.search(t)
	return b[max(i-few, 0):min(i+few, len(b))]
}

// with returns a copy that has more samples.
func (b beat) with(more ...promql.FPoint) beat {
	all := slices.Concat(b, more)
	slices.SortStableFunc(all, func(p, q promql.FPoint) int { return cmp.Compare(p.T, q.T) })
	return slices.CompactFunc(all, func(p, q promql.FPoint) bool { return p.T == q.T })
}

// interval returns the median gap. There must be one.
func (b beat) interval() int64 {
	var gaps []int64
	for i := 1; i < len(b); i++ {
		gaps = append(gaps, b[i].T-b[i-1].T)
	}
	slices.Sort(gaps)
	return gaps[(len(gaps)-1)/2]
}

// scrapesIn returns how many intervals a gap has, by how much it is off, and whether a collector's jitter explains that.
func scrapesIn(gap, interval int64) (scrapes, off int64, onBeat bool) {
	const mostJitter = 500
	scrapes = (gap + interval/2) / interval
	off = max(gap-scrapes*interval, scrapes*interval-gap)
	return scrapes, off, scrapes > 0 && off <= min(interval/10, mostJitter)
}

// fit reports whether a failure can be one of the beat's scrapes. misfit is the intervals since the one before, and then the jitter.
//
// A failure has stale markers exactly if the scrape before it succeeded. So a twin that was never up takes no healthy target's name.
// The exception is a collector that has restarted. It has missed a scrape, and derives the same phase from its host's name.
// Among many silent targets, as in a rollout, some have that phase by chance. So it must be the only one.
func (b beat) fit(s scrape, oneIsSilent bool) (misfit [2]int64, fits bool) {
	next, found := b.search(s.t)
	if found { // a retry, or another part of that scrape
		areStrayMarkers := s.hasMarkers && !s.hasUp && (next == 0 || b[next-1].F != 1)
		return misfit, b[next].F == 0 && !areStrayMarkers
	}
	if next == 0 || (s.hasMarkers && b[next-1].F != 1) {
		return misfit, false
	}
	gap := s.t - b[next-1].T
	if len(b) == 1 {
		return [2]int64{math.MaxInt64, gap}, s.hasMarkers
	}
	interval := b.interval()
	scrapes, off, onBeat := scrapesIn(gap, interval)
	isTaken := next < len(b) && b[next].T-s.t < interval/2
	lacksMarkers := !s.hasMarkers && b[next-1].F == 1
	return [2]int64{scrapes, off}, onBeat && !isTaken && (!lacksMarkers || (oneIsSilent && scrapes > 1 && off <= samePhase))
}

// endsWithFailureBefore reports whether the last scrape has failed, and is one of the target that has another beat and succeeds at t.
// Several targets' failures may share b, so its gaps tell no interval.
func (b beat) endsWithFailureBefore(t int64, other beat) bool {
	if len(b) == 0 || b[len(b)-1].F != 0 || b[len(b)-1].T >= t {
		return false
	}
	failed, earlier := b[len(b)-1].T, b[:len(b)-1]
	failedBefore := failed - (t - failed)
	before, _ := other.search(t)
	switch {
	case before == 0:
		return len(earlier) == 0 || earlier.hasPhaseOf(failedBefore)
	case before > 1:
		interval := other[:before].interval()
		_, _, onBeat := scrapesIn(t-failed, interval)
		return onBeat && failed-other[before-1].T > interval/2
	case failed < other[0].T: // The first success could not tell, and no target has failed since.
		_, _, onBeat := scrapesIn(t-failed, t-other[0].T)
		return onBeat
	}
	// One failure after a success would have come with stale markers, and so have the target's name.
	return failedBefore > other[0].T+samePhase && earlier.hasPhaseOf(failedBefore)
}
