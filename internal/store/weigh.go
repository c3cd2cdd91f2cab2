package store

import (
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/tenant"
)

// A Scale reads a shard's live series at one moment.
type Scale struct {
	sh     *Shard
	past   Past
	audits bool
	// replaces says that any series with an interval may have ended since its newest sample.
	replaces bool
}

// Weigh calls read with the shard's lock held. The Scale must not be used afterwards.
func (sh *Shard) Weigh(read func(Scale)) { sh.reading(func() { read(Scale{sh: sh}) }) }

// Knowing returns a Scale that leaves out the series that were away at the time of a Past, which must be that of its Metrics.
func (s Scale) Knowing(past Past) Scale { return Scale{sh: s.sh, past: past} }

// Auditing is Knowing with stricter counts: the active series count as live unless a sample was due, and as active only if proved.
func (s Scale) Auditing(past Past) Scale { return Scale{sh: s.sh, past: past, audits: true} }

// Replacing is Auditing for the first scrape of a target. Another may have gone for it, which shows only when that misses a scrape.
// So of the series whose next sample was not yet due, only those with no known interval count as live.
func (s Scale) Replacing(past Past) Scale {
	return Scale{sh: s.sh, past: past, audits: true, replaces: true}
}

// Scraped returns those of some targets whose scrape the time of the Past may be: a series of theirs with an interval is proved or due.
func (s Scale) Scraped(scope tenant.Scope, targets []tenant.Target) (scraped []tenant.Target) {
	unseen := make(map[tenant.Target]bool, len(targets))
	for _, target := range targets {
		unseen[target] = true
	}
	for m := range s.sh.live.metricsIn(scope) {
		for _, slot := range m.Slots {
			if len(unseen) == 0 {
				return scraped
			}
			if p := s.past.of(slot); (p != proved && p != due) || s.sh.recalledTimesOf(slot).Gap == 0 {
				continue
			}
			if target, _ := tenant.TargetOf(func(name string) string { return s.sh.live.Value(slot, name) }); unseen[target] {
				delete(unseen, target)
				scraped = append(scraped, target)
			}
		}
	}
	return scraped
}

// IsLive reports whether a series is among those of MetricSize.Live, or in an audit of MetricSize.Active.
func (s Scale) IsLive(key segment.Key) bool {
	slot, live := s.sh.live.find(key)
	if s.audits {
		return live && s.past.of(slot) == proved
	}
	return live && !s.sh.timesOf(slot).Loaded
}

// MetricSize is what one metric has on a shard.
type MetricSize struct {
	Name   string
	Active int64 // live series whose samples are still coming
	Live   int64 // without those whose newest sample a restore or an import has brought
	Bytes  int64 // its share of the shard's files and of the samples that are in none yet, by live series
}

// Metrics yields the live metrics of one tenant or of tenant.All, with those of a tenant together.
//
// The counts are those that the shard would have had at a time, had all samples come on time. 0 is the present, and
// math.MinInt64 counts every series as live, and as active those that are Behind.
func (s Scale) Metrics(scope tenant.Scope, at int64, now time.Time) iter.Seq[MetricSize] {
	l := &s.sh.live
	bytes := float64(s.sh.unflushed)
	for _, f := range s.sh.files {
		bytes += float64(f.Size())
	}
	perSeries := bytes / float64(max(len(l.series)-l.streams, 1))
	return func(yield func(MetricSize) bool) {
		for m := range l.metricsIn(scope) {
			size := s.count(m, at, now)
			size.Bytes = int64(perSeries * float64(len(m.Slots)))
			if !yield(size) {
				return
			}
		}
	}
}

func (s Scale) count(m *metric, at int64, now time.Time) MetricSize {
	size := MetricSize{Name: m.name}
	for _, slot := range m.Slots {
		v := s.sh.recalledTimesOf(slot)
		live, active := v.countsAt(at, now)
		active = active && s.past.of(slot) != away
		if s.audits {
			mayBeReplaced := s.replaces && s.past.of(slot) == expected && v.Gap > 0
			live = active && s.past.of(slot) != due && !mayBeReplaced
			active = s.past.of(slot) == proved
		}
		if v.Loaded || !live {
			continue
		}
		size.Live++
		if active {
			size.Active++
		}
	}
	return size
}

// countsAt reports whether the series was live at a time as in Metrics, and whether it may have been active.
func (v Vitals) countsAt(at int64, now time.Time) (live, active bool) {
	retiresAt := v.Newest + (retireAfter * MaxSweepEvery).Milliseconds()
	switch {
	case at == math.MinInt64:
		return true, v.Behind(now)
	case at == 0: // A sender that is further behind may yet bring the series' end.
		isComing := v.Behind(now) && v.Newest >= now.Add(-maxSilence).UnixMilli()
		return now.UnixMilli() <= retiresAt, !v.Ended(now) || isComing
	case at < v.Oldest || at > retiresAt:
		return false, false
	case v.Stale, at < v.Newest: // It takes room only if it takes some now.
		return true, !v.Ended(now) || v.Behind(now)
	}
	return true, v.presenceSinceNewest(at) != away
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
