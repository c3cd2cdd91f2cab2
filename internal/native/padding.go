package native

import "github.com/prometheus/prometheus/model/histogram"

// mostListedEmpty is far above the empty buckets that senders list. More come from one very wide histogram in a chunk, and
// would make every other as costly to read.
const mostListedEmpty = 1 << 12

// MostlyPadding reports whether a histogram that a chunk may have padded has more empty buckets than a sender would list.
func MostlyPadding(h *histogram.FloatHistogram) bool {
	if len(h.PositiveBuckets)+len(h.NegativeBuckets) <= mostListedEmpty {
		return false
	}
	empty := 0
	for _, side := range [...][]float64{h.PositiveBuckets, h.NegativeBuckets} {
		for _, count := range side {
			if count == 0 {
				empty++
			}
		}
	}
	return empty > mostListedEmpty
}
