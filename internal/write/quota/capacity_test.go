package quota

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

func TestTheControllerForeseesTheLimitThatALargeShardLeaves(t *testing.T) {
	for _, others := range []int64{0, gib / 4, gib, 2 * gib} {
		for _, largest := range []int64{0, gib / 3, gib, 2 * gib} {
			m := Memory{Total: 10 * gib, LargestShard: largest}
			for minutes := range 30 {
				m.Collected(others, time.Unix(int64(60*minutes), 0))
			}
			report := cluster.Capacity{MaxMemory: m.Room().Bytes, MaxCheckpoint: m.Room().LargestShard}
			for ; m.LargestShard < 3*gib; m.LargestShard += gib / 10 {
				require.InDelta(t, m.Room().Bytes, report.MaxMemoryWith(m.LargestShard), 10, "%d, %d, %d", others, largest, m.LargestShard)
			}
		}
	}
}
