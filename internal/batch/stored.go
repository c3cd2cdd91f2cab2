package batch

import (
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
)

// Resolve returns the ref that a define of the entry has got, given its provisional one. Any other ref stays as it is.
func (res *Result) Resolve(ref Ref) Ref {
	if ref.Provisional() {
		return res.Refs[ref.Slot()]
	}
	return ref
}

// Stored gives a sample as it is stored: a stale histogram is the float marker, and a hint says only whether
// it is a gauge, because a sender's idea of the sample before it may not be ours.
func (s Histogram) Stored() (float64, *histogram.FloatHistogram) {
	h := s.FH
	if s.H != nil {
		h = s.H.ToFloat(nil)
	}
	if value.IsStaleNaN(h.Sum) {
		return h.Sum, nil
	}
	if h.CounterResetHint != histogram.GaugeType {
		h.CounterResetHint = histogram.UnknownCounterReset
	}
	return 0, h
}
