package lane_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/lane"
)

func TestMask(t *testing.T) {
	m := lane.Only(1) | lane.Only(2) | lane.Only(13)
	require.Equal(t, []int{1, 2, 13}, slices.Collect(m.All()))
	require.Equal(t, []int{0, 12}, slices.Collect(m.Quads().All()))
	require.Equal(t, 3, m.Len())
	require.Equal(t, 1, m.First())
	require.True(t, m.Has(13))
	require.False(t, m.Has(12))
	require.Equal(t, lane.Full, lane.Below(lane.Count))
	require.Zero(t, lane.Below(0))
}
