package uploader

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/bucket/object/objecttest"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestOnlyAnOperatorLetsAShardReplaceAHeadThatItHasLost(t *testing.T) {
	sh := storetest.New(t)
	sh.Epoch = 2
	for at := range int64(3) {
		sh.Append(labels.FromStrings("__name__", "m"), at, 1)
	}
	own, ballot := sh.Position(), cluster.Ballot(0).Next(1)
	jobAfter := func(t *testing.T, saved chain.Checkpoint) job {
		p := &place{Store: objecttest.NewMemory(time.Now)}
		saved.Lineage = "c"
		_, err := chain.New(p, 0).Append(t.Context(), chain.Head{}, chain.Draft{Cluster: "c", Checkpoint: saved})
		require.NoError(t, err)
		m := &cluster.Map{Shards: make([]cluster.Shard, 1)}
		m.Cluster, m.Ballots = "c", []cluster.Ballot{ballot}
		return job{u: &Uploader{}, place: p, shard: &shard{chain: chain.New(p, 0)}, copy: sh.Shard, m: m}
	}

	_, _, err := jobAfter(t, chain.Checkpoint{Ballot: ballot, Position: own}).readHead(t.Context())
	require.NoError(t, err, "the shard descends from this head")

	for name, saved := range map[string]chain.Checkpoint{
		"the map never had its ballot":    {Ballot: ballot.Next(1), Position: own},
		"the log is shorter":              {Ballot: ballot, Position: cluster.Position{Epoch: 1, Index: own.Index + 1}},
		"the log has another entry there": {Ballot: ballot, Position: cluster.Position{Epoch: 1, Index: own.Index}},
	} {
		t.Run(name, func(t *testing.T) {
			j := jobAfter(t, saved)
			_, _, j.shard.err = j.readHead(t.Context())
			require.ErrorIs(t, j.shard.err, errForgotten)
			require.False(t, j.shard.hasHead())
			_, lasting := j.shard.problem()
			require.True(t, lasting)

			j.shard.overwrite = true
			_, overwrite, err := j.readHead(t.Context())
			require.NoError(t, err)
			require.True(t, overwrite)
			_, _, err = j.readHead(t.Context())
			require.ErrorIs(t, err, errForgotten, "the operator's word counts once")
		})
	}
}
