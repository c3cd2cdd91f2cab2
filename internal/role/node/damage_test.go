package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
)

func TestDamageFoundDuringRecoveryReachesTheHost(t *testing.T) {
	d := newDamages()
	var told []cluster.ShardID
	d.report(3, store.ErrCorrupt)
	d.connect(func(id cluster.ShardID, err error) {
		require.ErrorIs(t, err, store.ErrCorrupt)
		told = append(told, id)
	})
	d.report(5, store.ErrCorrupt)
	require.Equal(t, []cluster.ShardID{3, 5}, told)
}
