package moves_test

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bench/estate"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/store/storetest"
)

// BenchmarkCatchUp reads one scrape of the estate's largest metric for a move. A source that is written faster than this never switches.
func BenchmarkCatchUp(b *testing.B) {
	const metric = "istio_request_duration_milliseconds_bucket"
	e, err := estate.New(estate.Config{Seed: 1, Scale: 0.02})
	require.NoError(b, err)
	now := time.Now().Add(-time.Hour).UnixMilli()
	var all []labels.Labels
	for s := range e.Select(cluster.Whole(metric), 0, now-30_000, now) {
		all = append(all, s.Labels())
	}
	source := storetest.New(b)
	scrape := func() {
		now += 30_000
		for from := 0; from < len(all); from += 5000 {
			source.Write(func(entry *batch.Builder) {
				for _, lset := range all[from:min(from+5000, len(all))] {
					entry.Float(entry.Define(lset), now, float64(now))
				}
			})
		}
	}
	scrape()
	shape, cells, bytes := placement.Shape{Bands: 1, Rows: 8}, []int{0, 1, 2, 3, 4, 5, 6, 7}, 0
	count := func(loads [][]byte) error {
		for _, load := range loads {
			bytes += len(load)
		}
		return nil
	}
	for b.Loop() {
		b.StopTimer()
		at := source.Position()
		from := widen.Cursor{Index: at.Index, Epoch: at.Epoch, Before: widen.EndOfTime}
		_, err := source.NextSlice(metric, from) // starts the tap
		require.NoError(b, err)
		scrape()
		b.StartTimer()
		slice, err := source.NextSlice(metric, from)
		require.NoError(b, err)
		last, err := slice.Copy(widen.Cursor{Index: slice.Index, Before: widen.EndOfTime}, shape, cells, count)
		require.NoError(b, err)
		require.NoError(b, count(last))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(all)), "ns/series")
	b.ReportMetric(float64(bytes)/float64(b.N*len(all)), "B/series")
}
