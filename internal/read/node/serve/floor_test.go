package serve

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
)

// The gateway warns by the attested floor, and series that are read after a sweep lack what it took.
func TestTheFloorIsFromAfterTheRead(t *testing.T) {
	n, rd := newNode(t, 1, Config{}), readOf(rateBy(leaf.Sum))
	n.summary = func(context.Context, *partial.Table, *store.Shard, *shardapi.Attest) (scan.Cost, error) {
		n.shards[0].Sweep(hour / 2)
		return scan.Cost{}, nil
	}
	rd.Summary, rd.Shards = 1, []shardapi.Ask{{ID: 0}}
	require.EqualValues(t, hour/2, n.ask(t, sched.Fresh, rd)[0].Shards[0].Floor)
}
