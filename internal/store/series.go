package store

import (
	"encoding/binary"
	"math"

	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/store/segment"
)

// A live series is three records, none with a pointer:
//
//	series    32 bytes, all that a write touches besides its strip
//	identity  20 bytes, in which it differs from its siblings
//	cohort    32 bytes that it shares with its siblings
//
// journal/series-memory.md has the layouts that lost.

// series is the part of a live series that writes need.
type series struct {
	beat
	buffer head.Buffer
	gen    uint32 // never 0
}

// beat is the part of a series that its siblings mostly have too, before a scrape and after it.
type beat struct {
	newest int64 // over all its lives, or noSamples
	gap    int32 // see Pulse
	// nearMetric is the cohort's metric, unless that is farMetric or more. It spares a write the visit.
	nearMetric uint16
	traits     traits
	marks      marks
}

const farMetric = math.MaxUint16

type traits uint8

const (
	isWatched   traits = 1 << iota // its next append is a Surprise
	unusual                        // its next append may change its standing: see counts.go
	replicated                     // it has a choice among streams: see package pairs
	aStream                        // it is one of those
	steady                         // see progress.go
	erratic                        // it has been steady, and then come too early
	livedBefore                    // this life began with a Return
)

// is reports whether s has any of the traits.
func (s *series) is(t traits) bool { return s.traits&t != 0 }

type marks uint8

const (
	idleBits     marks = 0b11      // count the sweeps since the last write
	cameBack     marks = 2 << iota // see returned
	withExtra                      // see hasExtra
	lacksOldest                    // its oldest time is math.MaxInt64, whatever its cohort's
	ofHistograms                   // it has had a native histogram in order since the shard was opened
	onlyMarkers                    // it has had stale markers and no other sample. A checkpoint forgets that.
)

func (s *series) mark(m marks, on bool) {
	s.marks &^= m
	if on {
		s.marks |= m
	}
}

// idle returns the sweeps since the last write, up to retireAfter.
func (s *series) idle() uint8 { return uint8(s.marks & idleBits) }

func (s *series) setIdle(sweeps uint8) { s.marks = s.marks&^idleBits | marks(min(sweeps, retireAfter)) }

// returned reports whether a series is back from retirement, and no entry has stored a sample since.
func (s *series) returned() bool { return s.marks&cameBack != 0 }

// hasExtra reports whether a series may have samples in Shard.extras or Shard.frozen, or tentative ones.
func (s *series) hasExtra() bool { return s.marks&withExtra != 0 }

// identity is what tells a series from the rest of its cohort.
type identity struct {
	digest  digest
	birth   int16  // minus that of the cohort
	variant uint32 // as in labelpool.Ref
	cohort  uint32 // indexes liveSet.cohorts
}

// digest is the part of a key that follows Key.Source: 80 bits of the hash of a series' labels.
type digest [10]byte

func digestOf(k segment.Key) (d digest) {
	binary.LittleEndian.PutUint64(d[:], k.Lo)
	binary.LittleEndian.PutUint16(d[8:], uint16(k.Hi))
	return d
}

func (d *digest) low() uint64  { return binary.LittleEndian.Uint64(d[:]) }
func (d *digest) high() uint16 { return binary.LittleEndian.Uint16(d[8:]) }

// matches reports whether d is of a key.
func (d *digest) matches(k segment.Key) bool { return d.low() == k.Lo && d.high() == uint16(k.Hi) }

// cohort is what some series have in common. They are mostly those of a strip, which began in one scrape.
type cohort struct {
	// head is Key.Source, and in its low 16 bits the number of members. A cohort with none is free.
	head   uint64
	oldest int64  // over all their lives
	birth  uint64 // the first member's number among the shard's births
	base   uint32 // as in labelpool.Ref; of a free cohort, the next as in liveSet.freeCohort
	metric uint32 // indexes liveSet.metrics. A stream has that of its series
}

func (c *cohort) source() uint64  { return c.head >> 16 }
func (c *cohort) members() uint16 { return uint16(c.head) }

// admits reports whether a series can be a member.
func (c *cohort) admits(s *life) bool {
	later := int64(s.birth - c.birth)
	if later != int64(int16(later)) || c.members() == math.MaxUint16 {
		return false
	}
	if c.source() != s.key.Source() || c.base != s.labels.Base || c.metric != s.metric {
		return false
	}
	return c.oldest == s.oldest || s.oldest == math.MaxInt64
}

// life is a series with its three records put together.
type life struct {
	series
	key    segment.Key
	oldest int64 // over all its lives, or math.MaxInt64
	birth  uint64
	labels labelpool.Ref
	metric uint32 // only while it is live
}

// held is a series that is live or in limbo, as a reader needs it. Its series is nil if there is none.
type held struct {
	*series
	key    segment.Key
	oldest int64
}

// overlaps reports whether a series may have a sample in [mint, maxt].
func (s held) overlaps(mint, maxt int64) bool {
	return s.newest >= mint && s.newest != noSamples && s.oldest <= maxt
}

// These take a slot that is not free.

func (l *liveSet) at(slot uint32) *series           { return l.series.At(*l.places.At(slot) - 1) }
func (l *liveSet) identityAt(slot uint32) *identity { return l.identities.At(*l.places.At(slot) - 1) }
func (l *liveSet) tallyAt(slot uint32) *tally       { return l.tallies.At(*l.places.At(slot) - 1) }
func (l *liveSet) cohortAt(slot uint32) *cohort     { return l.cohorts.At(l.identityAt(slot).cohort) }

func (l *liveSet) keyAt(slot uint32) segment.Key { return l.keyOf(l.identityAt(slot)) }

func (l *liveSet) keyOf(id *identity) segment.Key {
	return segment.Key{Hi: l.cohorts.At(id.cohort).source()<<16 | uint64(id.digest.high()), Lo: id.digest.low()}
}

// birthAt returns a series' number among the shard's births.
func (l *liveSet) birthAt(slot uint32) uint64 {
	id := l.identityAt(slot)
	return l.cohorts.At(id.cohort).birth + uint64(id.birth)
}

func (l *liveSet) labelsAt(slot uint32) labelpool.Ref {
	id := l.identityAt(slot)
	return labelpool.Ref{Base: l.cohorts.At(id.cohort).base, Variant: id.variant}
}

// oldestAt returns the oldest time of all a series' lives, or math.MaxInt64.
func (l *liveSet) oldestAt(slot uint32) int64 { return l.heldAt(slot).oldest }

func (l *liveSet) heldAt(slot uint32) held {
	i := *l.places.At(slot) - 1
	s, id := l.series.At(i), l.identities.At(i)
	return held{s, l.keyOf(id), l.cohorts.At(id.cohort).oldestOf(s)}
}

// oldestOf returns the oldest time of a member.
func (c *cohort) oldestOf(s *series) int64 {
	if s.marks&lacksOldest != 0 {
		return math.MaxInt64
	}
	return c.oldest
}

func (l *liveSet) lifeAt(slot uint32) life {
	s := l.heldAt(slot)
	return life{*s.series, s.key, s.oldest, l.birthAt(slot), l.labelsAt(slot), l.cohortAt(slot).metric}
}

// metricAt returns the index in metrics of the series s in a slot.
func (l *liveSet) metricAt(s *series, slot uint32) uint32 {
	if s.nearMetric != farMetric {
		return uint32(s.nearMetric)
	}
	return l.cohortAt(slot).metric
}

// noCohort stands for one that is still to be founded.
const noCohort = math.MaxUint32

// enlist adds a series to a cohort that admits it, or to a new one. A new one of a series with no sample expects its first at a time.
func (l *liveSet) enlist(s *life, i uint32, first int64) identity {
	if i == noCohort {
		c := cohort{head: s.key.Source() << 16, oldest: s.oldest, birth: s.birth, base: s.labels.Base, metric: s.metric}
		if s.oldest == math.MaxInt64 {
			c.oldest = first
		}
		i = l.found(c)
	}
	c := l.cohorts.At(i)
	c.head++
	return identity{digestOf(s.key), int16(s.birth - c.birth), s.labels.Variant, i}
}

func (l *liveSet) found(c cohort) uint32 {
	if l.freeCohort == 0 {
		l.cohorts.Append(c)
		return l.cohorts.Len() - 1
	}
	i := l.freeCohort - 1
	l.freeCohorts--
	l.freeCohort = l.cohorts.At(i).base
	*l.cohorts.At(i) = c
	return i
}

// discharge takes a member out of a cohort.
func (l *liveSet) discharge(i uint32) {
	c := l.cohorts.At(i)
	c.head--
	if c.members() == 0 {
		c.base = l.freeCohort
		l.freeCohort = i + 1
		l.freeCohorts++
	}
}

// cohortIn returns the cohort of a series in a strip that admits s, or noCohort. It leaves out the lane of s itself.
func (st *state) cohortIn(p head.Place, s *life) uint32 {
	lanes := st.arena.Live(st.arena.ID(p.Strip))
	for lanes != 0 {
		last := lanes.End() - 1 // The newest is the likeliest.
		lanes &^= 1 << last
		if last == int(p.Lane) {
			continue
		}
		i := st.live.identityAt(st.arena.Slot(p.Strip, last)).cohort
		if st.live.cohorts.At(i).admits(s) {
			return i
		}
	}
	return noCohort
}

// setOldest changes the oldest time of a live series that has a place.
func (st *state) setOldest(slot uint32, t int64) {
	l := &st.live
	l.earliest = min(l.earliest, t)
	l.at(slot).mark(lacksOldest, t == math.MaxInt64)
	if t == math.MaxInt64 || t == l.cohortAt(slot).oldest {
		return
	}
	s := l.lifeAt(slot)
	s.oldest = t
	st.reenlist(slot, &s)
}

// lowerOldest follows a sample at a time that may be a live series' oldest.
func (st *state) lowerOldest(slot uint32, t int64) {
	if t < st.live.oldestAt(slot) {
		st.setOldest(slot, t)
	}
}

// relabel gives a live series that has a place another Ref. No index may have seen the series.
func (st *state) relabel(slot uint32, labels labelpool.Ref) {
	s := st.live.lifeAt(slot)
	s.labels = labels
	st.reenlist(slot, &s)
}

// reenlist moves a series to a cohort that suits what it has become.
func (st *state) reenlist(slot uint32, s *life) {
	id := st.live.identityAt(slot)
	to := st.cohortIn(s.buffer.Place(), s)
	st.live.discharge(id.cohort)
	*id = st.live.enlist(s, to, 0)
}
