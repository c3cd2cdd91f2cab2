package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

func TestWhomAStoppingNodeWaitsFor(t *testing.T) {
	type ids = []cluster.ID
	now := time.Now()
	var (
		warm     = heard{Fitness: controlapi.Fitness{CaughtUp: true, Warm: []cluster.ShardID{0}}, at: now}
		cold     = heard{Fitness: controlapi.Fitness{CaughtUp: true}, at: now}
		starting = heard{at: now.Add(-silenceTimeout / 2)}
		gone     = heard{Fitness: warm.Fitness, at: now.Add(-silenceTimeout)}
		slow     = heard{Fitness: cold.Fitness, at: now.Add(-silenceTimeout), slow: true}
		hung     = heard{Fitness: cold.Fitness, at: now.Add(-slowTimeout), slow: true}
		stopping = heard{Fitness: controlapi.Fitness{Stopping: true}, at: now}

		usual   = cluster.Shard{Replicas: ids{"a", "b", "c"}, Warm: ids{"a", "b"}}
		standIn = cluster.Shard{Replicas: ids{"a", "b", "c"}, Warm: ids{"a", "b", "c"}}
		third   = cluster.Shard{Replicas: ids{"b", "c", "a"}, Warm: ids{"b", "c"}}
		moving  = cluster.Shard{Replicas: ids{"a", "b", "c"}, Warm: ids{"a", "b", "c"}, Joining: "c"}
		divided = cluster.Shard{Replicas: ids{"a", "b", "c"}, Warm: ids{"a", "b", "c"}, Division: &cluster.Division{Keepers: []cluster.Keeper{{ID: "a"}, {ID: "b"}, {ID: "c"}}}}
		others  = cluster.Shard{Replicas: ids{"b", "c"}, Warm: ids{"b", "c"}}
	)
	for name, tc := range map[string]struct {
		shard   cluster.Shard
		a, b, c heard
		want    ids
	}{
		"its partner is warm":             {usual, warm, warm, cold, nil},
		"its partner is warming":          {usual, warm, cold, cold, ids{"b"}},
		"its partner has just started":    {usual, warm, starting, cold, ids{"b"}},
		"the third replica is behind":     {usual, warm, warm, starting, ids{"c"}},
		"it has no summaries to offer":    {usual, cold, cold, cold, nil},
		"its partner is slow":             {usual, warm, slow, cold, ids{"b"}},
		"its partner hangs":               {usual, warm, hung, cold, nil},
		"all stop together":               {usual, warm, stopping, stopping, nil},
		"the others have gone":            {usual, warm, gone, gone, nil},
		"a stand-in is warming":           {standIn, warm, gone, cold, ids{"c"}},
		"a stand-in is warm":              {standIn, warm, cold, warm, nil},
		"one of three keepers is warming": {divided, warm, cold, warm, ids{"b"}},
		"all three keepers are warm":      {divided, warm, warm, warm, nil},
		"it is the third replica":         {third, cold, cold, cold, nil},
		"it is third, and one is behind":  {third, cold, starting, warm, ids{"b"}},
		"a move's target is being filled": {moving, warm, warm, starting, nil},
		"the shard is not its own":        {others, cold, starting, starting, nil},
	} {
		tc.a.ID = "a"
		m := &cluster.Map{Shards: []cluster.Shard{tc.shard}}
		require.Equal(t, tc.want, awaitedPeers(m, tc.a.Fitness, present(map[cluster.ID]heard{"b": tc.b, "c": tc.c}, now)), name)
	}
}
