package store

import (
	"iter"
	"maps"
	"slices"
	"time"

	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/tenant"
)

// A Scale reads a shard's live series at one moment.
type Scale struct{ sh *Shard }

// Weigh calls read with the shard's lock held. The Scale must not be used afterwards.
func (sh *Shard) Weigh(read func(Scale)) { sh.reading(func() { read(Scale{sh}) }) }

// IsLive reports whether a series is among those of MetricSize.Live.
func (s Scale) IsLive(key segment.Key) bool {
	slot, live := s.sh.live.find(key)
	return live && !s.sh.timesOf(slot).Loaded
}

// MetricSize is what one metric has on a shard.
type MetricSize struct {
	Name   string
	Active int64 // live series whose samples are still coming
	Live   int64 // without those whose newest sample a restore or an import has brought
	Bytes  int64 // its share of the shard's files, by live series
}

// Metrics yields the live metrics of one tenant or of tenant.All, with those of a tenant together.
//
// Unless since is 0, Active counts the series that were active at that time, or have begun later and still are.
func (s Scale) Metrics(scope tenant.Scope, since int64, now time.Time) iter.Seq[MetricSize] {
	l := &s.sh.live
	var bytes float64
	for _, f := range s.sh.files {
		bytes += float64(f.Size())
	}
	perSeries := bytes / float64(max(len(l.series)-l.streams, 1))
	return func(yield func(MetricSize) bool) {
		for m := range l.metricsIn(scope) {
			size := s.count(m, since, now)
			size.Bytes = int64(perSeries * float64(len(m.Slots)))
			if !yield(size) {
				return
			}
		}
	}
}

func (s Scale) count(m *metric, since int64, now time.Time) MetricSize {
	size := MetricSize{Name: m.name}
	for _, slot := range m.Slots {
		v := s.sh.recalledTimesOf(slot)
		if v.Loaded {
			continue
		}
		size.Live++
		if v.isActive(since, now) {
			size.Active++
		}
	}
	return size
}

func (v Vitals) isActive(since int64, now time.Time) bool {
	switch {
	case since == 0 || since < v.Oldest:
		return !v.Ended(now) || v.Behind(now)
	case v.Stale:
		return since < v.Newest
	}
	return since <= v.EndsAt()
}

// metricsIn yields the metrics of one tenant or of tenant.All, with those of a tenant together.
func (l *liveSet) metricsIn(scope tenant.Scope) iter.Seq[*metric] {
	tenants := []tenant.ID{tenant.ID(scope)}
	if scope == tenant.All {
		tenants = slices.Collect(maps.Keys(l.byTenant))
	}
	return func(yield func(*metric) bool) {
		for _, id := range tenants {
			for m := l.byTenant[id]; m != nil; m = m.ofTenant {
				if !yield(m) {
					return
				}
			}
		}
	}
}
