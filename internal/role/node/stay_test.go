package node

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

func shardOf(replicas, inSync []cluster.ID) cluster.Shard {
	return cluster.Shard{Replicas: replicas, View: cluster.View{InSync: inSync}}
}

func TestANodeStaysWhileAShardWouldGoDownWithoutIt(t *testing.T) {
	type ids = []cluster.ID
	now := time.Now()
	var (
		sound    = heard{Fitness: controlapi.Fitness{CaughtUp: true}, at: now}
		justDead = heard{Fitness: sound.Fitness, at: now, silent: true}
		dead     = heard{at: now.Add(-time.Minute), silent: true}
		stopping = heard{Fitness: controlapi.Fitness{CaughtUp: true, Stopping: true}, at: now}

		whole    = shardOf(ids{"a", "b", "c"}, ids{"a", "b", "c"})
		withoutC = shardOf(ids{"a", "b", "c"}, ids{"a", "b"})
		withoutA = shardOf(ids{"a", "b", "c"}, ids{"b", "c"})
		twoNodes = shardOf(ids{"a", "b"}, ids{"a", "b"})
	)
	for name, tc := range map[string]struct {
		shard cluster.Shard
		b, c  heard
		want  *stay
	}{
		"both peers are sound":           {whole, sound, sound, nil},
		"a peer has just died":           {whole, sound, justDead, &stay{shards: 1, peers: ids{"c"}}},
		"a peer has been dropped":        {withoutC, sound, dead, &stay{shards: 1, peers: ids{"c"}}},
		"a peer runs but is out of sync": {withoutC, sound, sound, &stay{shards: 1, peers: ids{"c"}}},
		"its own copy is out of sync":    {withoutA, sound, dead, nil},
		"the last peer is stopping too":  {withoutC, stopping, dead, nil},
		"no node could relieve it":       {twoNodes, sound, dead, nil},
	} {
		m := &cluster.Map{Shards: []cluster.Shard{tc.shard}}
		peers := map[cluster.ID]heard{"b": tc.b, "c": tc.c}
		require.Equal(t, tc.want, decideStay(m, controlapi.Fitness{ID: "a"}, peers, now, true), name)
		require.Nil(t, decideStay(m, controlapi.Fitness{ID: "a"}, peers, now, false), name)
	}
}

// Nodes get their signals, ask each other and decide in random order, so each may decide on stale answers.
func TestOfNodesThatStopTogetherOneGoesOrAllDo(t *testing.T) {
	all := []cluster.ID{"a", "b", "c"}
	m := &cluster.Map{Shards: []cluster.Shard{shardOf(all, all)}}
	now := time.Now()
	for seed := range uint64(500) {
		rng := rand.New(rand.NewPCG(seed, 0))
		told := rng.Perm(3)[:2+rng.IntN(2)]
		fitness := map[cluster.ID]*controlapi.Fitness{}
		answers := map[cluster.ID]map[cluster.ID]heard{}
		gone := map[cluster.ID]bool{}
		for _, id := range all {
			fitness[id] = &controlapi.Fitness{ID: id, CaughtUp: true}
		}
		for range 200 {
			id := all[told[rng.IntN(len(told))]]
			switch {
			case gone[id]:
			case answers[id] == nil:
				fitness[id].Stopping = true
				answers[id] = map[cluster.ID]heard{}
				for _, peer := range partners(&m.Shards[0], id) {
					answers[id][peer] = heard{Fitness: *fitness[peer], at: now}
				}
			default:
				s := decideStay(m, *fitness[id], answers[id], now, true)
				answers[id] = nil
				fitness[id].Outstays = nil
				if s == nil {
					gone[id] = true
				} else {
					fitness[id].Outstays = slices.Clone(s.outstays)
				}
			}
		}
		require.Len(t, gone, map[int]int{2: 1, 3: 3}[len(told)], "seed %d", seed)
	}
}
