package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

func TestAnEditWaitsOutTheLeaseOfAGatewayThatHasJustDeparted(t *testing.T) {
	var d departures
	start := time.Unix(1e9, 0)
	require.True(t, d.haveLapsed(nil, start))

	one, two := []cluster.ID{"g2"}, []cluster.ID{"g2", "g3"}
	require.False(t, d.haveLapsed(one, start))
	require.False(t, d.haveLapsed(one, start.Add(quotasLease-time.Millisecond)))
	require.True(t, d.haveLapsed(one, start.Add(quotasLease)))
	require.False(t, d.haveLapsed(two, start.Add(time.Hour)))
}
