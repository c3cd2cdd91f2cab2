package block

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/native"
)

// anyLayout returns a gauge with touching spans, and empty buckets, now and then.
func anyLayout(r *rand.Rand) *histogram.FloatHistogram {
	side := func() (spans []histogram.Span, counts []float64) {
		for range r.IntN(3) {
			spans, counts = append(spans, histogram.Span{Offset: r.Int32N(3), Length: 2}), append(counts, float64(r.IntN(4)), float64(r.IntN(4)))
		}
		return spans, counts
	}
	h := &histogram.FloatHistogram{CounterResetHint: histogram.GaugeType, Count: 99}
	h.PositiveSpans, h.PositiveBuckets = side()
	h.NegativeSpans, h.NegativeBuckets = side()
	return h
}

func TestEachHistogramKeepsItsOwnLayout(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	var sent, late Samples
	var open Histograms
	var loose Loose
	for i, h := 0, anyLayout(r); i < 2000; i++ {
		if r.IntN(1+i%400/200*50) == 0 {
			h = anyLayout(r)
		}
		sent.Insert(i, int64(i), 0, h)
		open.Append(int64(i), h)
		v, standIn, _ := loose.Add(int64(i), h)
		late.Insert(i, int64(i), v, standIn)
	}
	const from = 7
	var got [3]Samples
	require.NoError(t, open.Load(from, math.MaxInt64, &got[0]))
	require.NoError(t, loose.Merge(&late, from, math.MaxInt64, &got[1]))
	require.NoError(t, decode(encode(&sent), from, math.MaxInt64, &got[2]))
	for _, s := range got {
		require.Equal(t, sent.T[from:], s.T)
		for i, h := range s.H {
			require.True(t, h.Equals(sent.H[from+i]), "%#v for %#v", h, sent.H[from+i])
		}
	}
}

// asReleased returns the chunk that 0.2.0 made of some histograms, the first of which is at time 0.
func asReleased(t *testing.T, hs ...*histogram.FloatHistogram) *Block {
	chunk := chunkenc.Chunk(chunkenc.NewFloatHistogramChunk())
	appender := must(chunk.Appender())
	for i, h := range hs {
		next, recoded, a, err := appender.AppendFloatHistogram(nil, 0, int64(i), h.Copy(), false)
		require.NoError(t, err)
		require.Equal(t, next != nil, recoded)
		appender = a
		if recoded {
			chunk = next
		}
	}
	return &Block{MaxT: int64(len(hs) - 1), Count: len(hs), kind: kindFloatHistogram, body: chunk.Bytes()}
}

func withBuckets(counts ...float64) *histogram.FloatHistogram {
	return &histogram.FloatHistogram{Count: 9, PositiveSpans: []histogram.Span{{Length: uint32(len(counts))}}, PositiveBuckets: counts}
}

func TestBlocksOfAReleaseKeepTheirEmptyBucketsThroughMerges(t *testing.T) {
	sent := withBuckets(2, 0, 1)
	var in, ofTable, ofChunk Samples
	for i := range minTable {
		in.Insert(i, int64(i), 0, sent)
	}
	var w Writer
	w.Add(&in)
	w.bodies[0] = 0 // as 0.2.0 began a table of counters
	require.NoError(t, (&Block{MaxT: minTable - 1, Count: minTable, times: w.times, body: w.bodies}).loadTable(0, minTable, &ofTable))
	require.NoError(t, asReleased(t, sent, sent).loadHistograms(0, 1, &ofChunk))
	for _, loaded := range []*Samples{&ofTable, &ofChunk} {
		var merged Samples
		require.NoError(t, decode(encode(loaded), 0, minTable, &merged))
		require.NotEmpty(t, merged.H)
		for i, h := range merged.H {
			require.True(t, sent.Equals(loaded.H[i]) && sent.Equals(h), "%#v, then %#v", loaded.H[i], h)
		}
	}
}

func TestBlocksOfAReleaseLoseVeryWidePadding(t *testing.T) {
	padded := withBuckets(append([]float64{9}, make([]float64, 5000)...)...)
	var in, ofToday, ofTable, ofChunk Samples
	for i := range minTable {
		in.Insert(i, int64(i), 0, padded)
	}
	var w Writer
	w.Add(&in)
	table := &Block{MaxT: minTable - 1, Count: minTable, times: w.times, body: w.bodies}
	require.NoError(t, table.loadTable(0, 0, &ofToday))
	require.Len(t, ofToday.H[0].PositiveBuckets, 5001, "a sender listed them")
	w.bodies[0] = 0 // as 0.2.0 began a table of counters
	require.NoError(t, table.loadTable(0, 0, &ofTable))
	require.Len(t, ofTable.H[0].PositiveBuckets, 1)
	require.NoError(t, asReleased(t, padded).loadHistograms(0, 0, &ofChunk))
	require.Len(t, ofChunk.H[0].PositiveBuckets, 1)
}

// Two replicas of 0.2.0 could end a chunk at different samples.
func TestKnownReplicasOfAReleaseDifferInEmptyBuckets(t *testing.T) {
	first, second := withBuckets(2), withBuckets(2, 1)
	var cut, whole Samples
	require.NoError(t, asReleased(t, first).loadHistograms(0, 0, &cut))
	require.NoError(t, asReleased(t, first, second).loadHistograms(0, 0, &whole))
	require.Equal(t, native.Digest(cut.H[0]), native.Digest(whole.H[0]))
	var broken error
	if !cut.H[0].Equals(whole.H[0]) {
		broken = fmt.Errorf("one replica lists the buckets %v, and another %v", cut.H[0].PositiveBuckets, whole.H[0].PositiveBuckets)
	}
	knownbug.Limit(t, "released-padding-differs-by-replica", broken)
}
