package store_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestAPairsMetricHasALargerShareOfItsShardsMemory(t *testing.T) {
	sh := storetest.New(t)
	sh.Write(func(b *batch.Builder) {
		for i := range 3000 {
			b.Float(b.Define(labels.FromStrings("__name__", "single", "instance", fmt.Sprint(i))), 1000, 1)
			for _, replica := range []string{"a", "b"} {
				b.Float(b.Define(labels.FromStrings("__name__", "paired", "instance", fmt.Sprint(i), batch.StreamLabel, replica)), 1000, 1)
			}
		}
	})
	require.InDelta(t, 0.25, sh.ShareOf("single"), 0.01)
	require.InDelta(t, 0.75, sh.ShareOf("paired"), 0.01)
	require.Zero(t, sh.ShareOf("absent"))
}
