package store_test

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/storetest"
)

// A restore beside another unnamed sender moves a backup's first results to a spare stream, and its revisions stay in theirs.
func TestARevisionReplacesAResultThatARestoreHasKeptApart(t *testing.T) {
	for _, streams := range [][]string{{batch.SparePrefix + "3", batch.RevisionStream(2)}, {batch.RevisionStream(2), batch.SparePrefix + "3"}} {
		sh := storetest.New(t)
		for _, stream := range streams {
			sh.Write(func(b *batch.Builder) {
				ref := b.Define(labels.NewBuilder(named("m")).Set(batch.StreamLabel, stream).Labels())
				for i := range int64(5) {
					if batch.RevisionOf(stream) == 0 {
						b.Float(ref, 15_000*(i+1), 1)
					} else if i%2 == 1 {
						b.Float(ref, 15_000*(i+1), 7)
					}
				}
			})
		}
		require.Equal(t, []float64{1, 7, 1, 7, 1}, storedOf(t, sh, "m").V)
		sh.Flush()
		sh.Reopen()
		require.Equal(t, []float64{1, 7, 1, 7, 1}, storedOf(t, sh, "m").V)
	}
}
