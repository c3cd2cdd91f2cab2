package head

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store/block"
)

func TestLateSamplesInRandomOrderStayInFewRuns(t *testing.T) {
	const n = 200_000
	var e Extra
	for _, at := range rand.New(rand.NewPCG(1, 1)).Perm(n) {
		e.Insert(int64(at), float64(at), nil)
	}
	require.Less(t, len(e.closed.runs), 10)
	var got block.Samples
	require.NoError(t, e.Load(math.MinInt64, math.MaxInt64, &got))
	require.Len(t, got.T, n)
	require.True(t, slices.IsSorted(got.T) && slices.IsSorted(got.V))
}
