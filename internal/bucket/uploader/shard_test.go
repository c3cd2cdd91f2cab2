package uploader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

func TestANewPrimaryCheckpointsToSettleTheFormerOnesManifest(t *testing.T) {
	earlier, saved := cluster.Position{Epoch: 1, Index: 5}, cluster.Position{Epoch: 2, Index: 9}
	p := progress{head: new(chain.Manifest), wanted: controlapi.Mark{Position: saved, Time: 100}}
	p.head.Position = saved
	p.head.Through = 100
	require.False(t, p.needsCheckpoint(earlier), "the sync has what it wants")

	p.head.Awaits = []*cluster.Grid{{Metric: "wide"}}
	require.False(t, p.saved().Reaches(p.wanted))
	require.True(t, p.needsCheckpoint(earlier))
	require.False(t, p.needsCheckpoint(saved), "the same checkpoint can be saved again")

	p.wanted.Time++
	require.True(t, p.needsCheckpoint(saved))
}
