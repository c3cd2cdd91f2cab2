package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestKnownARepairedSeriesStaysAsLargeAsAPairs(t *testing.T) {
	const series = 5000
	sh := storetest.New(t)
	record := func(stream string, at int64) {
		sh.Write(func(b *batch.Builder) {
			for i := range series {
				lset := labels.NewBuilder(labels.FromStrings("__name__", "r", "instance", fmt.Sprint(i))).Set(batch.StreamLabel, stream)
				b.Float(b.Define(lset.Labels()), at, 1)
			}
		})
	}
	record("", 15_000)
	before := sh.SeriesMemory().Bytes
	record(batch.RevisionStream(1), 15_000)
	for i := range int64(4) {
		record("", 30_000+15_000*i)
		sh.Sweep(0)
	}
	require.Zero(t, sh.Usage().Streams, "the revisions have retired")
	sh.Review(time.Now())
	var broken error
	if after := sh.SeriesMemory().Bytes; after > before*3/2 {
		broken = fmt.Errorf("a series took %d bytes, and takes %d long after its repair", before/series, after/series)
	}
	knownbug.Open(t, "repair-lowers-series-limit", broken)
}
