package moves

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/store/segment"
)

// tapKeptFor is how long a tap outlives the last copy that used it. One slice of a large metric can take minutes.
const tapKeptFor = 10 * time.Minute

// mostPeriods bounds a tap while a copy fails again and again, since each try begins a period.
const mostPeriods = 32

// A tap notes what is written to a metric while a primary copies it. So the last copy, for which writes wait, costs only as much
// as has been written since the one before. The lists of changes would not do: they omit the samples that a pair's choice hides,
// and OTLP points that store nothing. No checkpoint has a tap, and a copy without one sends a superset.
type tap struct {
	metric  string
	hash    uint32
	usedAt  time.Time
	deleted uint64    // the index of the last deletion that allowed the metric's name, or 0
	periods []*period // the last is open
}

// A period is what the entries after an index have written, up to the next period. It never changes once that has begun.
type period struct {
	after uint64
	// series has the range within which each has been offered samples, in any of its streams. It has no labels, which
	// would take 2 GB for the four million series of a large source.
	series    map[segment.Key]segment.Range
	exemplars []exemplar.Series
}

type touchedSeries struct {
	segment.Range
	key segment.Key
}

// inKeyOrder lists the series of some periods with siblings together, and a series' older samples first. The source then reads
// each tile while it is in the cache, and a target fills one strip at a time.
func inKeyOrder(periods []*period) (all []touchedSeries) {
	for _, p := range periods {
		all = slices.Grow(all, len(p.series))
		for key, in := range p.series {
			all = append(all, touchedSeries{in, key})
		}
	}
	slices.SortFunc(all, func(a, b touchedSeries) int { return cmp.Or(a.key.Compare(b.key), cmp.Compare(a.MinT, b.MinT)) })
	return all
}

// cutTap ends the open period of a metric's tap, which it starts if there is none. It returns the periods since an index, and
// forgets the earlier ones. ok is false if the tap began later.
func (mv *Mover) cutTap(metric string, since uint64) (t *tap, written []*period, ok bool) {
	t = mv.taps[metric]
	if t == nil {
		if mv.taps == nil {
			mv.taps = map[string]*tap{}
		}
		t = &tap{metric: metric, hash: segment.MetricHash(metric)}
		mv.taps[metric] = t
	}
	t.usedAt = time.Now()
	if n := len(t.periods); n == 0 || t.periods[n-1].after < mv.shard.Last().Index {
		t.periods = append(t.periods, &period{after: mv.shard.Last().Index, series: map[segment.Key]segment.Range{}})
	}
	for len(t.periods) > 1 && t.periods[1].after <= since {
		t.periods = slices.Delete(t.periods, 0, 1)
	}
	t.periods = slices.Delete(t.periods, 0, max(len(t.periods)-mostPeriods, 0))
	return t, slices.Clone(t.periods[:len(t.periods)-1]), t.periods[0].after <= since
}

func (t *tap) open() *period { return t.periods[len(t.periods)-1] }

// tapEntry follows the writes of an entry.
func (mv *Mover) tapEntry(b *batch.Batch, res *batch.Result) {
	for metric, t := range mv.taps {
		if time.Since(t.usedAt) > tapKeptFor {
			delete(mv.taps, metric)
			continue
		}
		for _, f := range b.Floats {
			t.note(mv.shard, res.Resolve(f.Ref), f.T)
		}
		for _, h := range b.Histograms {
			t.note(mv.shard, res.Resolve(h.Ref), h.T)
		}
		for _, s := range b.Exemplars {
			if s.Labels.Get(segment.NameLabel) == metric {
				t.open().exemplars = append(t.open().exemplars, s)
			}
		}
	}
}

// NoteSample notes a sample that no entry has spelled out.
func (mv *Mover) NoteSample(ref batch.Ref, at int64) {
	for _, t := range mv.taps {
		t.note(mv.shard, ref, at)
	}
}

func (t *tap) note(shard Shard, ref batch.Ref, at int64) {
	slot, key, live := shard.SeriesKey(ref)
	if !live || key.Metric() != t.hash {
		return
	}
	series := t.open().series
	if in, isKnown := series[key]; isKnown {
		series[key] = in.Hull(segment.Instant(at))
	} else if shard.Value(slot, segment.NameLabel) == t.metric {
		series[key] = segment.Instant(at)
	}
}

// NoteDeletion follows a deletion.
func (mv *Mover) NoteDeletion(d *batch.Deletion) {
	for metric, t := range mv.taps {
		if slices.ContainsFunc(d.Selectors, func(ms []*labels.Matcher) bool { return cluster.AllowsMetric(ms, metric) }) {
			t.deleted = mv.shard.Last().Index
		}
	}
}
