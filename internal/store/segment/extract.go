package segment

import (
	"context"
	"io"
	"runtime/debug"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/store/block"
)

// Extent bounds a part of a segment: the times of its samples, and times that the lives of its retired series overlap.
type Extent struct{ Samples, Retired Range }

// Extent returns the bounds of all of s.
func (s *Segment) Extent() Extent { return Extent{s.Range, s.Retired} }

// Extract writes a segment that holds a part of s, less the samples that any of the others has.
func (s *Segment) Extract(ctx context.Context, out io.Writer, part Extent, others []*Segment) error {
	return s.ExtractWith(ctx, out, part.Samples, others, Revision{Within: part.Retired})
}

// ExtractWith is Extract for a caller that chooses the catalog.
func (s *Segment) ExtractWith(ctx context.Context, out io.Writer, times Range, others []*Segment, retired Revision) (err error) {
	defer s.guard(debug.SetPanicOnFault(true), &err)
	w := NewWriter(out)
	w.filtersRecords = s.recordFilter != nil
	x := extraction{s: s, w: w, times: times, others: others, known: block.Samples{Reduce: block.Ignore}}
	if s.Overlaps(times.MinT, times.MaxT) {
		if err := s.each(ctx, w, x.record, x.strip); err != nil {
			return err
		}
	}
	return w.finishLike(ctx, s, retired)
}

// extraction is the work of Extract on samples.
type extraction struct {
	s      *Segment
	w      *Writer
	times  Range
	others []*Segment
	known  block.Samples // scratch
}

// knownTimes visits the times that each of the other segments has of a series, from the first of ts to the last.
func (x *extraction) knownTimes(k Key, ts []int64, visit func(times []int64)) error {
	if len(ts) == 0 {
		return nil
	}
	mint, maxt := ts[0], ts[len(ts)-1]
	for _, o := range x.others {
		if o.Overlaps(mint, maxt) {
			x.known.Reset()
			if err := o.Load(k, mint, maxt, &x.known); err != nil {
				return err
			}
			visit(x.known.T)
		}
	}
	return nil
}

func (x *extraction) record(k Key, _ int) error {
	defer x.w.endRecord(k)
	load := block.Loader(func(mint, maxt int64, dst *block.Samples) error { return x.s.Load(k, mint, maxt, dst) })
	return load.InSlices(x.times.MinT, x.times.MaxT, &x.w.slice, func(samples *block.Samples) error {
		if err := x.knownTimes(k, samples.T, func(times []int64) { subtract(samples, times) }); err != nil {
			return err
		}
		doubtHints(samples)
		x.w.record.Add(samples)
		return nil
	})
}

func (x *extraction) strip(from *Strip) error {
	spared := func(span Range) bool {
		overlaps := func(o *Segment) bool { return o.Overlaps(span.MinT, span.MaxT) }
		return x.times.contains(span) && !slices.ContainsFunc(x.others, overlaps)
	}
	return x.w.filterStrip(from, x.times, spared, func(r *Rows) error {
		for l := range r.Used.All() {
			if err := x.knownTimes(r.Keys[l], r.T, func(times []int64) { r.removeAt(l, times) }); err != nil {
				return err
			}
		}
		return nil
	})
}

// subtract removes the samples at the given times, which ascend.
func subtract(s *block.Samples, times []int64) {
	n := 0
	for i, t := range s.T {
		for len(times) > 0 && times[0] < t {
			times = times[1:]
		}
		if len(times) > 0 && times[0] == t {
			continue
		}
		s.T[n], s.V[n] = t, s.V[i]
		if len(s.H) > 0 {
			s.H[n] = s.H[i]
		}
		n++
	}
	s.T = s.T[:n]
	s.V = s.V[:n]
	s.H = s.H[:min(n, len(s.H))]
	s.Rising = 0
}

// doubtHints is for histograms that may have other predecessors now.
func doubtHints(s *block.Samples) {
	for _, h := range s.H {
		if h != nil && h.CounterResetHint != histogram.GaugeType {
			h.CounterResetHint = histogram.UnknownCounterReset
		}
	}
}
