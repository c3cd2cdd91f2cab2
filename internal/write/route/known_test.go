package route_test

import (
	"testing"
	"testing/synctest"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// The model's shards all need news, as those of a cluster that has had twelve nodes do.
func TestALargeClusterTakesANewTargetWhileShardZeroIsOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := routetest.New(12)
		c.Before = pause("n0")
		knownbug.Open(t, "shard-0-stops-new-series", newTarget(t, c, c.Writer(t, route.Config{}), "new")())
	})
}
