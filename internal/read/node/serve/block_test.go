package serve

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
)

func TestAReadThatWaitsForABackupOrAFeedHoldsNoTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cores := sched.New(1)
		n := newNode(t, 1, Config{Cores: cores, Lags: func(cluster.ShardID) bool { return true }})
		var turnsHeld int
		wait := func() {
			turnsHeld += cores.Running()
			time.Sleep(time.Second)
		}
		n.begin = func(cluster.ShardID) bool {
			wait()
			return true
		}
		n.summary = func(ctx context.Context, _ *partial.Table, _ *store.Shard, _ *shardapi.Attest) (scan.Cost, error) {
			sched.Block(ctx, wait)
			return scan.Cost{}, nil
		}
		rd := readOf(rateBy(leaf.Sum))
		rd.Summary = 1
		resp, err := n.Read(t.Context(), &shardapi.Request{Class: sched.Fresh, Reads: []shardapi.Read{rd}})
		require.NoError(t, err)
		require.Zero(t, turnsHeld)
		require.Zero(t, resp.Worked)
		require.Equal(t, 6*time.Second, resp.Waited, "twice for each of three shards")
	})
}
