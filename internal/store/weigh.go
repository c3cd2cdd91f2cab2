package store

import (
	"iter"
	"maps"
	"slices"
	"time"

	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/tenant"
)

// A Scale counts a shard's live series at one moment, for tenants' usage and limits. It exists only while Weigh holds the shard's
// lock.
type Scale struct{ sh *Shard }

// Weigh calls read with the shard's lock held. The Scale must not be used afterwards.
func (sh *Shard) Weigh(read func(Scale)) { sh.reading(func() { read(Scale{sh}) }) }

// IsLive reports whether a series is live or, if replica is not empty, whether that replica's stream of the series is.
func (s Scale) IsLive(key segment.Key, replica string) bool {
	if replica != "" {
		key = streamKey(key, replicaOf(replica))
	}
	_, live := s.sh.live.find(key)
	return live
}

// Replicas returns how many of a series' replicas are still sending, and whether the series is live.
func (s Scale) Replicas(key segment.Key, now time.Time) (active int64, live bool) {
	slot, live := s.sh.live.find(key)
	if live {
		active, _ = s.countStreams(slot, now)
	}
	return active, live
}

// MetricSize is what one metric has on a shard.
type MetricSize struct {
	Name   string
	Active int64 // live series whose samples are still coming. Like Live, it includes their replicas beyond tenant.FreeReplicas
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
				size := s.count(m, now)
				size.Bytes = int64(perSeries * float64(len(m.Slots)))
				if !yield(size) {
					return
				}
			}
		}
	}
}

func (s Scale) count(m *metric, now time.Time) MetricSize {
	size := MetricSize{Name: m.name, Live: int64(len(m.Slots))}
	for _, slot := range m.Slots {
		if s.isActive(slot, now) {
			size.Active++
		}
		if len(s.streamsOf(slot)) > tenant.FreeReplicas {
			active, live := s.countStreams(slot, now)
			size.Active += max(active-tenant.FreeReplicas, 0)
			size.Live += max(live-tenant.FreeReplicas, 0)
		}
	}
	return size
}

func (s Scale) isActive(slot uint32, now time.Time) bool {
	v := s.sh.timesOf(slot)
	return !v.Ended(now) || v.Behind(now)
}

func (s Scale) streamsOf(slot uint32) []stream {
	if !s.sh.live.at(slot).is(replicated) {
		return nil
	}
	return s.sh.replicas.choices[slot].streams
}

func (s Scale) countStreams(slot uint32, now time.Time) (active, live int64) {
	for _, stream := range s.streamsOf(slot) {
		if stream.slot == noSlot || stream.slot == slot {
			continue
		}
		live++
		if s.isActive(stream.slot, now) {
			active++
		}
	}
	return active, live
}
