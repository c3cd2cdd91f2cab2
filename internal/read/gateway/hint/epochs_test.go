package hint_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/read/gateway/hint"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// Package write/sim holds Epochs and Tally against the replication protocol.

func TestAReadFromBeforeADeletionOrAMoveTeachesNothing(t *testing.T) {
	for news, repeatCounts := range map[placement.Pod]bool{placement.NewsOfDeletion(): true, placement.NewsOfMove("m", 1): false} {
		var x hint.Index
		hear := func() { x.Hear(x.Ask(placement.Default())[0], shardapi.News{Pods: []placement.Pod{news}}, 0) }
		learn := func(before *hint.Epochs) {
			x.Learn(before, []cluster.ShardID{5, 6}, []cluster.Position{{Epoch: 3, Index: 1}, {}})
		}
		before := x.Epochs()
		learn(before)
		hear()
		learn(before)
		require.False(t, x.Epochs().WouldAdmit(5, 3))

		learn(x.Epochs())
		require.True(t, x.Epochs().WouldAdmit(5, 3))
		require.False(t, x.Epochs().WouldAdmit(5, 2))
		require.False(t, x.Epochs().WouldAdmit(6, 3), "it was not asked")
		hear()
		require.Equal(t, !repeatCounts, x.Epochs().WouldAdmit(5, 3))
	}
}

func TestOneRestartedReplicaMakesNoGapInTheNews(t *testing.T) {
	whole := shardapi.News{Position: cluster.Position{Epoch: 4, Index: 9}, Epoch: 4, Quorum: 2}
	var tally hint.Tally
	_, ok := tally.Add("a", whole)
	require.False(t, ok)
	_, ok = tally.Add("a", whole)
	require.False(t, ok, "the same replica")
	_, ok = tally.Add("b", shardapi.News{Position: cluster.Position{Epoch: 3, Index: 20}, Epoch: 3, Quorum: 2})
	require.False(t, ok, "another epoch")
	news, ok := tally.Add("c", shardapi.News{Position: cluster.Position{Epoch: 4, Index: 10}, Gap: true, Epoch: 4, Quorum: 2})
	require.True(t, ok)
	require.Equal(t, whole, news)
}
