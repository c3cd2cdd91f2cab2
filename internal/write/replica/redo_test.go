package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

// A gateway's receipt for a repeat holds only if the deletions are logged under the epoch that it was told.
func TestDeletionsAreRepeatedOnlyUnderTheEpochThatAskedForThem(t *testing.T) {
	s := &shard{view: cluster.View{Epoch: 7, Resumed: at(1, 5)}, lead: &leadership{opening: 6}}
	n := &Node{shards: []*shard{s}, byID: []*shard{s}}
	asked := n.Redos()[0]
	require.Equal(t, cluster.Repair{End: at(1, 5), Epoch: 7}, asked)

	s.view.Epoch++
	n.Redo(0, asked, [][]byte{[]byte("a deletion")})
	require.Zero(t, s.log.Last())
	require.Equal(t, cluster.Repair{End: at(1, 5), Epoch: 8}, n.Redos()[0])
}
