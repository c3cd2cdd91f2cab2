package route_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

func TestAPrimaryThatIsMarkedDownCountsWhileItAnswers(t *testing.T) {
	simulate(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
		n1 := c.Map().Members["n1"]
		n1.State = cluster.Down
		c.Map().Members["n1"] = n1
		require.NoError(t, w.Ready(t.Context()))
		c.Before = pause("n1")
		require.ErrorContains(t, w.Ready(t.Context()), "shard 1 has no primary")
	})
}

func TestAGatewayIsNotReadyWhileAShardIsBeingFounded(t *testing.T) {
	simulate(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
		c.Map().Shards[7].View.Fresh = true
		require.ErrorContains(t, w.Ready(t.Context()), "shard 7 has no primary")
	})
}
