package store

import (
	"fmt"
	"math"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/native"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/segment"
)

// scratch is the memory that one Apply needs.
type scratch struct {
	batch    batch.Batch
	result   batch.Result
	stored   windows
	among    Samples // see isVacant
	scrape   head.Scrape
	ahead    lookahead
	defined  definitions
	together []batch.Float // see ApplyTogether
	view     entryView     // only while it is in use
}

// Apply applies the log entry at pos, which must be past the last. res may be nil. An entry that does not decode
// changes nothing. After ErrCorrupt the shard is of no more use.
func (sh *Shard) Apply(pos cluster.Position, entry []byte, res *batch.Result) error {
	return sh.applyContained(func(x *scratch) error {
		if err := x.batch.DecodeLazily(entry); err != nil {
			return sh.wrap(err)
		}
		return sh.applyDecoded(x, pos, entry, res)
	})
}

func (sh *Shard) applyDecoded(x *scratch, pos cluster.Position, entry []byte, res *batch.Result) error {
	if res == nil {
		res = &x.result
	}
	res.Reset()
	b := &x.batch
	if b.Deletion != nil || sh.recent.Load() == nil {
		defer sh.noteFence(entry, b.Deletion)
	}
	if fence := sh.Fence(); b.Stamped && b.Step == nil && b.Stamp.Fence != fence {
		res.Fenced, res.Fence, res.FenceAge = true, fence, time.Since(sh.fencedAt)
		b.News = nil
	} else if b.Deletion != nil {
		res.Unlisted = b.Stamped && sh.Listing() == batch.Unlisted
		return sh.applyDeletion(pos, b, res)
	} else if b.Step != nil && sh.clears(pos, b.Step) {
		return sh.applyClearing(pos, b.Step, res)
	}

	sh.lockToApply()
	defer sh.mu.Unlock()
	if sh.err != nil {
		return sh.wrap(sh.err)
	}
	if last := sh.history.Last; pos.Index <= last.Index {
		return sh.wrap(fmt.Errorf("entry %v does not follow %v", pos, last))
	}
	sh.prefetchDirectories()
	sh.keepSlotsOf(b)
	sh.news.add(sh.history.Last.Index, pos, b.News)
	sh.history.Add(pos)
	sh.arrivals.now = sh.Now().UnixMilli()
	sh.expireTails(sh.arrivals.now)
	if !b.Legacy && sh.legacy.MayHold() {
		sh.endLegacyPairs()
	}
	switch {
	case res.Fenced:
	case b.Registers != nil:
		sh.putRegisters(b.Registers, res)
	case b.Upkeep != nil:
		sh.noteExpiryLocked(b.Upkeep.Floor)
		sh.upkeep(b.Upkeep)
		if b.Horizon.Index > 0 {
			sh.raiseHorizon(b.Horizon)
		}
	case b.Sweep:
		sh.upkeep(&batch.Upkeep{Floor: b.Floor, Sweep: sh.sweeps + 1})
	case b.Step != nil:
		sh.mover.ApplyStep(b, res)
		sh.exemplarKeeper.Weigh()
	case sh.mover.Concerns(b):
		sh.mover.Write(b, res, func() { sh.write(x, res) })
	default:
		sh.write(x, res)
	}
	if !res.Fenced {
		sh.applyExemplars(b)
		res.Unlisted = b.Stamped && sh.listing == batch.Unlisted
	}
	sh.recount(time.UnixMilli(sh.arrivals.now))
	return sh.wrap(sh.err)
}

func (sh *Shard) lockToApply() {
	if !sh.mu.TryLock() {
		began := time.Now()
		sh.mu.Lock()
		sh.writerWaited.Add(int64(time.Since(began)))
	}
}

// WriterWaited returns how long entries have waited for readers, in all.
func (sh *Shard) WriterWaited() time.Duration { return time.Duration(sh.writerWaited.Load()) }

func (sh *Shard) write(x *scratch, res *batch.Result) {
	b := &x.batch
	defer x.stored.reset()
	x.stored.evidence = sh.readEvidence(b.Evidence)
	if len(b.EncodedDefines()) > 0 {
		sh.define(x, res)
	}
	sh.live.writes.Begin(sh.history.Last.Index)
	if len(b.Runs) == 0 {
		sh.writePlain(x, res)
	} else {
		sh.writeRuns(x, res)
	}
	sh.applyMetadata(b)
	sh.endWrites()
	if len(b.EncodedDefines())+len(b.Runs) > 0 { // Streams and OTLP writers take memory, but change no count.
		sh.measureSeries()
	}
}

// endWrites finishes an entry that may have stored samples.
func (sh *Shard) endWrites() {
	sh.chooser.EndEntry()
	for _, slot := range sh.returned {
		sh.live.at(slot).mark(cameBack, false)
	}
	sh.returned = nil
	sh.live.writes.End()
}

// put stores one sample, or says why not. h is nil for a float.
func (sh *Shard) put(ref batch.Ref, t int64, v float64, h *histogram.FloatHistogram, stored *windows) batch.Cause {
	s := sh.live.byRef(ref)
	if s == nil && ref == collided {
		return batch.Conflict
	} else if s == nil {
		return batch.UnknownRef
	}
	s.setIdle(0)
	if !sh.retains(t) {
		return batch.TooOld
	}
	if h != nil {
		var err error
		// Gateways refuse an invalid one. If it got into the log anyway, no replica could read it back.
		if h, err = native.Normal(h); err != nil {
			return batch.Conflict
		}
	}
	if t < sh.horizon.Time {
		if cause, settled := checkOld(&stored.evidence, sh.live.keyAt(ref.Slot()), t, v, h); settled {
			return cause
		}
	}
	if t <= s.newest {
		return sh.putLate(ref.Slot(), t, v, h, stored)
	}
	sh.noteAppend(s, ref.Slot(), t, v, h)
	if h == nil {
		sh.unflushed += int64(sh.arena.Append(&s.buffer, t, v))
	} else {
		sh.appendHistogram(s, ref.Slot(), t, h)
	}
	return 0
}

// retains reports whether a sample may have some time. The three at the ends of int64 stand for "none".
func (sh *Shard) retains(t int64) bool { return t >= sh.floor && t > noSamples && t != math.MaxInt64 }

// mayAppend is retains for a sample that is to be stored with no further check.
func (sh *Shard) mayAppend(t int64) bool {
	return t >= sh.floor && t >= sh.horizon.Time && t != math.MaxInt64
}

// noteAppend does all that a sample after its series' newest needs, but to store it.
//
// It returns true if it has changed only the series' beat, and what a sample of that metric and time changes once for all. A
// sibling that had the same beat then needs nothing but the new one. Whatever is added here must keep that true.
func (sh *Shard) noteAppend(s *series, slot uint32, t int64, v float64, h *histogram.FloatHistogram) (shared bool) {
	s.setIdle(0)
	isRecounted := (s.is(unusual) || value.IsStaleNaN(v)) && sh.mayChangeCounts(t)
	if s.staysSteady(t) && !isRecounted { // Nearly all do, and the rest of this function then comes to the same.
		s.gap = int32(t - s.newest)
		s.setNewest(t)
		isBehind := sh.arrivals.note(slot, t, s.gap)
		return !sh.live.writes.Note(sh.live.metricAt(s, slot), slot, t) && !isBehind
	}
	isFirst := s.newest == noSamples
	sh.noteKind(s, slot, isMarker(v, h))
	sh.advance(s, slot, t)
	isBehind := sh.arrivals.note(slot, t, s.gap)
	if s.is(replicated | aStream) {
		sh.noteStreamSample(s, slot, t, v, h, true)
		return false
	}
	if isRecounted {
		sh.touch(slot)
	}
	return sh.tellAppend(s, slot, t) && !isFirst && !isBehind && !isRecounted
}

func isMarker(v float64, h *histogram.FloatHistogram) bool {
	if h != nil {
		v = h.Sum
	}
	return value.IsStaleNaN(v)
}

// noteKind keeps onlyMarkers, before a sample is stored. A stream stands for its series.
func (sh *Shard) noteKind(s *series, slot uint32, isMarker bool) {
	if s.is(aStream) {
		s = sh.live.at(sh.replicas.Of(slot).Slot())
	}
	if !isMarker || s.newest == noSamples {
		s.mark(onlyMarkers, isMarker)
	}
}

// advance gives a series a new newest time.
func (st *state) advance(s *series, slot uint32, t int64) {
	if s.newest == noSamples {
		st.setOldest(slot, t)
	}
	s.keepBeat(segment.GapBetween(s.newest, t))
	s.setNewest(t)
}

// setNewest is the only way to change the newest time of a series that may have had an append, since last depends on it.
func (s *series) setNewest(t int64) {
	if t != s.newest {
		s.newest = t
		s.buffer.Forget()
	}
}

// last returns the sample at a series' newest time, if that is known and is a float of its own.
func (s *series) last() (t int64, v float64, ok bool) {
	v, ok = s.buffer.Last()
	return s.newest, v, ok
}

// tellAppend tells readers that a series has new samples after its newest, from t on.
// Its result is as that of noteAppend.
func (sh *Shard) tellAppend(s *series, slot uint32, t int64) (shared bool) {
	shared = !s.returned() && !s.is(isWatched)
	if s.returned() {
		sh.noteRewrite(slot, segment.Instant(t))
	}
	if s.is(isWatched) {
		s.traits &^= isWatched
		sh.logSurprise(slot, t)
	}
	listed := sh.live.writes.Note(sh.live.metricAt(s, slot), slot, t)
	return shared && !listed
}

func (sh *Shard) extra(slot uint32) *head.Extra {
	key := sh.live.keyAt(slot)
	e := sh.extras[key]
	if e == nil {
		if sh.extras == nil {
			sh.extras = map[segment.Key]*head.Extra{}
		}
		e = new(head.Extra)
		sh.extras[key] = e
		sh.setHasExtra(sh.live.at(slot), true)
	}
	return e
}
