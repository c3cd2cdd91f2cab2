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

// IsLive reports whether a series is.
func (s Scale) IsLive(key segment.Key) bool {
	_, live := s.sh.live.find(key)
	return live
}

// MetricSize is what one metric has on a shard.
type MetricSize struct {
	Name   string
	Active int64 // live series whose samples are still coming
	Live   int64
	Bytes  int64 // its share of the shard's files, by live series
}

// Metrics yields the live metrics of one tenant or of tenant.All, with those of a tenant together.
func (s Scale) Metrics(scope tenant.Scope, now time.Time) iter.Seq[MetricSize] {
	l := &s.sh.live
	tenants := []tenant.ID{tenant.ID(scope)}
	if scope == tenant.All {
		tenants = slices.Collect(maps.Keys(l.byTenant))
	}
	var bytes float64
	for _, f := range s.sh.files {
		bytes += float64(f.Size())
	}
	perSeries := bytes / float64(max(len(l.series)-l.streams, 1))
	return func(yield func(MetricSize) bool) {
		for _, id := range tenants {
			for m := l.byTenant[id]; m != nil; m = m.ofTenant {
				if !yield(MetricSize{m.name, s.countActive(m, now), int64(len(m.Slots)), int64(perSeries * float64(len(m.Slots)))}) {
					return
				}
			}
		}
	}
}

func (s Scale) countActive(m *metric, now time.Time) (active int64) {
	for _, slot := range m.Slots {
		if v := s.sh.timesOf(slot); !v.Ended(now) || v.Behind(now) {
			active++
		}
	}
	return active
}
