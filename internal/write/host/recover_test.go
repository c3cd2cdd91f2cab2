package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

func TestTheLargestShardsAreOpenedFirst(t *testing.T) {
	sizes := []int64{0, largeCheckpoint, 100, 9 * largeCheckpoint, 2 * largeCheckpoint}
	large, small := bySize([]cluster.ShardID{0, 1, 2, 3, 4}, func(id cluster.ShardID) int64 { return sizes[id] })
	require.Equal(t, []cluster.ShardID{3, 4, 1}, large)
	require.Equal(t, []cluster.ShardID{0, 2}, small)
}
