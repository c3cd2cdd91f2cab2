package native_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/native"
	"harborline.example/tidemark/internal/read/oracle"
)

func normal(t *testing.T, h *histogram.FloatHistogram) *histogram.FloatHistogram {
	out, err := native.Normal(h)
	require.NoError(t, err)
	return out
}

func compact(t *testing.T, h *histogram.FloatHistogram) *histogram.FloatHistogram {
	return native.CompactTo(new(histogram.FloatHistogram), normal(t, h))
}

func TestNormalFormEqualsWhatWasSent(t *testing.T) {
	r := rand.New(rand.NewPCG(6, 1))
	for range 5000 {
		h := oracle.Respell(r, oracle.Shaped(r, r.IntN(4) == 0, false))
		got, c := normal(t, h), compact(t, h)
		require.True(t, got.Equals(h), "got %#v of %#v", got, h)
		require.Equal(t, got.Equals(c), native.IsCompact(got))
		require.True(t, slices.Equal(got.PositiveBuckets, native.Relist(nil, got.PositiveSpans, c.PositiveSpans, c.PositiveBuckets)))
	}
}

func TestEverySpellingHasTheFormThatPrometheusCompactsTo(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		h := oracle.Shaped(r, r.IntN(4) == 0, false)
		got := compact(t, oracle.Respell(r, h))
		require.True(t, got.Equals(h.Copy().Compact(0)), "got %#v of %#v", got, h)
	}
}

func TestNormalFormIsValidFinalAndCompactsAlikeInAllSpellings(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 1))
	for range 5000 {
		h := oracle.Shaped(r, r.IntN(4) == 0, true)
		got, other := normal(t, h), normal(t, oracle.Respell(r, h))
		require.Same(t, got, normal(t, got))
		require.GreaterOrEqual(t, got.ZeroThreshold, 0.0)
		require.True(t, compact(t, got).Equals(compact(t, other)), "%#v and %#v", got, other)
		require.Equal(t, math.Float64bits(native.Digest(got)), math.Float64bits(native.Digest(other)))
	}
}

func TestBucketsBeyondEveryFloatAreMerged(t *testing.T) {
	got := normal(t, &histogram.FloatHistogram{
		PositiveSpans:   []histogram.Span{{Offset: math.MinInt32 + 1, Length: 2}, {Offset: math.MaxInt32 - 1, Length: 1}, {Offset: 1 << 30, Length: 2}},
		PositiveBuckets: []float64{1, 2, 4, 8, 16},
	})
	require.Equal(t, []float64{3, 4, 24}, got.PositiveBuckets)
	require.Equal(t, []histogram.Span{{Offset: -native.MaxIndex, Length: 1}, {Offset: native.MaxIndex, Length: 1}, {Offset: native.MaxIndex - 2, Length: 1}}, got.PositiveSpans)
}

func TestDigestsTellHistogramsApart(t *testing.T) {
	r, seen := rand.New(rand.NewPCG(3, 1)), map[uint64]*histogram.FloatHistogram{}
	for range 50_000 {
		h := compact(t, oracle.Shaped(r, r.IntN(4) == 0, false))
		h.Sum, h.Count = 1, 1
		digest := math.Float64bits(native.Digest(h))
		require.True(t, seen[digest] == nil || seen[digest].Equals(h), "%#v and %#v", seen[digest], h)
		seen[digest] = h
	}
}

func TestCopyingOntoItselfCompacts(t *testing.T) {
	r := rand.New(rand.NewPCG(4, 1))
	for range 2000 {
		h := oracle.Respell(r, oracle.Shaped(r, false, false))
		want := h.Copy().Compact(0)
		require.True(t, native.CompactTo(h, h).Equals(want))
	}
}

func TestWideHistogramsAddUpAsNarrowOnesDo(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 1))
	wide := func() *histogram.FloatHistogram {
		h := &histogram.FloatHistogram{Schema: 6 + r.Int32N(3), Count: 1, Sum: r.Float64(), CounterResetHint: histogram.NotCounterReset}
		for range 1500 {
			h.PositiveSpans, h.PositiveBuckets = append(h.PositiveSpans, histogram.Span{Offset: 1 + r.Int32N(9), Length: 1}), append(h.PositiveBuckets, r.Float64())
			h.NegativeSpans, h.NegativeBuckets = append(h.NegativeSpans, histogram.Span{Offset: 1 + r.Int32N(9), Length: 1}), append(h.NegativeBuckets, r.Float64())
		}
		return h
	}
	for range 10 {
		got := wide()
		want := got.Copy()
		var gotShed, wantShed *histogram.FloatHistogram
		for range 4 {
			var err error
			h := wide()
			gotShed, _, err = native.Add(got, gotShed, h)
			require.NoError(t, err)
			wantShed, _, _, err = want.KahanAdd(h, wantShed)
			require.NoError(t, err)
		}
		require.InDeltaSlice(t, want.PositiveBuckets, got.PositiveBuckets, 1e-14)
		require.InDeltaSlice(t, want.NegativeBuckets, got.NegativeBuckets, 1e-14)
		got.PositiveBuckets, got.NegativeBuckets = want.PositiveBuckets, want.NegativeBuckets
		require.Equal(t, compact(t, want), compact(t, got))
		require.Len(t, gotShed.PositiveBuckets, len(got.PositiveBuckets))
	}
}
