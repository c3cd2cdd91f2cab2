package partial

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
)

func TestBinsEqualAddingEachSeries(t *testing.T) {
	const groups = 5
	r, bins := rand.New(rand.NewPCG(1, 2)), new(Bins)
	odd := []float64{Absent(), Absent(), Absent(), math.NaN(), math.Inf(1), math.Inf(-1), math.Copysign(0, -1)}
	for round := range 600 {
		ops := []leaf.Op{leaf.Sum, leaf.Avg, leaf.Count, leaf.Group, leaf.Min, leaf.Max}
		l, note := leaf.New(leaf.Leaf{Series: "_", Reach: 1, Op: ops[round%len(ops)], Grouping: []string{"g"}}), []string{"", "a doubt"}[r.IntN(2)]
		grid := leaf.Grid{Start: 10, Step: 10, N: 4}
		binned, plain := New(l, grid), New(l, grid)
		for g := range groups {
			binned.Group(labels.FromStrings("g", strconv.Itoa(g)))
			plain.Group(labels.FromStrings("g", strconv.Itoa(g)))
		}
		for range 3 {
			g := leaf.Grid{Start: 10 * r.Int64N(5), Step: 10, N: 1 + r.IntN(3)}
			of, v := make([]int32, r.IntN(12)), []float64(nil)
			for i := range of {
				of[i] = r.Int32N(groups)
				for range g.N {
					v = append(v, float64(r.IntN(99)-9)/8)
					if r.IntN(3) == 0 {
						v[len(v)-1] = odd[r.IntN(len(odd))]
					}
				}
			}
			for i, group := range of {
				steps := Steps{Grid: g, V: v[i*g.N:][:g.N]}
				steps.AnnotateFloats(note)
				plain.Add(int(group), labels.EmptyLabels(), &steps)
			}
			bins.Reset(l, g, groups)
			bins.Add(of, v)
			for bin, group := range bins.Groups {
				binned.AddBin(int(group), bins, bin, note)
			}
		}
		want, err := plain.Finish()
		require.NoError(t, err)
		got, err := binned.Finish()
		require.NoError(t, err)
		require.Equal(t, want.Matrix.String(), got.Matrix.String(), "%s in round %d", l, round)
		require.Equal(t, want.Notes, got.Notes)
	}
}
