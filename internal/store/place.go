package store

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/wire"
)

// Every live series has a place: a lane of a strip. The series of a strip have one metric name and one Key.Source. Beyond
// that, places only decide how quick reads and writes are, so copies of a shard need not agree on them.

// podLabel tells apart the things that one exporter reports on, such as kube-state-metrics.
const podLabel = "pod"

// findPlace returns the place for a series that is to become live, and begins a strip if need be. seriesSlot is noSlot except for a
// stream. first is the time of its first sample, or 0.
//
// A series joins the newest strip of its source if that is of the same pod or began in the same scrape, since those are
// the series that tend to end together. A replica's stream takes its series' lane, in a strip of that replica's.
func (st *state) findPlace(s *life, d *definition, seriesSlot uint32, first int64) (p head.Place) {
	origin := st.originOf(s, d, seriesSlot, first)
	number, sibling, sameScrape, joins := st.arena.Open(origin)
	joins = joins && st.mayShare(s, sibling)
	if s.is(aStream) {
		p = head.Place{Strip: number, Lane: st.live.at(seriesSlot).buffer.Place().Lane}
		joins = joins && st.arena.Unused(p)
	} else if joins {
		p, joins = st.arena.Next(number)
		joins = joins && (sameScrape || st.live.Value(sibling, podLabel) == d.pod)
		if !joins {
			p.Lane = 0
		}
	}
	if !joins {
		p.Strip = st.arena.NewStrip(origin)
	}
	return p
}

func (st *state) originOf(s *life, d *definition, seriesSlot uint32, first int64) head.Origin {
	if s.is(aStream) {
		strip := st.live.at(seriesSlot).buffer.Place().Strip
		seed := uint64(st.arena.ID(strip).Serial)
		return head.Origin{Source: uint32(xxh3.HashStringSeed(d.replica, seed))}
	}
	hash := xxh3.HashStringSeed(d.job, s.key.Source())
	return head.Origin{Source: uint32(xxh3.HashStringSeed(cmp.Or(d.instance, d.pod), hash)), Time: first}
}

// mayShare reports whether a series may be in the strip of a live one.
func (st *state) mayShare(s *life, slot uint32) bool {
	c := st.live.cohortAt(slot)
	return c.source() == s.key.Source() && c.metric == s.metric && st.live.at(slot).is(aStream) == s.is(aStream)
}

// labelsBeside adds some labels to the pool as a variant of those of a series in a strip. It returns false if none has their names.
func (st *state) labelsBeside(strip uint32, encoded []byte) (labelpool.Ref, bool) {
	tried := uint32(math.MaxUint32)
	for lanes := st.arena.Live(st.arena.ID(strip)); lanes != 0; lanes &= lanes - 1 {
		base := st.live.cohortAt(st.arena.Slot(strip, lanes.First())).base
		if base == tried {
			continue
		}
		tried = base
		if labels, ok := st.live.pool.AddLike(encoded, base); ok {
			return labels, true
		}
	}
	return labelpool.Ref{}, false
}

func (st *state) settle(slot uint32, p head.Place) {
	s := st.live.at(slot)
	st.arena.Join(p, slot)
	st.arena.Settle(&s.buffer, p)
	st.reviewOdd(s)
}

// reviewOdd follows a change of a series' hasExtra or replicated.
func (st *state) reviewOdd(s *series) {
	if p := s.buffer.Place(); p != (head.Place{}) {
		st.arena.SetOdd(p, s.hasExtra() || s.is(replicated))
	}
}

func (st *state) setHasExtra(s *series, has bool) {
	s.mark(withExtra, has)
	st.reviewOdd(s)
}

// firstTimes returns the time of a float of each series that an entry defines, or 0.
func firstTimes(b *batch.Batch) []int64 {
	times := make([]int64, len(b.EncodedDefines()))
	for _, f := range slices.Backward(b.Floats) {
		if f.Ref.Provisional() {
			times[f.Ref.Slot()] = f.T
		}
	}
	return times
}

func placeNumber(p head.Place) int64 { return int64(p.Strip)*lane.Count + int64(p.Lane) }

// readPlaces returns the saved places by slot. The live series must have been read.
func (st *state) readPlaces(r *wire.Reader) []head.Place {
	saved := make([]head.Place, int(st.live.slots()))
	var number uint64
	for slot := range st.live.all {
		number += uint64(r.Varint())
		saved[slot] = head.Place{Strip: uint32(number / lane.Count), Lane: uint8(number % lane.Count)}
	}
	return saved
}

// placeAll gives places to the series of a state that has been read, and adds them to their metrics. Those that shared a strip in
// saved, which may be nil, do so again in the same lanes.
func (st *state) placeAll(saved []head.Place) error {
	slots, err := st.inOrderOfBirth()
	if err != nil {
		return err
	}
	var encoded []byte
	define := func(s *life) definition {
		encoded = st.live.pool.Append(encoded[:0], s.labels)
		return definitionOf(encoded)
	}
	type founder struct{ savedStrip, slot, strip uint32 } // of a strip's first series
	const spareStrips = 1 << 16
	var strips uint32
	for _, p := range saved {
		strips = max(strips, min(p.Strip, uint32(2*len(saved)+spareStrips)))
	}
	founders := make([]founder, strips+1) // by saved strip. Those of a shard that has shrunk much may collide, and so be split
	for _, slot := range slots {
		s, seriesSlot := st.live.lifeAt(slot), uint32(noSlot)
		if s.is(aStream) {
			seriesSlot = st.replicas.Of(slot).Slot()
			if s.metric != st.live.cohortAt(seriesSlot).metric {
				return fmt.Errorf("%w: the stream in slot %d is not of its series' metric", wire.ErrMalformed, slot)
			}
		} else {
			st.live.metrics[s.metric].Add(slot)
		}
		if len(saved) != int(st.live.slots()) {
			d := define(&s)
			st.placeAfresh(slot, &s, &d, seriesSlot)
			continue
		}
		p := saved[slot]
		first := &founders[p.Strip%(strips+1)]
		isFounded := first.strip != 0 && first.savedStrip == p.Strip
		p.Strip = first.strip
		if !isFounded || !st.arena.Unused(p) || !st.mayShare(&s, first.slot) {
			d := define(&s)
			p.Strip = st.arena.NewStrip(st.originOf(&s, &d, seriesSlot, s.oldest))
			*first = founder{saved[slot].Strip, slot, p.Strip}
		}
		st.settle(slot, p)
	}
	return nil
}

// placeAfresh is for a series of a release that had no strips, and so no variants either.
func (st *state) placeAfresh(slot uint32, s *life, d *definition, seriesSlot uint32) {
	p := st.findPlace(s, d, seriesSlot, s.oldest)
	labels, shared := st.labelsBeside(p.Strip, d.encoded)
	st.settle(slot, p)
	if shared {
		st.relabel(slot, labels)
	}
}

// inOrderOfBirth returns the slots of the series in that order, and then those of the streams.
func (st *state) inOrderOfBirth() ([]uint32, error) {
	type born struct {
		birth uint64
		slot  uint32
	}
	series := make([]born, 0, int(st.live.series.Len())-st.live.streams)
	slots := make([]uint32, cap(series), int(st.live.series.Len()))
	for slot, s := range st.live.all {
		switch {
		case !s.is(aStream):
			series = append(series, born{st.live.birthAt(slot), slot})
		case st.replicas.Find(slot) != nil:
			slots = append(slots, slot)
		default:
			return nil, fmt.Errorf("%w: the stream in slot %d has no series", wire.ErrMalformed, slot)
		}
	}
	for i, s := range sortByNumber(series, func(s *born) uint64 { return s.birth }) {
		slots[i] = s.slot
	}
	return slots, nil
}
