package serve

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
)

// latePeers confirm every shard but the second, and only once they are waited for.
type latePeers struct {
	noPeers
	awaited bool
}

func (p *latePeers) Await(context.Context, time.Duration, ...cluster.ShardID) { p.awaited = true }
func (p *latePeers) Confirmed(_ time.Duration, id cluster.ShardID) bool       { return p.awaited && id != 1 }

func TestAShardThatNoPeerConfirmsIsLeftOut(t *testing.T) {
	n, rd := newNode(t, 5, Config{Peers: &latePeers{}}), readOf(rateBy(leaf.Sum))
	n.requireAnswer(t, rd, n.ask(t, sched.Fresh, rd)[0], 0, 2)
	for id := range cluster.ShardID(2) {
		_, err := n.news(t.Context(), (&shardapi.NewsRequest{Shard: id}).Append(nil))
		require.Equal(t, id == 1, err != nil)
	}
}
