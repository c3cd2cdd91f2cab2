package store_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
)

func TestLabelsOfARemoteSeriesGoWithItsLastSample(t *testing.T) {
	a := newArchive(t, 0, store.Options{})
	a.Write(func(b *batch.Builder) {
		for pod, times := range [][]int64{{10, 30}, {10, 20, 30}} {
			ref := b.Define(archivePod(0, pod))
			for _, at := range times {
				b.Float(ref, at, 1)
			}
		}
	})
	a.RetireAll()
	a.Offload(a.bucket, 100)
	a.deleteBetween("instance", "0", 0, 15)
	a.deleteBetween("instance", "0", 25, 50)
	for range 2 { // and once the object has been made again
		pods := store.ListValues("pod")
		require.NoError(t, a.List(pods, nil, 0, math.MaxInt64))
		require.Equal(t, []string{"pod-0-1"}, pods.Sorted())
		a.bucket.Lead(t, a.Shard.Shard)
	}
}
