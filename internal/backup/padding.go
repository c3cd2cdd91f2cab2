package backup

import (
	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/native"
)

// unpadded drops a histogram's empty buckets if it is native.MostlyPadding. Prometheus' blocks and the backups of 0.2.0 do not
// tell the sender's empty buckets from the padding of a chunk. Once stored here, all would count as the sender's and be kept. h
// may be nil.
func unpadded(h *histogram.FloatHistogram) *histogram.FloatHistogram {
	if h == nil || !native.MostlyPadding(h) || h.Validate() != nil { // A gateway reports an invalid one.
		return h
	}
	return native.CompactTo(new(histogram.FloatHistogram), h)
}

// unpadder is a frame.Sink that passes histograms on unpadded.
type unpadder struct{ frame.Sink }

func (u unpadder) Add(s *frame.Series) error {
	for i, h := range s.H {
		s.H[i] = unpadded(h)
	}
	return u.Sink.Add(s)
}
