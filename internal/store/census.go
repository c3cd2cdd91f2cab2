package store

import (
	"cmp"
	"math"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/segment"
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

// EachLive visits the live series, and their streams beyond pairs.FreeStreams.
// It lets writes in every so often, so it may miss those that are born meanwhile.
func (sh *Shard) EachLive(visit func(Vitals)) {
	const run = 1024
	list := make([]Vitals, 0, run)
	for slot, more := 0, true; more; {
		sh.mu.RLock()
		for list = list[:0]; slot < int(sh.live.slots()) && len(list) < run; slot++ {
			if s := sh.live.inSlot(uint32(slot)); s != nil && (!s.is(aStream) || sh.isSurplus(uint32(slot))) {
				list = append(list, sh.vitals(uint32(slot)))
			}
		}
		more = slot < int(sh.live.slots())
		sh.mu.RUnlock()
		for _, v := range list {
			visit(v)
		}
	}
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

func (sh *Shard) vitals(slot uint32) Vitals {
	v := sh.timesOf(slot)
	v.Labels = sh.live.labels(slot)
	return v
}

// timesOf is vitals without the labels.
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

// NeedsRoom reports whether the series limit may refuse a series or a stream. It refuses none that is live, nor a live
// series' pairs.SureStreams.
func (sh *Shard) NeedsRoom(lset labels.Labels) bool {
	series, name := pairs.SplitStream(lset)
	key := segment.KeyOf(series)
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	slot, live := sh.live.find(key)
	if !live || name == "" || !sh.live.at(slot).is(replicated) {
		return !live
	}
	_, live = sh.live.find(pairs.StreamKey(key, pairs.ReplicaOf(name)))
	return !live && sh.replicas.Of(slot).LiveStreams() >= pairs.SureStreams
}
