package frame

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/native"
)

type histogramCount struct {
	Sink
	n int
}

func (c *histogramCount) Add(s *Series) error { c.n += len(s.H); return nil }

func TestARunOfTheWidestHistogramsCanBeReadBack(t *testing.T) {
	const width, samples = 2*native.MaxIndex + 1, 5
	r, s := rand.New(rand.NewPCG(1, 1)), Series{Labels: labels.FromStrings("__name__", "wide"), V: make([]float64, samples)}
	side := func() (counts []float64) {
		for range width {
			counts = append(counts, r.Float64())
		}
		return counts
	}
	spans := []histogram.Span{{Offset: -native.MaxIndex, Length: width}}
	for at := range int64(samples) {
		s.T = append(s.T, at)
		s.H = append(s.H, &histogram.FloatHistogram{Schema: 8, PositiveSpans: spans, PositiveBuckets: side(), NegativeSpans: spans, NegativeBuckets: side()})
	}
	e, d, got := NewEncoder(), NewDecoder(), histogramCount{}
	e.Add(&s)
	require.NoError(t, Each(bytes.NewReader(e.Finish()), func(f Frame) error { return d.Decode(f, &got) }))
	require.Equal(t, samples, got.n)
}
