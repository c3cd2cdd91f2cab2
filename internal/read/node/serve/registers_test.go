package serve

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/wire"
)

// laggingPeers have committed the log only through an index.
type laggingPeers struct {
	noPeers
	committed uint64
}

func (p *laggingPeers) AwaitCommit(_ context.Context, _ cluster.ShardID, _, index uint64) bool {
	return index <= p.committed
}

func TestARegisterIsInDoubtUntilItHasCommitted(t *testing.T) {
	peers := new(laggingPeers)
	n := newNode(t, 5, Config{Peers: peers})
	sh, ask := n.shards[0], shardapi.RegistersRequest{}.Append(nil)
	peers.committed = sh.Position().Index
	sh.Entry(batch.Registers([]register.Put{{Register: register.Register{Key: "group", Version: 1, Value: []byte("edit")}}}))
	isInDoubt := func() bool {
		reply, err := n.registers(t.Context(), ask)
		require.NoError(t, err)
		require.Contains(t, string(reply), "edit")
		return register.ReadChanges(wire.NewReader(reply)).InDoubt
	}
	require.True(t, isInDoubt())

	peers.committed++
	sh.Sweep(0) // Other entries are not waited for.
	require.False(t, isInDoubt())
}
