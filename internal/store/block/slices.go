package block

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
)

// SliceBytes is how much of one series' histograms is worth decoding at once. Decoded, they can take a hundred times
// what they do in a file.
const SliceBytes = 2 << 20

// SliceLen is how many of one series' samples are.
const SliceLen = 1 << 18

// Ignore is a Samples.Reduce for a caller that needs nothing of a histogram.
func Ignore(*histogram.FloatHistogram) float64 { return 0 }

// A Loader merges a series' samples in [mint, maxt] into dst, which is empty.
type Loader func(mint, maxt int64, dst *Samples) error

// InSlices visits the samples in [mint, maxt] in time order, at most about SliceLen at a time, with about SliceBytes of
// histograms. They are in s, which is scratch, and a visit must not keep their histograms. An AdmitLen of s is asked too.
func (load Loader) InSlices(mint, maxt int64, s *Samples, visit func(*Samples) error) error {
	held, full := 0, false
	if s.Spare == nil {
		s.Spare = new(Spare)
	}
	s.Admit = func(bytes int) bool {
		full = full || (held >= SliceBytes && bytes > 0)
		held += bytes
		return !full
	}
	admitLen := s.AdmitLen
	defer func() { s.AdmitLen = admitLen }()
	s.AdmitLen = func(samples int) bool {
		full = full || samples > SliceLen
		return !full && (admitLen == nil || admitLen(samples))
	}
	for width := uint64(math.MaxUint64); mint <= maxt; {
		end := mint + int64(min(width, uint64(maxt-mint)))
		held, full = 0, false
		s.Reset()
		s.Spare.Reclaim()
		if err := load(mint, end, s); err != nil {
			return err
		}
		if full { // so the slice has at least two samples
			width = uint64(end-mint) / 2
			if n := len(s.T); n > 0 { // Samples in memory are refused all together.
				width = uint64(min(s.T[n/2], end-1) - mint)
			}
			continue
		}
		if err := visit(s); err != nil || end == maxt {
			return err
		}
		if n := len(s.T); n > 0 { // The first slice may begin long before its samples.
			width = uint64(end - s.T[0])
		}
		mint = end + 1
		if held < SliceBytes/3 && len(s.T) < SliceLen/3 {
			width = 2*min(width, math.MaxInt64) + 1
		}
	}
	return nil
}
