package lane_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/lane"
)

func TestMask(t *testing.T) {
	m := lane.Only(1) | lane.Only(2) | lane.Only(13)
	require.Equal(t, []int{1, 2, 13}, slices.Collect(m.All))
	require.Equal(t, []int{0, 12}, slices.Collect(m.Quads().All))
	require.Equal(t, 3, m.Len())
	require.Equal(t, 1, m.First())
	require.True(t, m.Has(13))
	require.False(t, m.Has(12))
	require.Equal(t, lane.Full, lane.Below(lane.Count))
	require.Zero(t, lane.Below(0))
}

func TestTranspose(t *testing.T) {
	for n := range 14 {
		rows := make([]lane.Row, n)
		for i := range rows {
			for l := range lane.Count {
				rows[i][l] = float64(100*l + i)
			}
		}
		for _, m := range []lane.Mask{lane.Full, 0x2006, 0x8000} {
			const spare = 4
			columns := make([]float64, lane.Count*n+spare)
			lane.Transpose(columns, rows, m)
			for l := range m.All {
				for i := range n {
					require.Equal(t, rows[i][l], columns[l*n+i])
				}
			}
			require.Equal(t, make([]float64, spare), columns[lane.Count*n:])
		}
	}
}

func TestNotAtLeast(t *testing.T) {
	var a, b lane.Row
	require.Zero(t, lane.NotAtLeast(&a, &b))
	a[0] = -1
	a[3] = 1
	b[6] = 1
	a[9] = math.NaN()
	b[15] = math.NaN()
	require.Equal(t, []int{0, 6, 9, 15}, slices.Collect(lane.NotAtLeast(&a, &b).All))
}
