package block

import "github.com/prometheus/prometheus/model/histogram"

// A Spare keeps up to maxSpare histograms, which is over four hours of samples 4 s apart. It allocates instead of lending if a
// histogram takes over maxLent bytes, or once it has lent SliceBytes.
const maxSpare, maxLent = 4096, 4 << 10

// Spare lends histograms to a caller that is done with one series before it loads the next, which saves most of the
// allocation in reading them. The zero value is ready, and a nil Spare always allocates.
type Spare struct {
	all         []*histogram.FloatHistogram
	lent, bytes int
}

// Next returns a histogram to overwrite with one as large as like. It is the caller's until Reclaim.
func (s *Spare) Next(like *histogram.FloatHistogram) *histogram.FloatHistogram {
	size := like.Size()
	if s == nil || s.lent == maxSpare || size > maxLent || s.bytes > SliceBytes {
		return new(histogram.FloatHistogram)
	}
	if s.lent == len(s.all) {
		s.all = append(s.all, new(histogram.FloatHistogram))
	}
	s.lent = s.lent + 1
	s.bytes = s.bytes + size
	return s.all[s.lent-1]
}

// Reclaim takes back all that was lent.
func (s *Spare) Reclaim() { s.lent, s.bytes = 0, 0 }
