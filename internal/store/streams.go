package store

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/native"
	"harborline.example/tidemark/internal/store/pair"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/write/batch"
)

// Has makes a pairTarget a pair.Stream. A failure stops the shard.
func (to *pairTarget) Has(s pair.Sample) bool {
	sh, slot := to.sh, to.ref.Slot()
	if sh.err != nil || s.T > sh.live.at(slot).newest {
		return false
	}
	w, err := sh.around(to.stored, slot, s.T)
	if err != nil {
		sh.err = err
		return false
	}
	i, stored := slices.BinarySearch(w.T, s.T)
	if stored && s.H != nil {
		s.H, err = native.Normal(s.H)
	}
	return stored && err == nil && compare(w.V[i], w.Histogram(i) != nil, s.V, s.H) == 0
}

// claim offers the sample of an exclusive sender.
func (to *pairTarget) claim(from batch.Sender, s pair.Sample) (cause batch.Cause) {
	if p := to.sh.pairOf(to); p.Released() {
		cause = p.Offer(from, s, to)
	} else {
		p.Conclude(to)
		cause = p.Claim(from, s, to)
	}
	if cause == batch.Taken || cause == batch.Beside || cause == batch.Unsure {
		to.sh.live.byRef(to.ref).idle = 0 // It stays its writer's for as long as anyone asks for it.
	}
	return cause
}

// sought is what a series that has been asked for has: samples within span, and between mint and maxt at these times.
type sought struct {
	*series    // nil if only files know it
	span       segment.Range
	mint, maxt int64
	times      []int64
}

// seek answers a sample made by batch.Seek. It changes nothing, so copies need not agree on the answer.
func (to *pairTarget) seek(from batch.Sender, s pair.Sample) batch.Cause {
	var key segment.Key
	key.Hi, key.Lo = batch.SoughtKey(from, s.V)
	sh := to.sh
	if from.Leads {
		if slot, live := sh.live.find(key); live && int(slot) < len(sh.pairs) && sh.pairs[slot] != nil && !sh.pairs[slot].MayFollow(from.Replica) {
			return batch.Taken
		}
		return 0
	}
	x := to.find(key)
	if x.span.MaxT == noSamples || x.span.MaxT < sh.floor {
		return 0
	} else if s.T < x.span.MinT || s.T > x.span.MaxT {
		return batch.Exists
	}
	if s.T < x.mint || s.T > x.maxt { // A gateway asks in order of time.
		var err error
		near, files := Samples{Reduce: native.Digest}, sh.files
		x.mint = s.T
		x.maxt = min(s.T+minReach, x.span.MaxT)
		if x.series != nil {
			files, err = sh.readMemory(x.series, x.mint, x.maxt, &near)
		}
		if err == nil {
			err = loadFiles(files, key, x.mint, x.maxt, &near)
		}
		x.times, sh.err = near.T, cmp.Or(sh.err, err)
	}
	if _, found := slices.BinarySearch(x.times, s.T); found {
		return batch.Found
	}
	return batch.Exists
}

// end carries out a sample made by batch.End.
func (to *pairTarget) end(from batch.Sender, s pair.Sample) {
	var key segment.Key
	key.Hi, key.Lo = batch.SoughtKey(from, s.V)
	slot, live := to.sh.live.find(key)
	if !live || s.T < max(to.sh.floor, pair.None/2) || s.T > -pair.None/2 {
		return
	}
	if p := to.sh.pairs.of(slot); from.Leads && (p == nil || !p.Released()) {
		return
	}
	to.ref = batch.MakeRef(slot, to.sh.live.at(slot).gen)
	if seen := to.read(s.T-maxSilence.Milliseconds(), s.T); len(seen) > 0 {
		if last := seen[len(seen)-1]; last.T < s.T && !value.IsStaleNaN(last.V) {
			to.Put(pair.Sample{T: s.T, V: math.Float64frombits(value.StaleNaN)})
		}
	}
}

func (to *pairTarget) find(key segment.Key) *sought {
	sh, x := to.sh, to.sought[key]
	if x != nil {
		return x
	}
	x = &sought{mint: math.MaxInt64}
	if slot, live := sh.live.find(key); live {
		x.series = sh.live.at(slot)
	} else if r := sh.limbo[key.Metric()][key]; r != nil {
		x.series = &r.series
	}
	if x.series != nil {
		x.span = segment.Range{MinT: x.oldest, MaxT: x.newest}
	} else {
		x.span = sh.filedSpan(key)
	}
	if to.sought == nil {
		to.sought = map[segment.Key]*sought{}
	}
	to.sought[key] = x
	return x
}
