package store

import (
	"cmp"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/store/change"
	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/store/turn"
)

// This file connects package pairs to a shard, and shown.go reads by its turns.

// noSlot is the slot of no series.
const noSlot = pairs.NoSlot

// noteStreamSample follows each sample that is stored in own, which is a stream or a series with replicas.
func (sh *Shard) noteStreamSample(own *series, slot uint32, t int64, v float64, h *histogram.FloatHistogram, appended bool) {
	c := sh.replicas.Of(slot)
	s := sh.live.at(c.Slot())
	if !appended || own.gap == 0 || s.marks&lacksOldest != 0 { // Any other has an earlier sample.
		sh.lowerOldest(c.Slot(), t)
	}
	s.setNewest(max(s.newest, t))
	sh.live.writes.Move(t)
	mayBeSurplus := c.LiveStreams() > pairs.FreeStreams && (!appended || sh.live.tallyAt(slot).standing&isActive == 0)
	isUsual := !s.is(unusual) && !value.IsStaleNaN(v) && !mayBeSurplus
	if !isUsual && (!appended || sh.mayChangeCounts(t)) {
		sh.touch(c.Slot())
	}
	if h != nil {
		v = h.Count
	}
	if sh.chooser.Note(c, slot, t, v, appended, own.gap) {
		sh.tellAppend(s, c.Slot(), t)
	}
}

// latestStream returns the slot whose samples tell whether a series has ended: that of its newest live stream, or else its own.
func (sh *Shard) latestStream(slot uint32) uint32 {
	series := sh.live.at(slot)
	if !series.is(replicated) {
		return slot
	}
	latest, newest := slot, int64(noSamples)
	if hasOwnSender := series.gap > 0; hasOwnSender {
		newest = series.newest - 1
	}
	for stream := range sh.replicas.Of(slot).Streams {
		if t := sh.live.at(stream).newest; t > newest {
			latest, newest = stream, t
		}
	}
	return latest
}

// namedReplicas returns by rank the replicas that may have samples of a series in a range. The caller does not hold mu.
func (sh *Shard) namedReplicas(series segment.Key, in segment.Range) ([]turn.Replica, error) {
	list, err := sh.chooser.Replicas(series, in)
	return list, sh.wrap(err)
}

// FloorReach returns how far above the floor a rise of the floor can change what reads give.
func (sh *Shard) FloorReach() int64 {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if sh.replicas.IsEmpty() {
		return 0
	}
	return dedup.Reach
}

// liveForPairs is pairs.Live.
type liveForPairs struct{ st *state }

func (v liveForPairs) At(slot uint32) pairs.Series {
	s := v.st.live.heldAt(slot)
	return pairs.Series{Key: s.key, Oldest: s.oldest, Newest: s.newest, Gap: s.gap}
}

func (v liveForPairs) Labels(slot uint32) labels.Labels       { return v.st.live.labels(slot) }
func (v liveForPairs) Value(slot uint32, label string) string { return v.st.live.Value(slot, label) }
func (v liveForPairs) Find(key segment.Key) (uint32, bool)    { return v.st.live.find(key) }
func (v liveForPairs) RetiredUntil() int64                    { return v.st.retiredUntil }

func (v liveForPairs) IsPlain(slot uint32) bool {
	s := v.st.live.inSlot(slot)
	return s != nil && !s.is(aStream|replicated)
}

func (v liveForPairs) MarkReplicated(slot uint32) {
	s := v.st.live.at(slot)
	s.traits |= replicated
	if s.is(steady) { // A replica's samples keep another beat.
		s.traits = s.traits&^steady | isWatched
	}
	v.st.reviewOdd(s)
}

// streams visits the slots of the live streams in order.
func (v liveForPairs) streams(visit func(uint32) bool) {
	for slot, s := range v.st.live.all {
		if s.is(aStream) && !visit(slot) {
			return
		}
	}
}

// shardForPairs is pairs.Shard.
type shardForPairs struct {
	liveForPairs
	sh *Shard
}

func (v *shardForPairs) InMemory(key segment.Key) bool { return v.sh.inMemory(key).series != nil }
func (v *shardForPairs) Files() []*shardfile.File      { return v.sh.files }
func (v *shardForPairs) Generation() uint64            { return v.sh.generation }
func (v *shardForPairs) Fail(err error)                { v.sh.err = cmp.Or(v.sh.err, err) }
func (v *shardForPairs) Err() error                    { return v.sh.err }

func (r *retiree) forPairs() pairs.Retiree {
	return pairs.Retiree{Key: r.key, Labels: r.lset(), Life: r.span(), Choice: r.choice}
}

func (v *shardForPairs) InLimbo(key segment.Key) pairs.Retiree {
	if r := v.sh.limbo[key.Metric()][key]; r != nil {
		return r.forPairs()
	}
	return pairs.Retiree{}
}

func (v *shardForPairs) SelectLimbo(ms []*labels.Matcher, in segment.Range) (found []pairs.Retiree) {
	v.sh.eachRetiree(ms, func(r *retiree) {
		if r.choice != nil && r.held().overlaps(in.MinT, in.MaxT) {
			found = append(found, r.forPairs())
		}
	})
	return found
}

func (v *shardForPairs) Load(key segment.Key, in segment.Range, dst *Samples) (err error) {
	var files []*shardfile.File
	v.sh.reading(func() {
		in.MinT = max(in.MinT, v.sh.floor)
		files, err = v.readMemory(key, in, dst)
	})
	if err != nil {
		return err
	}
	return shardfile.Load(files, key, in.MinT, in.MaxT, dst)
}

func (v *shardForPairs) LoadLocked(key segment.Key, in segment.Range, dst *Samples) error {
	in.MinT = max(in.MinT, v.sh.floor)
	files, err := v.readMemory(key, in, dst)
	if err == nil && in.MinT < v.sh.horizon.Time {
		err = shardfile.RequireLocal(files, key, in)
	}
	if err != nil {
		return err
	}
	return shardfile.Load(files, key, in.MinT, in.MaxT, dst)
}

// readMemory is Shard.readMemory for any key.
func (v *shardForPairs) readMemory(key segment.Key, in segment.Range, dst *Samples) ([]*shardfile.File, error) {
	if s := v.sh.inMemory(key); s.series != nil {
		return v.sh.readMemory(s.series, key, max(in.MinT, s.oldest), in.MaxT, dst)
	}
	dst.Reset()
	return v.sh.files, nil
}

func (v *shardForPairs) Span(key segment.Key) segment.Range {
	if s := v.sh.inMemory(key); s.series != nil {
		return segment.Range{MinT: s.oldest, MaxT: s.newest}
	}
	return v.sh.filedSpan(key)
}

func (v *shardForPairs) EndsWithValue(slot uint32) bool {
	s := v.sh.live.at(slot)
	if _, last, known := s.last(); known {
		return !value.IsStaleNaN(last)
	}
	last := v.sh.readUnderLock(s, v.sh.live.keyAt(slot), s.newest, s.newest)
	return len(last.V) > 0 && !value.IsStaleNaN(last.V[0])
}

func (v *shardForPairs) SetNewest(slot uint32, t int64) { v.sh.live.at(slot).setNewest(t) }
func (v *shardForPairs) TellAppend(slot uint32, t int64) {
	v.sh.tellAppend(v.sh.live.at(slot), slot, t)
}

func (v *shardForPairs) TellChange(slot uint32, changed segment.Range, rewrite bool) {
	s := v.sh.live.at(slot)
	v.sh.live.writes.Note(v.sh.live.metricAt(s, slot), slot, changed.MinT)
	if rewrite || s.returned() {
		v.sh.noteRewrite(slot, changed)
	}
}

func (v *shardForPairs) TellRetired(key segment.Key, sibling uint32, changed segment.Range) {
	v.sh.live.writes.NoteRetired(v.sh.live.cohortAt(sibling).metric, changed.MinT)
	v.sh.addNote(change.Note{Key: key, Range: changed, Retired: true})
}
