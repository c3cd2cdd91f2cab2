package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/wire"
)

// Every live series has a place: a lane of a strip. The series of a strip have one metric name and one Key.Source. Beyond
// that, places only decide how quick reads and writes are, so copies of a shard need not agree on them.

// podLabel tells apart the things that one exporter reports on, such as kube-state-metrics.
const podLabel = "pod"

// place gives a series that has just become live its place. first is the time of its first sample, or 0.
//
// A series joins the newest strip of its source if that is of the same pod or began in the same scrape, since those are
// the series that tend to end together. A replica's stream takes its series' lane, in a strip of that replica's.
func (st *state) place(slot uint32, lset labels.Labels, first int64) {
	origin := st.originOf(slot, lset, first)
	number, sibling, sameScrape, joins := st.arena.Open(origin)
	joins = joins && st.mayShare(slot, sibling)
	var p head.Place
	if st.live.at(slot).is(aStream) {
		p = head.Place{Strip: number, Lane: st.seriesOf(slot).buffer.Place().Lane}
		joins = joins && st.arena.Unused(p)
	} else if joins {
		p, joins = st.arena.Next(number)
		joins = joins && (sameScrape || st.live.Value(sibling, podLabel) == lset.Get(podLabel))
		if !joins {
			p.Lane = 0
		}
	}
	if !joins {
		p.Strip = st.arena.NewStrip(origin)
	}
	st.settle(slot, p)
}

// seriesOf returns the series that a stream is of.
func (st *state) seriesOf(stream uint32) *series { return st.live.at(st.replicas.Of(stream).Slot()) }

func (st *state) originOf(slot uint32, lset labels.Labels, first int64) head.Origin {
	s := st.live.at(slot)
	if s.is(aStream) {
		strip := st.seriesOf(slot).buffer.Place().Strip
		seed := uint64(st.arena.ID(strip).Serial)
		return head.Origin{Source: uint32(xxh3.HashStringSeed(lset.Get(batch.StreamLabel), seed))}
	}
	target := lset.Get(model.InstanceLabel)
	if target == "" {
		target = lset.Get(podLabel)
	}
	hash := xxh3.HashStringSeed(lset.Get(model.JobLabel), s.key.Source())
	return head.Origin{Source: uint32(xxh3.HashStringSeed(target, hash)), Time: first}
}

// mayShare reports whether two live series may be in one strip.
func (st *state) mayShare(a, b uint32) bool {
	x, y := st.live.at(a), st.live.at(b)
	if x.key.Source() != y.key.Source() || x.is(aStream) != y.is(aStream) {
		return false
	}
	if x.is(aStream) {
		return st.seriesOf(a).metric == st.seriesOf(b).metric
	}
	return x.metric == y.metric
}

func (st *state) settle(slot uint32, p head.Place) {
	s := st.live.at(slot)
	st.shareLabels(slot, p.Strip)
	st.arena.Join(p, slot)
	st.arena.Settle(&s.buffer, p)
	st.reviewOdd(s)
}

// reviewOdd follows a change of a series' hasExtra or replicated.
func (st *state) reviewOdd(s *series) {
	if p := s.buffer.Place(); p != (head.Place{}) {
		st.arena.SetOdd(p, s.hasExtra || s.is(replicated))
	}
}

func (st *state) setHasExtra(s *series, has bool) {
	s.hasExtra = has
	st.reviewOdd(s)
}

// firstTimes returns the time of a float of each series that an entry defines, or 0.
func firstTimes(b *batch.Batch) []int64 {
	times := make([]int64, len(b.Defines))
	for _, f := range slices.Backward(b.Floats) {
		if f.Ref.Provisional() {
			times[f.Ref.Slot()] = f.T
		}
	}
	return times
}

// appendPlaces encodes the places as docs/internals/formats/checkpoint.md says.
func (st *snapshot) appendPlaces(dst []byte) []byte {
	var previous head.Place
	for i := range st.series {
		p := st.series[i].place
		dst = binary.AppendVarint(dst, placeNumber(p)-placeNumber(previous))
		previous = p
	}
	return dst
}

func placeNumber(p head.Place) int64 { return int64(p.Strip)*lane.Count + int64(p.Lane) }

// readPlaces returns the saved places by slot. The live series must have been read.
func (st *state) readPlaces(r *wire.Reader) []head.Place {
	saved := make([]head.Place, len(st.live.places))
	var number uint64
	for slot := range st.live.all {
		number += uint64(r.Varint())
		saved[slot] = head.Place{Strip: uint32(number / lane.Count), Lane: uint8(number % lane.Count)}
	}
	return saved
}

// placeAll gives places to the series of a state that has been read. Those that shared a strip in saved, which may be nil,
// do so again in the same lanes.
func (st *state) placeAll(saved []head.Place) error {
	var series, streams []uint32
	for slot, s := range st.live.all {
		switch {
		case !s.is(aStream):
			series = append(series, slot)
		case st.replicas.Find(slot) != nil:
			streams = append(streams, slot)
		default:
			return fmt.Errorf("%w: the stream in slot %d has no series", wire.ErrMalformed, slot)
		}
	}
	slices.SortFunc(series, func(a, b uint32) int {
		return cmp.Compare(st.live.identityAt(a).birth, st.live.identityAt(b).birth)
	})
	founders := map[uint32]uint32{} // by saved strip: the slot of its first series
	for _, slot := range append(series, streams...) {
		oldest := st.live.at(slot).oldest
		if len(saved) != len(st.live.places) {
			st.place(slot, st.live.labels(slot), oldest)
			continue
		}
		p := saved[slot]
		founder, ok := founders[p.Strip]
		if ok {
			p.Strip = st.live.at(founder).buffer.Place().Strip
		}
		if !ok || !st.arena.Unused(p) || !st.mayShare(slot, founder) {
			founders[saved[slot].Strip] = slot
			p.Strip = st.arena.NewStrip(st.originOf(slot, st.live.labels(slot), oldest))
		}
		st.settle(slot, p)
	}
	return nil
}
