package repair

import (
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/rules/schedule"
)

// sample is a float or a native histogram.
type sample struct {
	f        float64
	h        *histogram.FloatHistogram
	revision int
}

func staleMarker() sample { return sample{f: math.Float64frombits(value.StaleNaN)} }

func (s sample) isMarker() bool {
	return value.IsStaleNaN(s.f) || (s.h != nil && value.IsStaleNaN(s.h.Sum))
}

// equals allows for the order of a sum, in which a summary and the exact path differ.
func (s sample) equals(other sample) bool {
	switch {
	case s.isMarker() || other.isMarker():
		return s.isMarker() && other.isMarker()
	case s.h != nil && other.h != nil:
		return s.h.Copy().Compact(0).Equals(other.h.Copy().Compact(0))
	case s.h != nil || other.h != nil:
		return false
	case s.f == other.f || (math.IsNaN(s.f) && math.IsNaN(other.f)):
		return true
	}
	const tolerance = 4e-15
	return math.Abs(s.f-other.f) <= tolerance*min(math.Abs(s.f), math.Abs(other.f)) && !math.IsInf(s.f, 0)
}

// series is what queries show of one series at a unit's times.
type series struct {
	labels    labels.Labels
	samples   map[int64]sample
	isRevised bool
}

// at takes a nil series.
func (s *series) at(t int64) (_ sample, ok bool) {
	if s == nil {
		return sample{}, false
	}
	found, ok := s.samples[t]
	return found, ok
}

func (s *series) hasValueAt(t int64) bool {
	found, ok := s.at(t)
	return ok && !found.isMarker()
}

func (s *series) endsAfter(t int64) bool {
	for at, found := range s.samples {
		if at > t && found.isMarker() {
			return true
		}
	}
	return false
}

type seriesByHash map[uint64]*series

// add takes a stream's samples at a unit's times. Of those with one time, the first of the highest revision stays.
func (all seriesByHash) add(stream Stream, times Timetable) {
	hash := stream.Metric.Hash()
	put := func(t int64, added sample) {
		if times.latest(t) != t {
			return
		}
		if all[hash] == nil {
			all[hash] = &series{labels: stream.Metric, samples: map[int64]sample{}}
		}
		s := all[hash]
		s.isRevised = s.isRevised || added.revision > 0
		if old, ok := s.samples[t]; !ok || old.revision < added.revision {
			s.samples[t] = added
		}
	}
	for _, p := range stream.Floats {
		put(p.T, sample{f: p.F, revision: stream.Revision})
	}
	for _, p := range stream.Histograms {
		put(p.T, sample{h: p.H, revision: stream.Revision})
	}
}

// results is what a unit gives now for some of its times.
type results struct {
	span      schedule.Span
	timetable Timetable
	series    seriesByHash
	failed    map[int64]bool // such a time keeps what it has
	refused   Stretches      // the failed times whose query the cluster has refused
	refusal   error
}

// next returns the time that follows the results.
func (r *results) next() int64 { return r.timetable.after(r.span.Last()) }

// revisionsOf returns what must be written for queries to show the results. stored begins one time before them.
// isOwn is asked before a series that the results lack is ended.
func (r *results) revisionsOf(stored seriesByHash, isOwn func(s *series, at int64) (bool, error)) (all []Stream, _ error) {
	for hash, s := range r.series {
		all = append(all, r.revise(s.labels, s, stored[hash])...)
	}
	for hash, s := range stored {
		if r.series[hash] != nil {
			continue
		}
		ends := r.revise(s.labels, nil, s)
		if len(ends) == 0 {
			continue
		}
		own, err := isOwn(s, ends[0].Floats[0].T)
		if err != nil {
			return nil, err
		}
		if own {
			all = append(all, ends...)
		}
	}
	return all, nil
}

// revise returns the revisions of one series. Either wanted or stored may be nil.
func (r *results) revise(lset labels.Labels, wanted, stored *series) []Stream {
	byRevision := map[int]Stream{}
	wasLive := stored.hasValueAt(r.timetable.latest(r.span.First - 1))
	for i := range r.span.N {
		t := r.span.At(i)
		if r.failed[t] {
			wasLive = wasLive || stored.hasValueAt(t)
			continue
		}
		want, isLive := wanted.at(t)
		old, isStored := stored.at(t)
		isNeeded := isLive || wasLive || isStored
		wasLive = isLive
		if !isLive {
			want = staleMarker()
		}
		if !isNeeded || (isStored && old.equals(want)) {
			continue
		}
		s := byRevision[old.revision+1]
		s.Metric = lset
		s.Revision = old.revision + 1
		if want.h != nil {
			s.Histograms = append(s.Histograms, promql.HPoint{T: t, H: want.h})
		} else {
			s.Floats = append(s.Floats, promql.FPoint{T: t, F: want.f})
		}
		byRevision[s.Revision] = s
	}
	return slices.Collect(maps.Values(byRevision))
}

// endsOfAdded returns a stale marker at the next time for each series of the last result that has nothing stored there, if live
// evaluation may not have known the series and so writes none. One that it has written does not count: the time after the newest
// has nothing stored yet, so each pass would make the next time due, for ever.
func (r *results) endsOfAdded(stored seriesByHash) (ends []Stream) {
	next := r.next()
	for hash, s := range r.series {
		last, isStored := stored[hash].at(r.span.Last())
		isKnown := isStored && last.revision == 0 && !last.isMarker()
		if _, goesOn := stored[hash].at(next); s.hasValueAt(r.span.Last()) && !isKnown && !goesOn {
			marker := promql.Series{Metric: s.labels, Floats: []promql.FPoint{{T: next, F: staleMarker().f}}}
			ends = append(ends, Stream{Series: marker, Revision: 1})
		}
	}
	return ends
}
