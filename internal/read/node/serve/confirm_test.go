package serve

import (
	"cmp"
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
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
		_, err := askNews(n.Service, shardapi.NewsRequest{Shard: id})
		require.Equal(t, id == 1, err != nil)
	}
}

func askNews(s *Service, req shardapi.NewsRequest) (news shardapi.News, err error) {
	done := make(chan error, 1)
	s.news(req.Append(nil), func(reply []byte, err error) { done <- cmp.Or(err, news.Decode(reply)) })
	err = <-done
	return news, err
}

// absentPeers confirm nothing. Every shard but the second is in an epoch that has opened.
type absentPeers struct{ noPeers }

func (absentPeers) Confirmed(time.Duration, cluster.ShardID) bool { return false }

func (absentPeers) Epoch(id cluster.ShardID) (uint32, int) {
	if id == 1 {
		return 0, 0
	}
	return 7, 2
}

func TestOnlyAListedShardInAnOpenEpochLeavesConfirmingToTheGateway(t *testing.T) {
	n, rd := newNode(t, 5, Config{Peers: absentPeers{}}), readOf(rateBy(leaf.Sum))
	for id, stage := range []batch.Listing{batch.Listed, batch.Listed, batch.Announced} {
		n.shards[id].Entry((&batch.Upkeep{Floor: math.MinInt64, Listing: stage}).Append(nil))
	}
	for _, a := range n.ask(t, sched.Fresh, rd)[0].Shards {
		require.Equal(t, shardapi.Unavailable, a.Status)
	}
	rd.ByNews = true
	n.requireAnswer(t, rd, n.ask(t, sched.Fresh, rd)[0], 0)

	news, err := askNews(n.Service, shardapi.NewsRequest{Since: n.shards[0].Position()})
	require.NoError(t, err)
	require.Positive(t, news.Uptime)
	news.Uptime = 0
	require.Equal(t, shardapi.News{Position: n.shards[0].Position(), Epoch: 7, Quorum: 2}, news)
	_, err = askNews(n.Service, shardapi.NewsRequest{Shard: 1, Since: n.shards[1].Position()})
	require.Error(t, err)
}
