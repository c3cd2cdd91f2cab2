package batch_test

import (
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
)

func TestSamplesKeepTheirSendersWhenOthersAreCut(t *testing.T) {
	var b batch.Builder
	one, two := batch.Sender{Replica: 1, Patient: true}, batch.Sender{Replica: 2}
	kept, cut := b.Define(labels.FromStrings("a", "1")), b.Define(labels.FromStrings("a", "2"))
	b.Float(kept, 1, 1)
	b.From(one)
	b.Float(cut, 2, 1)
	b.Histogram(kept, 3, &histogram.Histogram{}, nil)
	b.From(two)
	b.Float(kept, 4, 1)

	var got batch.Batch
	require.NoError(t, got.Decode(b.Append(nil)))
	require.Equal(t, []batch.Run{{Floats: 1}, {Sender: one, Floats: 2, Histograms: 1}, {Sender: two, Floats: 3, Histograms: 1}}, got.Runs)
	entry, _ := got.Without([]batch.Cause{0, batch.SeriesLimit})
	require.NoError(t, got.Decode(entry))
	require.Equal(t, []batch.Run{{Floats: 1}, {Sender: one, Floats: 1, Histograms: 1}, {Sender: two, Floats: 2, Histograms: 1}}, got.Runs)
}
