package segment

import (
	"context"
	"encoding/binary"
	"io"
	"math"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
)

// Removal is the samples that some series have in a range.
type Removal struct {
	Keys []Key // ascending
	Range
	Metrics MetricSet // of those series
	Taken   Taken     // likewise
}

// A MetricSet holds the hashes of some metrics' names, eight bytes each and in order. It is stored after a deletion, when the
// names themselves must be gone from the disk.
type MetricSet string

const metricHashBytes = 8

func metricHash(name string) string {
	return string(binary.BigEndian.AppendUint64(nil, xxhash.Sum64String(name)))
}

// MetricSetOf takes names that do not repeat.
func MetricSetOf(names ...string) MetricSet {
	hashes := make([]string, len(names))
	for i, name := range names {
		hashes[i] = metricHash(name)
	}
	slices.Sort(hashes)
	return MetricSet(strings.Join(hashes, ""))
}

// MayHave is true for any name if the set is empty, which stands for one that is not known.
func (s MetricSet) MayHave(name string) bool {
	hash := MetricSet(metricHash(name))
	for i := 0; i+metricHashBytes <= len(s); i += metricHashBytes {
		if s[i:i+metricHashBytes] == hash {
			return true
		}
	}
	return s == ""
}

// Has reports whether a series is one of them.
func (r *Removal) Has(k Key) bool {
	_, found := slices.BinarySearchFunc(r.Keys, k, Key.Compare)
	return found
}

// Variants returns those of Keys that are a Variant of k, which includes k itself.
func (r *Removal) Variants(k Key) []Key {
	first, _ := slices.BinarySearchFunc(r.Keys, k.firstVariant(), Key.Compare)
	end := first
	for end < len(r.Keys) && r.Keys[end].firstVariant() == k.firstVariant() {
		end++
	}
	return r.Keys[first:end]
}

func (r *Removal) holds(t int64) bool { return r.MinT <= t && t <= r.MaxT }

// Touches reports whether s may have any of the samples, or list one of the series with a life that they are part of.
func (s *Segment) Touches(r *Removal) (touched bool, err error) {
	for i := 0; i < len(r.Keys) && s.Overlaps(r.MinT, r.MaxT); i++ {
		span := NoTimes()
		if err := s.Span(r.Keys[i], &span); err != nil || span.Overlaps(r.MinT, r.MaxT) {
			return err == nil, err
		}
	}
	for i := 0; i < len(r.Keys) && !touched && err == nil; i++ {
		if metric := r.Keys[i].Metric(); i == 0 || metric != r.Keys[i-1].Metric() {
			touched, err = s.listsAny(r, metric)
		}
	}
	return touched, err
}

// listsAny reports whether the pages of one metric have a life that a removal is part of.
func (s *Segment) listsAny(r *Removal, metric uint32) (listed bool, _ error) {
	c, err := s.retireesOf(metric, nil, r.MinT, r.MaxT)
	p := NewPage()
	defer p.Release()
	for err == nil && !listed && c.Left() > 0 {
		err = c.Step(p, func() {
			listed = slices.ContainsFunc(p.rows, func(row byte) bool {
				key, _ := p.Life(row)
				return r.Has(key)
			})
		})
	}
	return listed, err
}

// SpanWithout widens span to hold those of a series' samples that are within a range, and not in the removal's.
func (s *Segment) SpanWithout(k Key, r *Removal, within Range, span *Range, scratch *block.Samples) error {
	if s.remote != nil {
		return s.keptSpan(k, r.Range, within, span)
	}
	all := NoTimes()
	switch err := s.Span(k, &all); {
	case err != nil || !all.Overlaps(within.MinT, within.MaxT) || (r.holds(all.MinT) && r.holds(all.MaxT)):
		return err
	case !r.holds(all.MinT) && !r.holds(all.MaxT) && within.MinT <= all.MinT && all.MaxT <= within.MaxT:
		span.widen(all.MinT, all.MaxT)
		return nil
	}
	scratch.Reduce = block.Ignore
	load := block.Loader(func(mint, maxt int64, dst *block.Samples) error { return s.loadWithout(k, r, mint, maxt, dst) })
	return load.InSlices(max(within.MinT, all.MinT), min(within.MaxT, all.MaxT), scratch, func(some *block.Samples) error {
		if n := len(some.T); n > 0 {
			span.widen(some.T[0], some.T[n-1])
		}
		return nil
	})
}

func (s *Segment) loadWithout(k Key, r *Removal, mint, maxt int64, dst *block.Samples) (err error) {
	dst.Reset()
	if r.MinT > mint {
		err = s.Load(k, mint, min(r.MinT-1, maxt), dst)
	}
	if err == nil && r.MaxT < maxt {
		err = s.Load(k, max(r.MaxT+1, mint), maxt, dst)
	}
	doubtHints(dst)
	return err
}

// Without writes a segment that is s without a removal. left gets no labels, and gives the range of the samples that a series keeps within
// a listing, in all of the shard's files. So each listing ends at a sample, which the series' later lives cover.
func (s *Segment) Without(ctx context.Context, out io.Writer, r *Removal, left func(Entry) (Range, error)) (err error) {
	defer s.guard(debug.SetPanicOnFault(true), &err)
	revise := func(e *Entry) (err error) {
		if e.Overlaps(r.MinT, r.MaxT) && r.Has(e.Key) {
			e.Range, err = left(*e)
		}
		return err
	}
	retired, err := s.revisedSource(ctx, Revision{Within: AllTimes(), Revise: revise})
	if err != nil {
		return err
	}
	if s.remote != nil {
		return s.stubWithout(ctx, out, r, retired)
	}
	w := NewWriter(out)
	if s.Dense {
		w.makeDense(false)
	}
	err = s.each(ctx, w,
		func(k Key, at int) error { return w.recordWithout(s, k, at, r) },
		func(from *Strip) error { return w.stripWithout(from, r) })
	if err != nil {
		return err
	}
	return w.finish(retired)
}

func (w *Writer) recordWithout(s *Segment, k Key, at int, r *Removal) error {
	if r.Has(k) {
		return w.AddFrom(k, math.MinInt64, math.MaxInt64, func(mint, maxt int64, dst *block.Samples) error {
			return s.loadWithout(k, r, mint, maxt, dst)
		})
	}
	return w.copyRecord(s, k, at)
}

func (w *Writer) copyRecord(s *Segment, k Key, at int) error {
	var record [1]block.Record
	if err := record[0].Open(s.data, at, k.seed()); err != nil {
		return err
	}
	defer w.endRecord(k)
	return w.record.Merge(record[:], math.MinInt64)
}

func (w *Writer) stripWithout(from *Strip, r *Removal) error {
	var removed lane.Mask
	for l := range from.Used.All() {
		if r.Has(from.Key(l)) {
			removed |= lane.Only(l)
		}
	}
	spared := func(span Range) bool { return removed == 0 || !span.Overlaps(r.MinT, r.MaxT) }
	return w.filterStrip(from, AllTimes(), spared, func(rows *Rows) error {
		for j, t := range rows.T {
			if r.holds(t) {
				rows.Absent[j] |= removed
			}
		}
		return nil
	})
}
