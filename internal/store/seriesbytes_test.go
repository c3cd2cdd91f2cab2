package store_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/storetest"
)

// A node's series limit rests on SeriesMemory. If this fails, seriesBytes lacks something that a series takes.
// It is not parallel, since it weighs the process' heap.
func TestSeriesMemoryIsCloseToTheHeap(t *testing.T) {
	const series = 60_000
	shapes := map[string]func(i int) labels.Labels{
		"siblings": func(i int) labels.Labels {
			return labels.FromStrings("__name__", "m", "job", "api", "instance", fmt.Sprint(i/16), "le", fmt.Sprint(i%16))
		},
		"lone series": func(i int) labels.Labels {
			return labels.FromStrings("__name__", "m", "job", "api", "instance", fmt.Sprint(i))
		},
		"long labels": func(i int) labels.Labels {
			return labels.FromStrings("__name__", "m", "job", "api", "query", fmt.Sprintf("%0400d", i))
		},
		"a metric and a job each": func(i int) labels.Labels {
			return labels.FromStrings("__name__", fmt.Sprint("m", i), "job", fmt.Sprint(i))
		},
		"pairs": func(i int) labels.Labels {
			return labels.FromStrings("__name__", "m", "job", "api", "instance", fmt.Sprint(i/2), batch.StreamLabel, fmt.Sprint(i%2))
		},
	}
	for name, labelsOf := range shapes {
		t.Run(name, func(t *testing.T) {
			sh, now := storetest.New(t), time.Now()
			before := liveHeap()
			for first := 0; first < series; first += 1000 {
				sh.Write(func(b *batch.Builder) {
					for i := first; i < first+1000; i++ {
						b.Float(b.Define(labelsOf(i)), now.UnixMilli(), 1)
					}
				})
			}
			sh.Review(now)
			heap := liveHeap() - before
			counted := float64(sh.SeriesMemory().Bytes + sh.Usage().Unflushed)
			t.Logf("%.0f bytes a series, of which %.0f are counted", heap/series, counted/series)
			require.InEpsilon(t, heap, counted, 0.35)
			require.Equal(t, sh.Usage().Weight, sh.SeriesMemory().Weight)
			runtime.KeepAlive(sh)
		})
	}
}
