package segment

import (
	"context"
	"errors"
	"io"
	"runtime/debug"

	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/store/block"
)

// Extent bounds a part of a segment: the times of its samples, and times that the lives of its retired series overlap.
type Extent struct{ Samples, Retired Range }

// Extent returns the bounds of all of s.
func (s *Segment) Extent() Extent { return Extent{s.Range, s.Retired} }

// Extract writes a segment that holds a part of s, less the samples that any of the others has.
func (s *Segment) Extract(ctx context.Context, out io.Writer, part Extent, others []*Segment) (err error) {
	defer s.guard(debug.SetPanicOnFault(true), &err)
	if err := s.records.verify(0, s.records.len()); err != nil {
		return err
	}
	w := NewWriter(out)
	known := block.Samples{Reduce: block.Ignore}
	for i := 0; i < s.records.len() && s.Overlaps(part.Samples.MinT, part.Samples.MaxT) && w.err == nil && ctx.Err() == nil; i++ {
		k := s.records.key(i)
		load := block.Loader(func(mint, maxt int64, dst *block.Samples) error { return s.Load(k, mint, maxt, dst) })
		err := load.InSlices(part.Samples.MinT, part.Samples.MaxT, &w.slice, func(samples *block.Samples) error {
			for _, o := range others {
				if n := len(samples.T); n > 0 && o.Overlaps(samples.T[0], samples.T[n-1]) {
					known.Reset()
					if err := o.Load(k, samples.T[0], samples.T[n-1], &known); err != nil {
						return err
					}
					subtract(samples, known.T)
				}
			}
			doubtHints(samples)
			w.record.Add(samples)
			return nil
		})
		w.endRecord(k)
		if err != nil {
			return err
		}
	}
	var retired []Entry
	err = s.Select(nil, part.Retired.MinT, part.Retired.MaxT, func(e Entry) { retired = append(retired, e) })
	if err = errors.Join(err, ctx.Err()); err != nil {
		return err
	}
	return w.Finish(retired)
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
