package pairs

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/turn"
	"harborline.example/tidemark/internal/wire"
)

const (
	// NoSlot stands for a stream that is not live.
	NoSlot = math.MaxUint32
	// The buckets of a histogram that exceeds either of these are chosen one by one. Choosing them together takes work
	// in proportion to the product.
	maxBuckets, maxReplicas = 512, 32
)

// Choice is what a series with replicas shows. Copies of a shard may differ in it, since it is only a cache. It does not
// change once the series has retired.
type Choice struct {
	newest int64 // the newest time that readers have been told of. It stays when the sample at that time is withdrawn
	gap    int32
	slot   uint32 // of the series
	// lead is the slot of the stream that has the last turn, since leadFrom. It is NoSlot unless that stream is live.
	lead uint32
	// settled is as in package dedup. The sample at newest is then the lead's last, and from hiddenFrom on the lead hides
	// what the worse streams append.
	settled    bool
	zeroFails  bool
	withdrawn  bool // see Withdrawn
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
	slot    uint32 // or NoSlot
	// mayHaveEnded is false if the last sample is known to be no stale marker.
	mayHaveEnded bool
	// isResult says that a backfill or a repair of rules writes it, so the lead may not hide its samples.
	isResult bool
}

// histogramState joins the buckets of a classic histogram, which are chosen together. Those without replicas have no part in that.
type histogramState struct {
	key          segment.Key
	buckets      []*Choice // the live ones
	retiredUntil int64     // no other has a later sample
}

// bucketsKey is equal for the series that differ only in le.
func bucketsKey(bucket labels.Labels) segment.Key {
	return segment.KeyOf(labels.NewBuilder(bucket).Del(model.BucketLabel).Labels())
}

// family visits the live series that are chosen together with c, and c itself.
func (c *Choice) family(visit func(*Choice) bool) {
	if c.isAlone() {
		visit(c)
		return
	}
	slices.Values(c.histogram.buckets)(visit)
}

func (c *Choice) isAlone() bool { return c.histogram == nil || len(c.histogram.buckets) > maxBuckets }

// first returns the same series for all of a family.
func (c *Choice) first() *Choice {
	if c.isAlone() {
		return c
	}
	return c.histogram.buckets[0]
}

// unsettleNear follows a write at t that is yet to be chosen. A series stays settled if no append can interact with that.
func (c *Choice) unsettleNear(t int64) {
	beyond := segment.Range{MinT: t, MaxT: t}.Widened(2*dedup.Reach + 1).MaxT
	for member := range c.family {
		member.settled = member.settled && member.newest > beyond
		member.hiddenFrom = max(member.hiddenFrom, beyond)
	}
}

func (c *Choice) unsettle() {
	for member := range c.family {
		member.settled = false
	}
}

// rank orders the slots of the series' streams. Its own comes first.
func (c *Choice) rank(slot uint32) int {
	return slices.IndexFunc(c.streams, func(s stream) bool { return s.slot == slot })
}

// dropExpired drops the streams whose replica has lost its name, and so its rank.
func (c *Choice) dropExpired(names replicaNames) {
	c.streams = slices.DeleteFunc(c.streams, func(s stream) bool { return s.slot == NoSlot && names[s.replica].name == "" })
}

// Slot is that of the series.
func (c *Choice) Slot() uint32 { return c.slot }

// Newest is the newest time that readers have been told of.
func (c *Choice) Newest() int64 { return c.newest }

// Gap is how far the sample at Newest moved that time, or 0 if that is not known.
func (c *Choice) Gap() int32 { return c.gap }

// Withdrawn reports whether there may be no sample at Newest, since another replica's has taken its place.
func (c *Choice) Withdrawn() bool { return c.withdrawn }

// Lead returns the slot of the live stream that the series shows from a time on, or NoSlot if there is no such stream.
func (c *Choice) Lead(from int64) uint32 {
	if c.leadFrom > from {
		return NoSlot
	}
	return c.lead
}

// Turns says which stream the series shows at each time.
func (c *Choice) Turns() turn.List { return c.turns }

// Changes rises whenever what the turns stand for may change.
func (c *Choice) Changes() uint32 { return c.changes }

// LiveStreams counts the streams that have a slot.
func (c *Choice) LiveStreams() int { return int(c.live) }

// Streams visits the slot and the replica of each live stream, by rank.
func (c *Choice) Streams(visit func(uint32, turn.Replica) bool) {
	for _, s := range c.streams {
		if s.slot != NoSlot && !visit(s.slot, s.replica) {
			return
		}
	}
}

// appendReplicas appends those of c.streams. c may be nil.
func (c *Choice) appendReplicas(dst []turn.Replica) []turn.Replica {
	for i := 0; c != nil && i < len(c.streams); i++ {
		dst = append(dst, c.streams[i].replica)
	}
	return dst
}

// findLead must follow any change of the turns or the streams.
func (c *Choice) findLead() {
	last := c.turns.Last()
	c.lead = NoSlot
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

func (st *State) setChoice(slot uint32, c *Choice) {
	for int(slot) >= len(st.choices) {
		if n := len(st.choices); n == cap(st.choices) { // The built-in append would leave a third of the array unused.
			st.choices = append(make([]*Choice, 0, n+n/8+4), st.choices...)
		}
		st.choices = append(st.choices, nil)
	}
	st.choices[slot] = c
}

// InMemory returns that of a series which is live or in limbo, or else nil. The caller holds the lock.
func (ch *Chooser) InMemory(key segment.Key) *Choice {
	if slot, live := ch.shard.Find(key); live {
		return ch.ofSeries(slot)
	}
	return ch.shard.InLimbo(key).Choice
}

// ofSeries returns nil unless a slot holds a series with replicas.
func (st *State) ofSeries(slot uint32) *Choice {
	if c := st.Find(slot); c != nil && c.slot == slot {
		return c
	}
	return nil
}

// newChoice returns the choice of a series that has no live stream.
func newChoice(s Series, turns turn.List) *Choice {
	return &Choice{newest: s.Newest, gap: s.Gap, withdrawn: true, turns: turns, othersUntil: s.Newest}
}

// Revive gives a series that has come back to life the choice that it had when it retired.
func (ch *Chooser) Revive(slot uint32, retired *Choice) {
	s := ch.shard.At(slot)
	c := newChoice(s, ch.StillValid(s.Key, retired.turns))
	c.streams = slices.Clone(retired.streams)
	ch.addChoice(ch.shard, slot, c, s.Newest)
	ch.reachMovedMarkers(ch.shard, c)
}

// addChoice makes a live series one with replicas. Those have sent no sample of it after sentUntil.
func (st *State) addChoice(live Live, slot uint32, c *Choice, sentUntil int64) {
	live.MarkReplicated(slot)
	st.setChoice(slot, c)
	c.slot = slot
	c.dropExpired(st.names)
	c.zeroFails = dedup.ZeroFails(live.Value(slot, segment.NameLabel))
	c.turns = st.holdTurns(c.turns)
	c.findLead()
	st.series++
	lset := live.Labels(slot)
	st.joinKin(c, kinKey(lset), sentUntil, live.RetiredUntil())
	if !lset.Has(model.BucketLabel) {
		return
	}
	key := bucketsKey(lset)
	if st.histograms == nil {
		st.histograms = map[segment.Key]*histogramState{}
	}
	if st.histograms[key] == nil {
		st.histograms[key] = &histogramState{key: key, retiredUntil: live.RetiredUntil()}
	}
	st.buckets++
	c.histogram = st.histograms[key]
	c.place = int32(len(c.histogram.buckets))
	c.histogram.buckets = append(c.histogram.buckets, c)
}

// addStream joins a stream that has become live to its series. It returns false unless that is live and has a choice.
func (st *State) addStream(live Live, slot uint32) bool {
	replica := st.names.addStream(live.Value(slot, batch.StreamLabel))
	seriesSlot, isLive := live.Find(StreamKey(live.At(slot).Key, replica)) // StreamKey is its own inverse
	c := st.ofSeries(seriesSlot)
	if !isLive || c == nil {
		return false
	}
	if c.LiveStreams() >= FreeStreams {
		st.weight++
	}
	rank, known := slices.BinarySearchFunc(c.streams, replica, func(s stream, r turn.Replica) int {
		return st.names.compare(s.replica, r)
	})
	if !known {
		role := dedup.RoleOf(st.Name(replica))
		c.streams = slices.Insert(c.streams, rank, stream{replica: replica, isResult: role == dedup.Filled || role == dedup.Revised})
	}
	c.streams[rank].slot = slot
	c.streams[rank].mayHaveEnded = true
	c.live++
	if replica == c.turns.Last().Replica {
		c.lead = slot
	}
	st.setChoice(slot, c)
	return true
}

// BeginStream joins a stream that an entry has made live to its series.
func (ch *Chooser) BeginStream(seriesSlot, slot uint32) {
	s := ch.shard.At(seriesSlot)
	if ch.ofSeries(seriesSlot) == nil {
		ch.addChoice(ch.shard, seriesSlot, newChoice(s, turn.Always(turn.Unnamed)), segment.NoSamples)
		ch.joinHistogram(ch.choices[seriesSlot])
	}
	c := ch.choices[seriesSlot]
	if len(c.streams) == cap(c.streams) {
		c.streams = slices.DeleteFunc(c.streams, func(old stream) bool { return !ch.shard.InMemory(StreamKey(s.Key, old.replica)) })
	}
	ch.addStream(ch.shard, slot)
}

// endStream takes a stream that retires out of its series' choice.
func (ch *Chooser) endStream(slot uint32) {
	c := ch.choices[slot]
	ending := &c.streams[c.rank(slot)]
	newest := ch.shard.At(slot).Newest
	ch.names.retireStream(ending.replica, newest)
	if c.LiveStreams() > FreeStreams {
		ch.weight--
	}
	if c.lead == slot {
		c.unsettle()
		c.lead = NoSlot
	}
	ending.slot = NoSlot
	c.live--
	c.othersUntil = max(c.othersUntil, newest)
	ch.choices[slot] = nil
}

// EndSeries takes the choice from a series that retires, and returns it.
func (ch *Chooser) EndSeries(slot uint32) *Choice {
	c := ch.choices[slot]
	ch.choices[slot] = nil
	ch.leaveKin(c)
	ch.releaseTurns(c.turns)
	ch.setPace(c, nil)
	ch.series--
	if h := c.histogram; h != nil {
		ch.buckets--
		last := len(h.buckets) - 1
		h.buckets[c.place] = h.buckets[last]
		h.buckets[c.place].place = c.place
		h.buckets = slices.Delete(h.buckets, last, last+1)
		h.retiredUntil = max(h.retiredUntil, ch.shard.At(slot).Newest)
		if len(h.buckets) == 0 {
			delete(ch.histograms, h.key)
		}
		c.histogram = nil
	}
	return c
}

// EndStreams ends the streams among some slots that are due to retire. It returns the slots that may do so: a series
// outlives its streams.
func (ch *Chooser) EndStreams(slots []uint32) []uint32 {
	for _, slot := range slots {
		if c := ch.Find(slot); c != nil && c.slot != slot {
			ch.endStream(slot)
		}
	}
	return slices.DeleteFunc(slots, func(slot uint32) bool {
		c := ch.ofSeries(slot)
		return c != nil && c.live > 0
	})
}

// Note follows each sample that is stored in a slot of c. v is a histogram's count, and gap is the slot's as in Series.
// Note returns true if the sample is simply shown, and the caller must then tell readers of an append.
//
// In a settled series most samples need no look at any other. The rest wait for EndEntry.
func (ch *Chooser) Note(c *Choice, slot uint32, t int64, v float64, appended bool, gap int32) (shown bool) {
	if slot == c.slot {
		c.othersUntil = max(c.othersUntil, t)
	}
	failed := value.IsStaleNaN(v) || (c.zeroFails && v == 0)
	isRoutine := c.settled && appended && !failed
	ahead := t - c.newest
	if isRoutine && slot == c.lead && c.takeGap(ahead) {
		c.newest = t
		c.gap = int32(ahead)
		if c.kin.list != nil {
			ch.noteKinSamples(c, nil, segment.Instant(t), v, appended, gap)
		}
		return true
	}
	rank := c.rank(slot)
	var own *stream
	if rank >= 0 {
		own = &c.streams[rank]
	}
	if c.kin.list != nil {
		ch.noteKinSamples(c, own, segment.Instant(t), v, appended, gap)
	}
	covered := c.hiddenFrom <= t && ahead <= c.patience()
	if isRoutine && covered && rank > c.rank(c.lead) && !own.isResult {
		return false
	}
	replica := turn.Unnamed
	if own != nil {
		replica = own.replica
	}
	backlog := isBacklog(ch.shard.At(c.slot).Newest-t, gap)
	ch.noteUnchosen(unchosen{Range: segment.Instant(t), choice: c, replica: replica, samples: 1, backlog: backlog})
	return false
}

func (st *State) setPace(c *Choice, pace *dedup.Pace) {
	if c.pace != nil {
		st.paces--
	}
	if pace != nil {
		st.paces++
	}
	c.pace = pace
}

// takeGap reports whether a settled series stays so when its lead appends after a gap.
func (c *Choice) takeGap(gap int64) bool {
	if c.pace != nil {
		return c.pace.Append(gap)
	}
	return dedup.Steady(int64(c.gap), gap)
}

// patience returns how far ahead of a settled series' lead the other streams stay hidden.
func (c *Choice) patience() int64 {
	if c.pace != nil {
		return c.pace.Allowance
	}
	return dedup.Patience(int64(c.gap))
}

// ForgetDeleted drops the turns that a deletion may have changed. They lie beyond its ends, or if it has taken only some of a
// histogram's buckets, in its range too.
func (ch *Chooser) ForgetDeleted(d *batch.Deletion, r *segment.Removal, shardNewest int64) {
	if ch.IsEmpty() {
		return
	}
	shardNewest = min(shardNewest, math.MaxInt64-2*dedup.LongestDelay) + dedup.LongestDelay
	deleted := segment.Range{MinT: d.MinT, MaxT: min(d.MaxT, shardNewest)}
	around := deleted.Widened(dedup.Reach)
	around.MaxT = min(around.MaxT, shardNewest)
	zones := []segment.Range{{MinT: around.MinT, MaxT: min(deleted.MinT, shardNewest) + dedup.LongestDelay}, {MinT: deleted.MaxT, MaxT: around.MaxT}}
	if slices.ContainsFunc(slices.Concat(d.Selectors...), func(m *labels.Matcher) bool { return m.Name == model.BucketLabel }) {
		zones = []segment.Range{around}
	}
	zones = slices.DeleteFunc(zones, func(z segment.Range) bool { return z.MinT >= z.MaxT })
	ch.revision++
	done := map[uint32]bool{}
	sources := map[uint64]bool{}
	for _, key := range r.Keys {
		sources[key.Source()] = true
		if hasStreams := len(r.Variants(key)) > 1; hasStreams && !done[key.Metric()] {
			done[key.Metric()] = true
			for _, z := range zones {
				ch.outdate(key.Metric(), z)
			}
		}
		if c := ch.InMemory(key); c != nil { // A deletion empties limbo first, so the series is live.
			c.newest = min(c.newest, ch.shard.At(c.slot).Newest)
			ch.forgetTurns(c, zones)
			if c.kin.list != nil {
				ch.doubtEvents(c, around.MaxT)
			}
			for i := range c.streams {
				c.streams[i].mayHaveEnded = true
			}
		}
	}
	ch.forgetKin(sources, d.MinT, zones)
}

// forgetTurns makes the turns of a live family Unknown in some ranges. It tells no reader.
func (ch *Chooser) forgetTurns(c *Choice, zones []segment.Range) {
	for member := range c.family {
		turns := member.turns.ForgetEnds()
		for _, z := range zones {
			turns = turns.Replace(z.MinT, z.MaxT, turn.Always(turn.Unknown))
			member.newest = max(member.newest, min(z.MaxT, ch.shard.At(member.slot).Newest))
		}
		member.changes++
		member.gap = 0
		member.settled = false
		member.withdrawn = true
		ch.setTurns(member, turns)
	}
}

func (c *Choice) append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(c.slot))
	dst = binary.AppendVarint(dst, c.newest)
	dst = binary.AppendUvarint(dst, uint64(c.gap))
	dst = wire.AppendBool(dst, c.withdrawn)
	dst = wire.AppendBool(dst, c.settled && c.pace == nil)
	dst = binary.AppendVarint(dst, c.hiddenFrom)
	dst = binary.AppendVarint(dst, c.othersUntil)
	return c.turns.Append(dst)
}

func readChoice(r *wire.Reader) *Choice {
	return &Choice{
		slot: uint32(r.Uvarint()), newest: r.Varint(), gap: int32(r.Uvarint()), withdrawn: r.Bool(),
		settled: r.Bool(), hiddenFrom: r.Varint(), othersUntil: r.Varint(), turns: turn.Read(r),
	}
}
