package store

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/turn"
	"harborline.example/tidemark/internal/wire"
)

const (
	noSlot = math.MaxUint32
	// maxTurns bounds a series' memory. Reads choose again where older turns have been dropped.
	maxTurns = 64
	// The buckets of a histogram that exceeds either of these are chosen one by one. Choosing them together takes work
	// in proportion to the product.
	maxBuckets, maxReplicas = 512, 32
)

// choice is what a series with replicas shows. Copies of a shard may differ in it, since it is only a cache. It does not
// change once the series has retired.
type choice struct {
	newest int64 // as in Pulse. It stays when the sample at that time is withdrawn
	gap    int32
	slot   uint32 // of the series
	// lead is the slot of the stream that has the last turn, since leadFrom. It is noSlot unless that stream is live.
	lead uint32
	// settled is as in package dedup. The sample at newest is then the lead's last, and from hiddenFrom on the lead hides
	// what the worse streams append.
	settled    bool
	zeroFails  bool
	withdrawn  bool // as in Pulse
	hiddenFrom int64
	leadFrom   int64
	pace       *dedup.Pace // as in dedup.Lead

	streams []stream // by rank: all that are in memory, and perhaps some that have left it
	turns   turn.List
	// othersUntil is a time after which only the live streams have samples, and none of them turn.Unnamed.
	othersUntil int64
	histogram   *histogramState // nil unless the series is a bucket
	debt        *debt           // nil unless the family has had a backlog
	kin         kinship
	place       int32  // among the histogram's buckets
	live        int32  // how many streams have a slot
	changes     uint32 // rises whenever what the turns stand for may change
}

type stream struct {
	replica turn.Replica
	slot    uint32 // or noSlot
	// mayHaveEnded is false if the last sample is known to be no stale marker.
	mayHaveEnded bool
}

// histogramState joins the buckets of a classic histogram, which are chosen together. Those without replicas have no part in that.
type histogramState struct {
	key          segment.Key
	buckets      []*choice // the live ones
	retiredUntil int64     // no other has a later sample
}

// bucketsKey is equal for the series that differ only in le.
func bucketsKey(bucket labels.Labels) segment.Key {
	return segment.KeyOf(labels.NewBuilder(bucket).Del(model.BucketLabel).Labels())
}

// family visits the live series that are chosen together with c, and c itself.
func (c *choice) family(visit func(*choice) bool) {
	if c.isAlone() {
		visit(c)
		return
	}
	slices.Values(c.histogram.buckets)(visit)
}

func (c *choice) isAlone() bool { return c.histogram == nil || len(c.histogram.buckets) > maxBuckets }

// first returns the same series for all of a family.
func (c *choice) first() *choice {
	if c.isAlone() {
		return c
	}
	return c.histogram.buckets[0]
}

// unsettleNear follows a write at t that is yet to be chosen. A series stays settled if no append can interact with that.
func (c *choice) unsettleNear(t int64) {
	beyond := widened(segment.Range{MinT: t, MaxT: t}, 2*dedup.Reach+1).MaxT
	for member := range c.family {
		member.settled = member.settled && member.newest > beyond
		member.hiddenFrom = max(member.hiddenFrom, beyond)
	}
}

func (c *choice) unsettle() {
	for member := range c.family {
		member.settled = false
	}
}

// rank orders the slots of the series' streams. Its own comes first.
func (c *choice) rank(slot uint32) int {
	return slices.IndexFunc(c.streams, func(s stream) bool { return s.slot == slot })
}

// dropExpired drops the streams whose replica has lost its name, and so its rank.
func (c *choice) dropExpired(names replicaNames) {
	c.streams = slices.DeleteFunc(c.streams, func(s stream) bool { return s.slot == noSlot && names[s.replica].name == "" })
}

func (c *choice) liveStreams() int { return int(c.live) }

// appendReplicas appends those of c.streams. c may be nil.
func (c *choice) appendReplicas(dst []turn.Replica) []turn.Replica {
	for i := 0; c != nil && i < len(c.streams); i++ {
		dst = append(dst, c.streams[i].replica)
	}
	return dst
}

// findLead must follow any change of the turns or the streams.
func (c *choice) findLead() {
	last := c.turns.Last()
	c.lead = noSlot
	c.leadFrom = last.From
	if last.Replica == turn.Unnamed {
		c.lead = c.slot
	}
	for _, s := range c.streams {
		if s.replica == last.Replica {
			c.lead = s.slot
		}
	}
}

func (st *replicaState) setChoice(slot uint32, c *choice) {
	for int(slot) >= len(st.choices) {
		st.choices = appendTight(st.choices, nil)
	}
	st.choices[slot] = c
}

// choiceInMemory returns that of a series which is live or in limbo, or else nil. The caller holds mu.
func (sh *Shard) choiceInMemory(key segment.Key) *choice {
	if slot, live := sh.live.find(key); live && sh.live.at(slot).is(replicated) {
		return sh.replicas.choices[slot]
	}
	if r := sh.limbo[key.Metric()][key]; r != nil {
		return r.choice
	}
	return nil
}

// newChoice returns the choice of a series that has no live stream.
func newChoice(s *series, turns turn.List) *choice {
	return &choice{newest: s.newest, gap: s.gap, withdrawn: true, turns: turns, othersUntil: s.newest}
}

// addChoice makes a live series one with replicas.
func (st *state) addChoice(slot uint32, c *choice) {
	s := st.live.at(slot)
	s.traits |= replicated
	if s.is(steady) { // A replica's samples keep another beat.
		s.traits = s.traits&^steady | isWatched
	}
	st.reviewOdd(s)
	st.replicas.setChoice(slot, c)
	c.slot = slot
	c.dropExpired(st.replicas.names)
	c.zeroFails = dedup.ZeroFails(st.live.Value(slot, segment.NameLabel))
	c.findLead()
	lset := st.live.labels(slot)
	st.replicas.joinKin(c, kinKey(lset), s.newest)
	if !lset.Has(model.BucketLabel) {
		return
	}
	key := bucketsKey(lset)
	if st.replicas.histograms == nil {
		st.replicas.histograms = map[segment.Key]*histogramState{}
	}
	if st.replicas.histograms[key] == nil {
		st.replicas.histograms[key] = &histogramState{key: key, retiredUntil: st.retiredUntil}
	}
	c.histogram = st.replicas.histograms[key]
	c.place = int32(len(c.histogram.buckets))
	c.histogram.buckets = append(c.histogram.buckets, c)
}

// addStream joins a stream that has become live to its series. It returns false unless that is live and has a choice.
func (st *state) addStream(slot uint32) bool {
	replica := st.replicas.names.addStream(st.live.Value(slot, batch.StreamLabel))
	seriesSlot, live := st.live.find(streamKey(st.live.at(slot).key, replica)) // streamKey is its own inverse
	if !live || !st.live.at(seriesSlot).is(replicated) {
		return false
	}
	c := st.replicas.choices[seriesSlot]
	if c.liveStreams() >= freeStreams {
		st.replicas.weight++
	}
	rank, known := slices.BinarySearchFunc(c.streams, replica, func(s stream, r turn.Replica) int {
		return st.replicas.names.compare(s.replica, r)
	})
	if !known {
		c.streams = slices.Insert(c.streams, rank, stream{replica: replica})
	}
	c.streams[rank].slot = slot
	c.streams[rank].mayHaveEnded = true
	c.live++
	if replica == c.turns.Last().Replica {
		c.lead = slot
	}
	st.replicas.setChoice(slot, c)
	return true
}

// beginStream is addStream for a stream that an entry defines.
func (sh *Shard) beginStream(seriesSlot, slot uint32) {
	s := sh.live.at(seriesSlot)
	if !s.is(replicated) {
		sh.addChoice(seriesSlot, newChoice(s, turn.Always(turn.Unnamed)))
		sh.joinHistogram(sh.replicas.choices[seriesSlot])
	}
	c := sh.replicas.choices[seriesSlot]
	if len(c.streams) == cap(c.streams) {
		c.streams = slices.DeleteFunc(c.streams, func(old stream) bool { return sh.inMemory(streamKey(s.key, old.replica)) == nil })
	}
	sh.addStream(slot)
}

// replicaIn returns whose samples a slot holds. It is that of a stream, or of a series with replicas.
func (sh *Shard) replicaIn(slot uint32) turn.Replica {
	series := sh.live.at(sh.replicas.choices[slot].slot)
	return turn.Replica(sh.live.at(slot).key.Lo ^ series.key.Lo)
}

// endStream takes a stream that retires out of its series' choice.
func (sh *Shard) endStream(slot uint32) {
	c := sh.replicas.choices[slot]
	ending := &c.streams[c.rank(slot)]
	newest := sh.live.at(slot).newest
	sh.replicas.names.retireStream(ending.replica, newest)
	if c.liveStreams() > freeStreams {
		sh.replicas.weight--
	}
	if c.lead == slot {
		c.unsettle()
		c.lead = noSlot
	}
	ending.slot = noSlot
	c.live--
	c.othersUntil = max(c.othersUntil, newest)
	sh.replicas.choices[slot] = nil
}

// endChoice takes the choice from a series that retires, and returns it.
func (sh *Shard) endChoice(slot uint32) *choice {
	c := sh.replicas.choices[slot]
	sh.replicas.choices[slot] = nil
	sh.replicas.leaveKin(c)
	if h := c.histogram; h != nil {
		last := len(h.buckets) - 1
		h.buckets[c.place] = h.buckets[last]
		h.buckets[c.place].place = c.place
		h.buckets = slices.Delete(h.buckets, last, last+1)
		h.retiredUntil = max(h.retiredUntil, sh.live.at(slot).newest)
		if len(h.buckets) == 0 {
			delete(sh.replicas.histograms, h.key)
		}
		c.histogram = nil
	}
	return c
}

// endStreams ends the streams among some slots that are due to retire. It returns the slots that may do so: a series
// outlives its streams.
func (sh *Shard) endStreams(slots []uint32) []uint32 {
	for _, slot := range slots {
		if sh.live.at(slot).is(aStream) && sh.replicas.choices[slot] != nil {
			sh.endStream(slot)
		}
	}
	return slices.DeleteFunc(slots, func(slot uint32) bool {
		return sh.live.at(slot).is(replicated) && sh.replicas.choices[slot].liveStreams() > 0
	})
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
	for _, s := range sh.replicas.choices[slot].streams {
		if s.slot != noSlot && sh.live.at(s.slot).newest > newest {
			latest, newest = s.slot, sh.live.at(s.slot).newest
		}
	}
	return latest
}

// noteStreamSample follows each sample that is stored in a stream. In a settled series most need no look at any other.
// The rest wait for rechoose, at the end of the entry.
func (sh *Shard) noteStreamSample(slot uint32, t int64, v float64, h *histogram.FloatHistogram, appended bool) {
	c := sh.replicas.choices[slot]
	s := sh.live.at(c.slot)
	s.oldest = min(s.oldest, t)
	s.setNewest(max(s.newest, t))
	if slot == c.slot {
		c.othersUntil = max(c.othersUntil, t)
	}
	sh.live.writes.Move(t)
	if h != nil {
		v = h.Count
	}
	failed := value.IsStaleNaN(v) || (c.zeroFails && v == 0)
	isRoutine := c.settled && appended && !failed
	ahead := t - c.newest
	if isRoutine && slot == c.lead && c.takeGap(ahead) {
		c.newest = t
		c.gap = int32(ahead)
		sh.tellAppend(s, c.slot, t)
		if c.kin.list != nil {
			sh.noteKinSample(c, nil, t, v, appended)
		}
		return
	}
	rank := c.rank(slot)
	if c.kin.list != nil {
		var own *stream
		if rank >= 0 {
			own = &c.streams[rank]
		}
		sh.noteKinSample(c, own, t, v, appended)
	}
	covered := c.hiddenFrom <= t && ahead <= c.patience()
	if isRoutine && covered && rank > c.rank(c.lead) && c.streams[rank].replica != replicaOf(batch.FilledStream) {
		return
	}
	sh.noteUnchosen(unchosen{
		Range: segment.Range{MinT: t, MaxT: t}, choice: c, replica: sh.replicaIn(slot),
		samples: 1, backlog: isBacklog(s.newest-t, sh.live.at(slot).gap),
	})
}

// takeGap reports whether a settled series stays so when its lead appends after a gap.
func (c *choice) takeGap(gap int64) bool {
	if c.pace != nil {
		return c.pace.Append(gap)
	}
	return dedup.Steady(int64(c.gap), gap)
}

// patience returns how far ahead of a settled series' lead the other streams stay hidden.
func (c *choice) patience() int64 {
	if c.pace != nil {
		return c.pace.Allowance
	}
	return dedup.Patience(int64(c.gap))
}

// forgetDeleted drops the turns that a deletion may have changed. They lie beyond its ends, or if it has taken only some of a
// histogram's buckets, in its range too.
func (sh *Shard) forgetDeleted(d *batch.Deletion, r *segment.Removal, shardNewest int64) {
	if len(sh.replicas.names) == 0 && len(sh.replicas.choices) == 0 {
		return
	}
	shardNewest = min(shardNewest, math.MaxInt64-2*dedup.LongestDelay) + dedup.LongestDelay
	deleted := segment.Range{MinT: d.MinT, MaxT: min(d.MaxT, shardNewest)}
	around := widened(deleted, dedup.Reach)
	around.MaxT = min(around.MaxT, shardNewest)
	zones := []segment.Range{{MinT: around.MinT, MaxT: min(deleted.MinT, shardNewest) + dedup.LongestDelay}, {MinT: deleted.MaxT, MaxT: around.MaxT}}
	if slices.ContainsFunc(slices.Concat(d.Selectors...), func(m *labels.Matcher) bool { return m.Name == model.BucketLabel }) {
		zones = []segment.Range{around}
	}
	zones = slices.DeleteFunc(zones, func(z segment.Range) bool { return z.MinT >= z.MaxT })
	sh.revision++
	done := map[uint32]bool{}
	sources := map[uint64]bool{}
	for _, key := range r.Keys {
		sources[key.Source()] = true
		if hasStreams := len(r.Variants(key)) > 1; hasStreams && !done[key.Metric()] {
			done[key.Metric()] = true
			for _, z := range zones {
				sh.replicas.outdate(key.Metric(), z)
			}
		}
		if c := sh.choiceInMemory(key); c != nil { // A deletion empties limbo first, so the series is live.
			c.newest = min(c.newest, sh.live.at(c.slot).newest)
			sh.forgetTurns(c, zones)
			if c.kin.list != nil {
				sh.replicas.doubtEvents(c, around.MaxT)
			}
			for i := range c.streams {
				c.streams[i].mayHaveEnded = true
			}
		}
	}
	sh.forgetKin(sources, d.MinT, zones)
}

// forgetTurns makes the turns of a live family Unknown in some ranges. It tells no reader.
func (sh *Shard) forgetTurns(c *choice, zones []segment.Range) {
	for member := range c.family {
		member.turns = member.turns.ForgetEnds()
		for _, z := range zones {
			member.turns = member.turns.Replace(z.MinT, z.MaxT, turn.Always(turn.Unknown)).Trim(maxTurns)
			member.newest = max(member.newest, min(z.MaxT, sh.live.at(member.slot).newest))
		}
		member.changes++
		member.gap = 0
		member.settled = false
		member.withdrawn = true
		member.findLead()
	}
}

func (c *choice) append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(c.slot))
	dst = binary.AppendVarint(dst, c.newest)
	dst = binary.AppendUvarint(dst, uint64(c.gap))
	dst = wire.AppendBool(dst, c.withdrawn)
	dst = wire.AppendBool(dst, c.settled && c.pace == nil)
	dst = binary.AppendVarint(dst, c.hiddenFrom)
	dst = binary.AppendVarint(dst, c.othersUntil)
	return c.turns.Append(dst)
}

func readChoice(r *wire.Reader) *choice {
	return &choice{
		slot: uint32(r.Uvarint()), newest: r.Varint(), gap: int32(r.Uvarint()), withdrawn: r.Bool(),
		settled: r.Bool(), hiddenFrom: r.Varint(), othersUntil: r.Varint(), turns: turn.Read(r),
	}
}
