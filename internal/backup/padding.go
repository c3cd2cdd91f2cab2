package backup

import (
	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/native"
)

// unpadded is for histograms from Prometheus' blocks or an earlier release's backup, which do not say whose their empty
// buckets are. Once stored, those count as the sender's, so they get the bound that a release's own files have. h may be nil.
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
