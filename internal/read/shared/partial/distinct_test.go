package partial

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
)

// Each step has new pods, so a block of steps sees more values than any one step may hold.
func TestDistinctIsExactUnderChurn(t *testing.T) {
	r, g := rand.New(rand.NewPCG(3, 3)), leaf.Grid{Step: 1, N: 70}
	var inputs []input
	for i := range g.N {
		some, _ := pods(r, 300+i, g.Slice(i, i+1))
		inputs = append(inputs, some...)
	}
	l := sketching(leafOf(leaf.Distinct), 0)
	for _, table := range []*Table{tableOf(l, g, inputs), scatter(t, r, l, g, inputs)} {
		res, err := table.Finish()
		require.NoError(t, err)
		require.Zero(t, res.ErrorBound)
		require.Len(t, res.Matrix[0].Floats, g.N)
		for i, p := range res.Matrix[0].Floats {
			require.Equal(t, float64(300+i), p.F)
		}
	}
}

func TestDistinctSketchesOnlyTheStepsWithTooMany(t *testing.T) {
	r, g := rand.New(rand.NewPCG(2, 2)), leaf.Grid{Step: 1, N: 3}
	var inputs []input
	for i, n := range []int{30, 2 * maxExactMembers, maxExactMembers} {
		some, _ := pods(r, n, g.Slice(i, i+1))
		inputs = append(inputs, some...)
	}
	l := sketching(leafOf(leaf.Distinct), 0)
	check := func(table *Table, bound float64) {
		res, err := table.Finish()
		require.NoError(t, err)
		require.Equal(t, bound, res.ErrorBound)
		points := res.Matrix[0].Floats
		require.Equal(t, 30.0, points[0].F)
		require.Equal(t, float64(maxExactMembers), points[len(points)-1].F)
		if bound > 0 {
			require.InEpsilon(t, 2*maxExactMembers, points[1].F, bound)
		}
	}
	table := scatter(t, r, l, g, inputs)
	check(table, DistinctBound)

	coarse := New(l, leaf.Grid{Step: 2, N: 2})
	coarse.Merge(table)
	check(coarse, 0)

	table.Clear(0, 1, 1)
	check(table, 0)
}
