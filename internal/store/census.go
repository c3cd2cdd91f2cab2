package store

import (
	"math"
	"time"

	"github.com/prometheus/prometheus/model/labels"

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
	return !v.Stale && v.Oldest <= v.Newest && v.Heard >= now.Add(-silenceOf(v.Gap)).UnixMilli()
}

// Stays returns how long after its newest sample a series that came on time retires at the latest: at either pace of
// looking for those that have Ended, and by sweeps alone.
func (v Vitals) Stays() [3]time.Duration {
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

// EachLive visits the live series. It lets writes in every so often, so it may miss those that are born meanwhile.
func (sh *Shard) EachLive(visit func(Vitals)) {
	const run = 1024
	list := make([]Vitals, 0, run)
	for slot, more := 0, true; more; {
		sh.mu.RLock()
		for list = list[:0]; slot < len(sh.live.places) && len(list) < run; slot++ {
			if s := sh.live.inSlot(uint32(slot)); s != nil {
				marked, gap := sh.ending(uint32(slot))
				heard := sh.arrivals.of(uint32(slot))
				at, loaded := sh.loaded[uint32(slot)]
				loaded = loaded && at == s.newest
				if loaded {
					heard = 0
				}
				list = append(list, Vitals{sh.live.labels(uint32(slot)), s.oldest, s.newest, gap, marked, heard, sh.arrivals.since, loaded})
			}
		}
		more = slot < len(sh.live.places)
		sh.mu.RUnlock()
		for _, v := range list {
			visit(v)
		}
	}
}

// EachRetired visits the series that have retired although they have a sample after since, each once.
func (sh *Shard) EachRetired(since int64, visit func(Vitals)) error {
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
	files, mint, err := sh.selectMemory(nil, since+1, math.MaxInt64, func(int64) {}, func(r *retiree) { note(r.entry()) })
	for i := 0; i < len(files) && err == nil; i++ {
		err = files[i].wrap(files[i].Select(nil, mint, math.MaxInt64, note))
	}
	for _, v := range lives {
		if !sh.IsLive(v.Labels) {
			visit(v)
		}
	}
	return sh.wrap(err)
}

// IsLive reports whether a series is live.
func (sh *Shard) IsLive(lset labels.Labels) bool {
	key := segment.KeyOf(lset)
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	_, ok := sh.live.find(key)
	return ok
}
