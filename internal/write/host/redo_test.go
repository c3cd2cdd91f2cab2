package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

func TestAShardWaitsAfterALossForAGatewayThatWasTakenOutForBeingDown(t *testing.T) {
	h, ends := &Host{ctx: t.Context()}, map[cluster.ShardID]cluster.Repair{0: {}}
	m := &cluster.Map{Led: time.Hour.Milliseconds(), Forgotten: []cluster.Member{{ID: "n", Role: cluster.Node}, {ID: "g", Role: cluster.Gateway}}}
	_, err := h.deletionsAfter(m, ends, h.Held)
	require.ErrorContains(t, err, "g is down")
	m.Unforget("g") // as its decommission does
	_, err = h.deletionsAfter(m, ends, h.Held)
	require.NoError(t, err)
}
