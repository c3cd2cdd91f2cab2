package backup

import (
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/backup/frame"
)

// stitcher is a frame.Sink that joins a piece of one sample to the piece of its series before it. A shard judges each run of
// a history by itself, and one sample shows no beat by which to tell another replica's.
type stitcher struct {
	frame.Sink
	held frame.Series
}

func (s *stitcher) Add(piece *frame.Series) error {
	if len(piece.T) == 0 {
		return nil
	}
	held := &s.held
	follows := len(held.T) > 0 && held.T[len(held.T)-1] < piece.T[0] && labels.Equal(held.Labels, piece.Labels)
	if !follows || len(piece.T) > 1 || len(held.T) > 4*pieceSamples {
		if err := s.flush(); err != nil {
			return err
		}
	}
	held.Labels, held.T, held.V = piece.Labels, append(held.T, piece.T...), append(held.V, piece.V...)
	if len(held.H)+len(piece.H) > 0 {
		held.H = append(held.H, make([]*histogram.FloatHistogram, len(held.T)-len(held.H))...)
		copy(held.H[len(held.T)-len(piece.T):], piece.H)
	}
	return nil
}

// retypeMarkers gives each stale marker the type of the sample before it, so that it is not alone in its run.
func retypeMarkers(s *frame.Series) {
	for i := 1; i < len(s.H); i++ {
		switch h, before := s.H[i], s.H[i-1]; {
		case h == nil && before != nil && value.IsStaleNaN(s.V[i]):
			s.H[i] = &histogram.FloatHistogram{Sum: s.V[i]}
		case h != nil && before == nil && value.IsStaleNaN(h.Sum):
			s.V[i], s.H[i] = h.Sum, nil
		}
	}
}

func (s *stitcher) flush() error {
	retypeMarkers(&s.held)
	err := s.Sink.Add(&s.held)
	s.held.T = s.held.T[:0]
	s.held.V = s.held.V[:0]
	s.held.H = s.held.H[:0]
	return err
}
