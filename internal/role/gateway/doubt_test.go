package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
)

func TestAShardIsInDoubtWithNoControllerForAMinuteAndACopyMissing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := &cluster.Map{Copies: 3}
		for _, inSync := range [][]cluster.ID{{"a", "b", "c"}, {"a", "b", "silent"}, {"a", "b"}} {
			m.Shards = append(m.Shards, cluster.Shard{View: cluster.View{InSync: inSync}})
		}
		var isLed atomic.Bool
		d := &doubts{
			currentMap: func() *cluster.Map { return m },
			hasLeader:  isLed.Load,
			silentAmong: func(context.Context, []cluster.Member) map[cluster.ID]bool {
				return map[cluster.ID]bool{"silent": true}
			},
		}
		go d.run(t.Context())

		time.Sleep(58 * time.Second)
		require.Empty(t, d.current())
		time.Sleep(4 * time.Second)
		require.Equal(t, []cluster.ShardID{1, 2}, d.current())
		isLed.Store(true)
		time.Sleep(2 * time.Second)
		require.Empty(t, d.current())
	})
}
