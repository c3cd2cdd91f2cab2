package batch

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/tidemark/internal/suite"
)

func TestDefinesThatShareLabelsComeBackWhole(t *testing.T) {
	suite.Check(t, func(t *rapid.T) {
		text := rapid.SampledFrom([]string{"a", "b", strings.Repeat("x", 122), strings.Repeat("x", 125), strings.Repeat("y", 300)})
		var (
			b    Builder
			want []labels.Labels
		)
		for range rapid.IntRange(1, 8).Draw(t, "defines") {
			pairs := map[string]string{}
			for i := range rapid.SampledFrom([]int{0, 1, 2, 5, 63, 64, 65, 129}).Draw(t, "labels") {
				pairs[fmt.Sprintf("%03d", i)] = "usual"
			}
			for i := range rapid.IntRange(0, 2).Draw(t, "changes") {
				pairs[fmt.Sprintf("%03d", 2*i)] = text.Draw(t, "value")
			}
			want = append(want, labels.FromMap(pairs))
			b.Define(labels.FromMap(pairs))
		}
		var got Batch
		require.NoError(t, got.Decode(b.Append(nil)))
		require.Equal(t, want, got.Defines)
		requireSameWhenLazy(t, b.Append(nil), &got)
	})
}

func TestRunsOfOneSeriesComeBackBitForBit(t *testing.T) {
	suite.Check(t, func(t *rapid.T) {
		var (
			b    Builder
			want []Float
			f    Float
		)
		for range rapid.IntRange(1, 60).Draw(t, "samples") {
			f.Ref += rapid.SampledFrom([]Ref{0, 0, 0, 1, 7}).Draw(t, "ref")
			f.T += rapid.OneOf(rapid.Just[int64](0), rapid.Just[int64](4000), rapid.Int64Range(3800, 4200), rapid.Int64()).Draw(t, "gap")
			f.V = rapid.OneOf(
				rapid.Map(rapid.Int64(), func(rise int64) float64 { return f.V + float64(rise) }),
				rapid.Map(rapid.Uint64(), math.Float64frombits),
				rapid.SampledFrom([]float64{0, math.Copysign(0, -1), 0.1, 1 << 53, math.Inf(1), math.NaN()}),
			).Draw(t, "value")
			want = append(want, f)
			b.Float(f.Ref, f.T, f.V)
		}
		got := Batch{Floats: make([]Float, 0, rapid.IntRange(0, 60).Draw(t, "capacity"))}
		require.NoError(t, got.Decode(b.Append(nil)))
		require.Len(t, got.Floats, len(want))
		for i, g := range got.Floats {
			require.Equal(t, []any{want[i].Ref, want[i].T, math.Float64bits(want[i].V)}, []any{g.Ref, g.T, math.Float64bits(g.V)})
		}
	})
}

// siblingsHistory returns an entry with both short forms.
func siblingsHistory(series, samples int) []byte {
	var b Builder
	for i := range series {
		ref := b.Define(labels.FromStrings("__name__", "request_duration_seconds_bucket", "instance", "10.0.0.1:9100", "le", fmt.Sprint(i)))
		for k := range samples {
			b.Float(ref, 1_700_000_000_000+4000*int64(k), 1e9+50*float64(k))
		}
	}
	return b.Append(nil)
}

func TestSiblingsAndRunsTakeFewBytes(t *testing.T) {
	require.Less(t, len(siblingsHistory(100, 0)), 100*10)
	require.Less(t, len(siblingsHistory(1, 1000)), 1000*2+100)

	outline, err := Inspect(siblingsHistory(10, 0))
	require.NoError(t, err)
	require.Equal(t, Outline{Defines: 10, LabelBytes: 10 * 69}, outline)
}

func TestADamagedShortFormIsCheckedAsItIsDecoded(t *testing.T) {
	entry := siblingsHistory(3, 4)
	for at, was := range entry {
		for damage := range 256 {
			entry[at] = byte(damage)
			_, err := Check(entry)
			require.Equal(t, err == nil, new(Batch).Decode(entry) == nil)
		}
		entry[at] = was
	}
}

// requireSameWhenLazy takes an entry, and what Decode has made of it.
func requireSameWhenLazy(t require.TestingT, entry []byte, eager *Batch) {
	var lazy Batch
	require.NoError(t, lazy.DecodeLazily(entry))
	require.Empty(t, lazy.Defines)
	require.Equal(t, eager.EncodedDefines(), lazy.EncodedDefines())
	lazy.buildDefines()
	require.Equal(t, eager.Defines, lazy.Defines)
}
