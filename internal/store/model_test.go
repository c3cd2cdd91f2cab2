package store_test

import (
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
)

// model is the slow twin of a shard: maps, and no files.
type model struct {
	floor         int64
	births        uint32
	epoch, sweeps uint32
	series        map[string]*modelSeries
	slots         []*modelSeries
	writes        []modelWrite
}

type modelSeries struct {
	lset    labels.Labels
	ref     batch.Ref // 0 unless live
	birth   uint32
	idle    int
	newest  int64
	samples map[int64]sample
}

type sample struct {
	v float64
	h *histogram.FloatHistogram
}

func (a sample) equal(b sample) bool {
	if a.h == nil || b.h == nil {
		return a.h == b.h && math.Float64bits(a.v) == math.Float64bits(b.v)
	}
	return a.h.Copy().Compact(0).Equals(b.h.Copy().Compact(0))
}

type modelWrite struct {
	index  uint64
	series *modelSeries
	t      int64
	late   bool
}

func newModel() *model { return &model{floor: math.MinInt64, series: map[string]*modelSeries{}} }

func (m *model) apply(index uint64, b *batch.Batch) (res batch.Result) {
	if b.Sweep {
		m.floor, m.sweeps = max(m.floor, b.Floor), m.sweeps+1
		for slot, s := range m.slots {
			if s != nil {
				s.idle++
				if s.idle == 3 {
					s.ref, m.slots[slot] = 0, nil
				}
			}
		}
	}
	for _, lset := range b.Defines {
		res.Refs = append(res.Refs, m.define(lset))
	}
	add := func(reject batch.Reject, ref batch.Ref, t int64, x sample) {
		if ref.Provisional() {
			ref = res.Refs[ref.Slot()]
		}
		reject.Cause = m.put(index, ref, t, x)
		if reject.Cause != 0 {
			res.Rejects = append(res.Rejects, reject)
		}
	}
	for i, f := range b.Floats {
		add(batch.Reject{Index: i}, f.Ref, f.T, sample{v: f.V})
	}
	for i, h := range b.Histograms {
		x := sample{h: h.FH}
		if h.H != nil {
			x.h = h.H.ToFloat(nil)
		}
		if value.IsStaleNaN(x.h.Sum) {
			x = sample{v: x.h.Sum}
		}
		add(batch.Reject{Index: i, Histogram: true}, h.Ref, h.T, x)
	}
	return res
}

func (m *model) define(lset labels.Labels) batch.Ref {
	s := m.series[lset.String()]
	if s == nil {
		s = &modelSeries{lset: lset, newest: math.MinInt64, samples: map[int64]sample{}}
		m.series[lset.String()] = s
	}
	s.idle = 0
	if s.ref == 0 {
		m.slots = append(m.slots, nil)
		slot := slices.Index(m.slots, nil)
		m.births++
		m.slots[slot], s.ref, s.birth = s, batch.MakeRef(uint32(slot), m.epoch<<14+m.sweeps+1), m.births
	}
	return s.ref
}

func (m *model) put(index uint64, ref batch.Ref, t int64, x sample) batch.Cause {
	if int(ref.Slot()) >= len(m.slots) || m.slots[ref.Slot()] == nil || m.slots[ref.Slot()].ref != ref {
		return batch.UnknownRef
	}
	s := m.slots[ref.Slot()]
	s.idle = 0
	if t < m.floor {
		return batch.TooOld
	}
	if old, ok := s.samples[t]; ok {
		if !old.equal(x) {
			return batch.Conflict
		}
		return 0
	}
	m.writes = append(m.writes, modelWrite{index, s, t, t < s.newest})
	s.samples[t], s.newest = x, max(s.newest, t)
	return 0
}

func (m *model) times(s *modelSeries, mint, maxt int64) []int64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.samples)), func(t int64) bool { return t < max(mint, m.floor) || t > maxt })
}
