package store

import (
	"cmp"
	"maps"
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
	after     uint64
	series    map[segment.Key]*touchedSeries
	exemplars []exemplar.Series
}

// touchedSeries has been offered samples within a range, in any of its streams.
type touchedSeries struct {
	segment.Range
	key  segment.Key
	lset labels.Labels
}

// inKeyOrder lists the series of some periods with siblings together, and a series' older samples first. The source then reads
// each tile while it is in the cache, and a target fills one strip at a time.
func inKeyOrder(periods []*period) (all []*touchedSeries) {
	for _, p := range periods {
		all = slices.AppendSeq(all, maps.Values(p.series))
	}
	slices.SortFunc(all, func(a, b *touchedSeries) int { return cmp.Or(a.key.Compare(b.key), cmp.Compare(a.MinT, b.MinT)) })
	return all
}

// cutTap ends the open period of a metric's tap, which it starts if there is none. It returns the periods since an index, and
// forgets the earlier ones. ok is false if the tap began later. The caller holds mu for writing.
func (sh *Shard) cutTap(metric string, since uint64) (t *tap, written []*period, ok bool) {
	t = sh.taps[metric]
	if t == nil {
		if sh.taps == nil {
			sh.taps = map[string]*tap{}
		}
		t = &tap{metric: metric, hash: segment.MetricHash(metric)}
		sh.taps[metric] = t
	}
	t.usedAt = time.Now()
	if n := len(t.periods); n == 0 || t.periods[n-1].after < sh.history.Last.Index {
		t.periods = append(t.periods, &period{after: sh.history.Last.Index, series: map[segment.Key]*touchedSeries{}})
	}
	for len(t.periods) > 1 && t.periods[1].after <= since {
		t.periods = slices.Delete(t.periods, 0, 1)
	}
	return t, slices.Clone(t.periods[:len(t.periods)-1]), t.periods[0].after <= since
}

func (t *tap) open() *period { return t.periods[len(t.periods)-1] }

// tapEntry follows the writes of an entry. The caller holds mu.
func (sh *Shard) tapEntry(b *batch.Batch, res *batch.Result) {
	for metric, t := range sh.taps {
		if time.Since(t.usedAt) > tapKeptFor {
			delete(sh.taps, metric)
			continue
		}
		for _, f := range b.Floats {
			t.note(sh, res.Resolve(f.Ref), f.T)
		}
		for _, h := range b.Histograms {
			t.note(sh, res.Resolve(h.Ref), h.T)
		}
		for _, s := range b.Exemplars {
			if s.Labels.Get(segment.NameLabel) == metric {
				t.open().exemplars = append(t.open().exemplars, s)
			}
		}
	}
}

// tapSample notes a sample that no entry has spelled out. The caller holds mu.
func (sh *Shard) tapSample(ref batch.Ref, at int64) {
	for _, t := range sh.taps {
		t.note(sh, ref, at)
	}
}

func (t *tap) note(sh *Shard, ref batch.Ref, at int64) {
	s := sh.live.byRef(ref)
	if s == nil || s.key.Metric() != t.hash {
		return
	}
	slot := ref.Slot()
	if s.is(aStream) {
		slot = sh.replicas.Of(slot).Slot()
	}
	key, instant := sh.live.at(slot).key, segment.Range{MinT: at, MaxT: at}
	if touched := t.open().series[key]; touched != nil {
		touched.Range = touched.Range.Hull(instant)
	} else if sh.live.Value(slot, segment.NameLabel) == t.metric {
		t.open().series[key] = &touchedSeries{instant, key, sh.live.labels(slot)}
	}
}

// tapDeletion follows a deletion. The caller holds mu.
func (sh *Shard) tapDeletion(d *batch.Deletion) {
	for metric, t := range sh.taps {
		if slices.ContainsFunc(d.Selectors, func(ms []*labels.Matcher) bool { return cluster.AllowsMetric(ms, metric) }) {
			t.deleted = sh.history.Last.Index
		}
	}
}
