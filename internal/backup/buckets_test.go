package backup

import (
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/backup/frame"
)

func TestAnImportKeepsTheEmptyBucketsThatPrometheusReturns(t *testing.T) {
	sent := &histogram.FloatHistogram{Count: 3, PositiveSpans: []histogram.Span{{Length: 3}}, PositiveBuckets: []float64{2, 0, 1}}
	chunk := chunkenc.NewFloatHistogramChunk()
	appender, err := chunk.Appender()
	require.NoError(t, err)
	_, _, _, err = appender.AppendFloatHistogram(nil, 0, 1, sent.Copy(), true)
	require.NoError(t, err)
	var got frame.Series
	require.False(t, readPiece(chunk.Iterator(nil), &got))
	require.True(t, sent.Equals(got.H[0]), "%#v", got.H[0])
}
