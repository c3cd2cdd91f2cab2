package partial

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
)

// A late sample renews only its own step, so no other may say that there was no reset since the sample before it.
func TestALateSampleShowsAResetInTheNextStep(t *testing.T) {
	table := New(leaf.OfSamples(nil, time.Second), leaf.Grid{Start: 1000, Step: 1000, N: 3})
	rose := func(count float64) *histogram.FloatHistogram {
		return &histogram.FloatHistogram{CounterResetHint: histogram.NotCounterReset, Count: count, ZeroCount: count}
	}
	var s Steps
	s.Reset(table.grid)
	s.SetSamples(0, []int64{100, 900}, []float64{0, 0}, []*histogram.FloatHistogram{rose(3), rose(500)}) // renewed for the 500
	s.SetSamples(1, []int64{1100}, []float64{0}, []*histogram.FloatHistogram{rose(10)})
	s.SetSamples(2, []int64{2100}, []float64{0}, []*histogram.FloatHistogram{{CounterResetHint: histogram.GaugeType}})
	table.Add(table.Group(labels.FromStrings("a", "b")), labels.EmptyLabels(), &s)
	res, err := table.Finish()
	require.NoError(t, err)
	got := res.Matrix[0].Histograms
	require.True(t, got[2].H.DetectReset(got[1].H))
	require.Equal(t, histogram.GaugeType, got[3].H.CounterResetHint)
}
