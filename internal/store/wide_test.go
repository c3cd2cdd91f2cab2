package store_test

import (
	"math"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

func wideGauge(offset, width int) *histogram.FloatHistogram {
	return &histogram.FloatHistogram{
		CounterResetHint: histogram.GaugeType, Schema: 8, Count: float64(width),
		PositiveSpans: []histogram.Span{{Offset: int32(offset), Length: uint32(width)}}, PositiveBuckets: slices.Repeat([]float64{1}, width),
	}
}

// allocatedBy is for tests that are not parallel.
func allocatedBy(f func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestHistogramsCostAboutTheirSizeWhateverTheirNeighbours(t *testing.T) {
	for name, shape := range map[string]func(i int) *histogram.FloatHistogram{
		"wide, then narrow": func(i int) *histogram.FloatHistogram { return wideGauge(0, 1+50_000*((i+119)%120/119)) },
		"narrow, then wide": func(i int) *histogram.FloatHistogram { return wideGauge(0, 1+50_000*(i%120/119)) },
		"apart":             func(i int) *histogram.FloatHistogram { return wideGauge(i*400, 400) },
		"growing":           func(i int) *histogram.FloatHistogram { return wideGauge(0, 400+i) },
	} {
		sh, size := storetest.New(t), 0
		var b batch.Builder
		ref := b.Define(labels.FromStrings("__name__", "wide"))
		for i := range 240 {
			b.Histogram(ref, int64(1000+i), nil, shape(i))
			size += shape(i).Size()
		}
		for _, i := range []int{239, 238} {
			b.Histogram(ref, int64(1000+i), nil, shape(i))
		}
		entry := b.Append(nil)
		require.Less(t, allocatedBy(func() { require.Empty(t, sh.Entry(entry).Rejects) }), 100*size, name)
		for range 2 {
			series, err := sh.Selection(nil, 0, math.MaxInt64).Next(nil, 1)
			require.NoError(t, err)
			var got store.Samples
			require.NoError(t, sh.Load(series[0], 0, math.MaxInt64, &got))
			require.Len(t, got.H, 240)
			for i, h := range got.H {
				require.True(t, h.Equals(shape(i)), "%s: sample %d has %d buckets", name, i, len(h.PositiveBuckets))
			}
			sh.Flush()
		}
	}
}

func TestAResentHistogramDoesNotUnpackItsNeighbours(t *testing.T) {
	sh, lset, h := storetest.New(t), labels.FromStrings("__name__", "wide"), wideGauge(0, 500)
	const stored = 6000
	for at := range int64(stored) {
		sh.AppendHistogram(lset, 1000+at, nil, h)
	}
	require.Less(t, allocatedBy(func() {
		res := sh.Write(func(b *batch.Builder) {
			ref := b.Define(lset)
			b.Histogram(ref, 999+stored, nil, h)
			b.Histogram(ref, 998+stored, nil, h)
			b.Histogram(ref, 1000, nil, wideGauge(1, 500))
		})
		require.Equal(t, []batch.Reject{{Index: 2, Histogram: true, Cause: batch.Conflict}}, res.Rejects)
	}), stored*h.Size()/4)
}

// Only the limit on the log bounds the memory of samples that are in no file yet.
func TestNewHistogramsTakeAboutWhatTheyDoInTheLog(t *testing.T) {
	const series, width = 2000, 160
	h := &histogram.Histogram{Schema: 3, Count: width, PositiveSpans: []histogram.Span{{Length: width}}, PositiveBuckets: make([]int64, width)}
	h.PositiveBuckets[0] = 1
	for name, step := range map[string]int64{"in order": 1000, "late": -1000} {
		sh := storetest.New(t)
		refs := sh.Write(func(b *batch.Builder) {
			for i := range series {
				b.Float(b.Define(labels.FromStrings("__name__", "h", "i", strconv.Itoa(i))), 100_000, 1)
			}
		}).Refs
		before, logged := liveHeap(), 0
		for round := range int64(4) {
			var b batch.Builder
			for _, ref := range refs {
				b.Histogram(ref, 100_000+(round+1)*step, h, nil)
			}
			entry := b.Append(nil)
			require.Empty(t, sh.Entry(entry).Rejects)
			logged += len(entry)
		}
		require.Less(t, int(liveHeap()-before), 2*logged, name)
		runtime.KeepAlive(sh)
	}
}
