package store

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/tenant"
)

const (
	// A series has ended once it has missed this many samples, and been silent for minSilence, which covers a sender's
	// batching. One whose interval is not known has maxSilence, after which queries no longer see it either.
	missedSamples          = 3
	minSilence, maxSilence = 10 * time.Second, 5 * time.Minute
)

// Vitals describe a live series.
type Vitals struct {
	Labels         labels.Labels
	Oldest, Newest int64 // times of samples; Oldest is above Newest if there are none
	Gap            int32 // as in Pulse
	Stale          bool  // the sample at Newest is known to be a stale marker
	Heard          int64 // when a sample last came that was far behind the clock, but no history; or 0
	Opened         int64 // Heard says nothing of what came before this
	Loaded         bool  // a restore or an import brought the sample at Newest
}

// Ended reports whether the series' samples have stopped by the time now.
func (v Vitals) Ended(now time.Time) bool { return v.Stale || v.EndsAt() < now.UnixMilli() }

// EndsAt is when the series has ended if it gets no later sample.
func (v Vitals) EndsAt() int64 { return v.Newest + silenceOf(v.Gap).Milliseconds() }

// Behind reports whether samples of the series are still coming at the time now, however old they are.
func (v Vitals) Behind(now time.Time) bool {
	return !v.Stale && v.Oldest <= v.Newest && v.Heard >= now.UnixMilli()-silenceOf(v.Gap).Milliseconds()
}

// stays returns how long after its newest sample a series that came on time retires at the latest: at either pace of
// looking for those that have Ended, and by sweeps alone.
func (v Vitals) stays() [3]time.Duration {
	const swept = retireAfter * MaxSweepEvery
	over := overAfter(v.Stale, v.Gap, v.Loaded || v.Oldest == v.Newest)
	return [...]time.Duration{min(over+3*PackedEvery, swept), min(over+2*EndedEvery, swept), swept}
}

func silenceOf(gap int32) time.Duration {
	if gap <= 0 {
		return maxSilence
	}
	return min(max(missedSamples*time.Duration(gap)*time.Millisecond, minSilence), maxSilence)
}

// A LiveRun is some live series, whose labels have not been built.
type LiveRun struct {
	Text   labelpool.Text
	Refs   []labelpool.Ref // in Text
	Vitals []Vitals        // of the same series, without Labels
}

// liveRunLen slots are read under one hold of the lock.
const liveRunLen = 1024

// EachLiveRun visits the live series of one tenant or of tenant.All, but for those of some metrics. Streams beyond
// pairs.FreeStreams count as series, unless other tenants share the shard. It holds no lock during a visit, so it may miss
// series that are born meanwhile. It stops at visit's first error.
func (sh *Shard) EachLiveRun(scope tenant.Scope, hidden []string, visit func(*LiveRun) error) error {
	var slots []uint32
	hasAll := scope == tenant.All
	sh.reading(func() {
		own := sh.live.metricsOf(tenant.ID(scope))
		hasAll = hasAll || len(own) == len(sh.live.metrics)
		for i := 0; i < len(own) && !hasAll; i++ {
			slots = append(slots, own[i].Slots...)
		}
	})
	// Another tenant's series may take a slot between two runs.
	wants := func(metric string) bool {
		return scope.Has(tenant.OfMetric(metric)) && !slices.Contains(hidden, metric)
	}
	var run LiveRun
	all := make([]uint32, 0, liveRunLen)
	for from, more := 0, true; more; from += liveRunLen {
		sh.reading(func() {
			if !hasAll {
				sh.fillRun(&run, slots[from:min(from+liveRunLen, len(slots))], wants)
				more = from+liveRunLen < len(slots)
				return
			}
			all = all[:0]
			for slot := from; slot < min(from+liveRunLen, int(sh.live.slots())); slot++ {
				all = append(all, uint32(slot))
			}
			sh.fillRun(&run, all, wants)
			more = from+liveRunLen < int(sh.live.slots())
		})
		if err := visit(&run); err != nil {
			return err
		}
	}
	return nil
}

// fillRun needs mu.
func (sh *Shard) fillRun(run *LiveRun, slots []uint32, wants func(metric string) bool) {
	run.Text = sh.live.pool.Text
	run.Refs, run.Vitals = run.Refs[:0], run.Vitals[:0]
	lastMetric, wantsLast := uint32(math.MaxUint32), false
	for _, slot := range slots {
		s := sh.live.inSlot(slot)
		if s == nil {
			continue
		}
		if s.is(aStream) {
			if !sh.isSurplus(slot) || !wants(sh.live.Value(slot, segment.NameLabel)) {
				continue
			}
		} else {
			if metric := sh.live.metricAt(s, slot); metric != lastMetric {
				lastMetric, wantsLast = metric, wants(sh.live.metrics[metric].name)
			}
			if !wantsLast {
				continue
			}
		}
		run.Refs = append(run.Refs, sh.live.labelsAt(slot))
		run.Vitals = append(run.Vitals, sh.timesOf(slot))
	}
}

// EachLive visits what EachLiveRun does for all tenants, one series at a time and with its labels.
func (sh *Shard) EachLive(visit func(Vitals)) {
	_ = sh.EachLiveRun(tenant.All, nil, func(run *LiveRun) error { // It has no error of its own.
		for i, v := range run.Vitals {
			v.Labels = run.Text.Labels(run.Refs[i])
			visit(v)
		}
		return nil
	})
}

// isSurplus reports whether a slot is a stream other than the pairs.FreeStreams of its series that have the newest samples.
func (sh *Shard) isSurplus(slot uint32) bool {
	own := sh.live.at(slot)
	if !own.is(aStream) {
		return false
	}
	newer := 0
	for other := range sh.replicas.Of(slot).Streams {
		if cmp.Or(cmp.Compare(sh.live.at(other).newest, own.newest), cmp.Compare(slot, other)) > 0 {
			newer++
		}
	}
	return newer >= pairs.FreeStreams
}

// timesOf returns a series' Vitals without its labels.
func (sh *Shard) timesOf(slot uint32) Vitals {
	s := sh.live.heldAt(slot)
	v := Vitals{Oldest: s.oldest, Newest: s.newest, Opened: sh.arrivals.since}
	latest := sh.latestStream(slot)
	v.Stale, v.Gap = sh.ending(latest)
	at, loaded := sh.loaded[latest]
	v.Loaded = loaded && at == s.newest
	if !v.Loaded {
		v.Heard = sh.arrivals.of(latest)
	}
	return v
}

// EachRetired visits the matching series that have retired although they have a sample after since, each once.
func (sh *Shard) EachRetired(ms []*labels.Matcher, since int64, visit func(Vitals)) error {
	lives := map[segment.Key]Vitals{}
	note := func(e segment.Entry) {
		v, ok := lives[e.Key]
		if !ok {
			v = Vitals{Labels: e.Labels, Oldest: e.MinT}
		}
		v.Oldest = min(v.Oldest, e.MinT)
		v.Newest = max(v.Newest, e.MaxT)
		lives[e.Key] = v
	}
	files, mint, err := sh.selectMemory(since+1, math.MaxInt64, func(mint int64) {
		sh.eachRetireeIn(ms, mint, math.MaxInt64, func(r *retiree) { note(r.entry()) })
	})
	for i := 0; i < len(files) && err == nil; i++ {
		err = files[i].Wrap(files[i].Select(ms, mint, math.MaxInt64, note))
	}
	for _, v := range lives {
		if !sh.IsLive(v.Labels) {
			visit(v)
		}
	}
	return sh.wrap(err)
}

// IsLive reports whether a series or a stream is live.
func (sh *Shard) IsLive(lset labels.Labels) bool {
	key := pairs.KeyOf(lset)
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	_, ok := sh.live.find(key)
	return ok
}

// Need is what a define adds to a shard.
type Need uint8

const (
	// NeedsNothing is of a live series or stream.
	NeedsNothing Need = iota
	// NeedsSeries is of what counts against the series limit: a new series, or a live one's stream beyond pairs.SureStreams.
	NeedsSeries
	// NeedsStream is of one of the pairs.FreeStreams of a live series. It takes memory for as long as the series does.
	NeedsStream
	// NeedsSpareStream is of a stream that can wait for room. It is Tidemark's own, as a repair's is. Or it is between those two
	// bounds, and then a replica mostly has a new name, whose old stream will retire.
	NeedsSpareStream
)

// NeedOf returns what defining a series or a stream would add.
func (sh *Shard) NeedOf(lset labels.Labels) Need {
	series, name := pairs.SplitStream(lset)
	key := segment.KeyOf(series)
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	slot, live := sh.live.find(key)
	switch {
	case !live:
		return NeedsSeries
	case name == "":
		return NeedsNothing
	}
	streams := 0
	if sh.live.at(slot).is(replicated) {
		if _, live := sh.live.find(pairs.StreamKey(key, pairs.ReplicaOf(name))); live {
			return NeedsNothing
		}
		streams = sh.replicas.Of(slot).LiveStreams()
	}
	switch {
	case streams >= pairs.SureStreams:
		return NeedsSeries
	case streams >= pairs.FreeStreams, dedup.RoleOf(name) != dedup.Sent:
		return NeedsSpareStream
	}
	return NeedsStream
}

// NeedsRoom reports whether the series limit may refuse a series or a stream.
func (sh *Shard) NeedsRoom(lset labels.Labels) bool { return sh.NeedOf(lset) == NeedsSeries }
