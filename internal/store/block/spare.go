package block

import "github.com/prometheus/prometheus/model/histogram"

// maxSpare bounds the histograms that a Spare keeps. It is over four hours of samples 4 s apart.
const maxSpare = 4096

// Spare lends histograms to a caller that is done with one series before it loads the next, which saves most of the
// allocation in reading them. The zero value is ready, and a nil Spare always allocates.
type Spare struct {
	all  []*histogram.FloatHistogram
	lent int
}

// Next returns a histogram to overwrite, which is the caller's until Reclaim.
func (s *Spare) Next() *histogram.FloatHistogram {
	if s == nil || s.lent == maxSpare {
		return new(histogram.FloatHistogram)
	}
	if s.lent == len(s.all) {
		s.all = append(s.all, new(histogram.FloatHistogram))
	}
	s.lent++
	return s.all[s.lent-1]
}

// Reclaim takes back all that was lent.
func (s *Spare) Reclaim() { s.lent = 0 }
