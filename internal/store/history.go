package store

import (
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/evidence"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
)

// A load of history has long runs of floats of one series, in time order. This file does once for a run what put does for each
// sample, with the same result.

// mostInRun bounds the floats that are looked at to find that they are no run, or that the series has samples among them.
const mostInRun = 1024

// runLength returns how many leading floats have the first one's ref, ascend, and are not after some time.
func runLength(floats []batch.Float, until int64) int {
	n := 1
	for n < len(floats) && floats[n].Ref == floats[0].Ref && floats[n].T > floats[n-1].T && floats[n].T <= until {
		n++
	}
	return n
}

// appendRun stores up to warmRun floats that follow their series' newest.
func (sh *Shard) appendRun(s *series, slot uint32, run []batch.Float) {
	var (
		timesRoom  [warmRun]int64
		valuesRoom [warmRun]float64
	)
	times, values := timesRoom[:len(run)], valuesRoom[:len(run)]
	for i := range run {
		times[i] = run[i].T
		values[i] = run[i].V
	}
	last := len(run) - 1
	for i := 0; i <= last; i++ {
		sh.noteAppend(s, slot, times[i], values[i], nil)
		switch {
		case i+1 >= last:
		case s.is(aStream):
			i += sh.noteStreamAppends(s, slot, times[i:last], values[i:last])
		default:
			i += sh.noteSteadyAppends(s, slot, times[i+1:last], values[i+1:last])
		}
	}
	sh.unflushed += int64(sh.arena.AppendRun(&s.buffer, times, values))
}

// noteSteadyAppends is noteAppend for the leading samples that keep a series steady, and returns their number. noteAppend itself must
// have had the sample before, and get one after: those tell readers and the counts all that these would.
func (sh *Shard) noteSteadyAppends(s *series, slot uint32, times []int64, values []float64) (n int) {
	until := sh.live.writes.AlikeUntil(s.newest)
	for ; n < len(times); n++ {
		t := times[n]
		if t >= until || !s.staysSteady(t) || value.IsStaleNaN(values[n]) {
			break
		}
		s.gap = int32(t - s.newest)
		s.newest = t
		sh.arrivals.note(slot, t, s.gap)
	}
	return n
}

// noteStreamAppends is noteSteadyAppends for a replica's stream. The samples begin with the one before, which it does not count.
func (sh *Shard) noteStreamAppends(own *series, slot uint32, times []int64, values []float64) int {
	c := sh.replicas.Of(slot)
	n, isShown := sh.chooser.NoteAppends(c, slot, times, values)
	if n == 0 {
		return 0
	}
	for _, t := range times[1 : n+1] {
		own.gap = int32(t - own.newest)
		own.newest = t
		sh.arrivals.note(slot, t, own.gap)
	}
	s := sh.live.at(c.Slot())
	s.setNewest(max(s.newest, own.newest))
	if isShown {
		sh.tellAppend(s, c.Slot(), times[1])
	}
	return n
}

// putOldRun is for leading floats that putScrapes has left: late ones, and those before the horizon. It stores a run of them if
// their series has no sample in its time. Otherwise it returns how many it has looked at in vain. No window may be in use.
func (sh *Shard) putOldRun(x *scratch, floats []batch.Float, res *batch.Result) (n int, isStored bool) {
	if !beginsRun(floats) {
		return 0, false
	}
	ref := res.Resolve(floats[0].Ref)
	s := sh.live.byRef(ref)
	if s == nil || !sh.retains(floats[0].T) {
		return 0, false
	}
	slot, isLate := ref.Slot(), floats[0].T <= s.newest
	if isLate {
		n = runLength(floats[:min(len(floats), mostInRun)], s.newest)
	} else {
		n = runLength(floats[:min(len(floats), warmRun)], sh.horizon.Time)
	}
	run := floats[:n]
	if !sh.retains(run[n-1].T) || !sh.bucketLacks(&x.stored.evidence, sh.live.keyAt(slot), run) {
		return n, false
	}
	if !isLate {
		sh.appendRun(s, slot, run)
		return n, true
	}
	if !sh.legacy.IsEmpty() || !sh.isVacant(slot, run[0].T, run[n-1].T, &x.among) {
		return n, false
	}
	sh.insertRun(s, slot, run)
	return n, true
}

// bucketLacks reports whether checkOld would leave each float of a run to memory and the local files.
func (sh *Shard) bucketLacks(e *evidence.Evidence, key segment.Key, run []batch.Float) bool {
	if run[0].T >= sh.horizon.Time {
		return true
	}
	return e.Covers(key, min(run[len(run)-1].T, sh.horizon.Time-1)) && !e.HasSamples(key)
}

// isVacant reports whether memory and the local files have no sample of a live series in [mint, maxt].
func (sh *Shard) isVacant(slot uint32, mint, maxt int64, among *Samples) bool {
	s := sh.live.heldAt(slot)
	if e := sh.extras[s.key]; e != nil && e.Vacant(mint) && e.Vacant(maxt) {
		return true
	}
	// Two samples may be years apart, with millions of others between them.
	if sh.err != nil || uint64(maxt-mint) > mostRunSpan {
		return false
	}
	files, err := sh.readMemory(s.series, s.key, mint, maxt, among)
	if err == nil && maxt >= s.oldest {
		err = shardfile.LoadLocal(files, s.key, mint, maxt, among)
	}
	return err == nil && len(among.T) == 0 // After an error, put meets it too.
}

// mostRunSpan holds mostInRun scrapes at five minutes.
const mostRunSpan = mostInRun * 5 * 60_000

// insertRun is putLate for floats at times at which their series has none.
func (sh *Shard) insertRun(s *series, slot uint32, run []batch.Float) {
	s.setIdle(0)
	sh.noteKind(s, slot, !slices.ContainsFunc(run, func(f batch.Float) bool { return !value.IsStaleNaN(f.V) }))
	e := sh.extra(slot)
	sh.storeLate(e, run[0].T, run[0].V, nil)
	before := extraBytes(e)
	times, values := e.Extend(len(run)-1, run[len(run)-1].T)
	for i, f := range run[1:] {
		times[i] = f.T
		values[i] = f.V
	}
	sh.countExtra(e, before, lateSampleBytes*int64(len(run)-1))
	in := segment.Range{MinT: run[0].T, MaxT: run[len(run)-1].T}
	if s.is(aStream) {
		c := sh.replicas.Of(slot)
		sh.lowerOldest(slot, in.MinT)
		sh.lowerOldest(c.Slot(), in.MinT)
		shown := sh.live.at(c.Slot())
		shown.setNewest(max(shown.newest, in.MaxT))
		sh.live.writes.Move(in.MinT)
		sh.touch(c.Slot())
		sh.chooser.NoteLate(c, slot, in, len(run), s.gap)
		return
	}
	if s.is(replicated) {
		sh.lowerOldest(slot, in.MinT)
		for _, f := range run {
			sh.noteStreamSample(s, slot, f.T, f.V, nil, false)
		}
		return
	}
	sh.noteLate(slot, in.MinT)
	sh.noteLate(slot, in.MaxT)
	if s.is(unusual) && sh.live.tallyAt(slot).standing&isNewborn != 0 {
		sh.touch(slot)
	}
}

// noteLoadedFloats marks the series whose newest sample is among some floats of a load.
func (sh *Shard) noteLoadedFloats(floats []batch.Float, res *batch.Result) {
	for i := 0; i < len(floats); {
		given := floats[i].Ref
		ref := res.Resolve(given)
		s := sh.live.byRef(ref)
		for ; i < len(floats) && floats[i].Ref == given; i++ {
			if s != nil && s.newest == floats[i].T {
				sh.markLoaded(ref.Slot(), s.newest)
			}
		}
	}
}
