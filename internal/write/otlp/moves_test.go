package otlp

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
)

// moveBefore moves m_total, unknown to the gateways, just before the first entry that has a claim to some act.
func (r *rig) moveBefore(act batch.Act) (moved *bool) {
	moved = new(bool)
	mover := storetest.Mover{Shard: r.shard, Directory: r.cluster.Map().Directory()}
	sources := r.cluster.Map().ShardsFor(cluster.Whole("m_total"))
	free := slices.DeleteFunc(r.cluster.Map().ShardsFor(nil), func(id cluster.ShardID) bool { return slices.Contains(sources, id) })
	r.cluster.Apply = func(id cluster.ShardID, entry []byte) batch.Result {
		var b batch.Batch
		require.NoError(r.t, b.Decode(entry))
		if !*moved && slices.ContainsFunc(b.Runs, func(run batch.Run) bool { return run.Claim != nil && run.Claim.Act == act }) {
			*moved = true
			mover.Widen("m_total", placement.Shape{Bands: 2, Rows: 2}, free[:4])
		}
		return r.shard(id).Entry(entry)
	}
	return moved
}

func TestTheEndOfAFormerSeriesFollowsAMove(t *testing.T) {
	r := newRig(t)
	former := labels.FromStrings("__name__", "m_total", "job", "api", "otel_scope_name", "b", "otel_stream", "de2b67edc727e52c")
	r.released(batch.Sender{}, former, 10)
	moved := r.moveBefore(batch.EndFormer)
	r.send(reading{with("service.name=api"), "b", "m", isSum, nil, 2, 40, 2})
	require.True(t, *moved)
	require.Equal(t, []sample{{10, 1}, {40, ended}}, r.storedIn(r.widened())[former.String()])
}

func TestASeriesOfAnEarlierReleaseKeepsItsOwnerInAMove(t *testing.T) {
	r := newRig(t)
	former := labels.FromStrings("__name__", "m_total", "job", "api")
	r.released(batch.Sender{Replica: formerSender, Start: 1e9}, former, 10)
	moved := r.moveBefore(batch.EndFormer)
	r.send(reading{with("service.name=api"), "a", "m", isSum, nil, 1, 40, 2})
	require.True(t, *moved)
	require.Equal(t, []sample{{10, 1}, {40, ended}}, r.storedIn(r.widened())[former.String()])
}

func TestTheEndOfAnOldVersionFollowsAMove(t *testing.T) {
	r := newRig(t)
	r.send(reading{with(withID), "a@1", "m", isSum, nil, 1, 10, 1})
	moved := r.moveBefore(batch.EndOtherVersions)
	r.send(reading{with(withID), "a@2", "m", isSum, nil, 15, 20, 2})
	require.True(t, *moved)
	var all [][]sample
	for _, samples := range r.storedIn(r.widened()) {
		all = append(all, samples)
	}
	require.ElementsMatch(t, [][]sample{{{10, 1}, {20, ended}}, {{20, 2}}}, all)
}

// A sender with no instance has series on several shards. A move merges those, in another order than they were born in.
func TestTheLatestOfManyVersionsIsEndedAfterAMove(t *testing.T) {
	suite.Large(t)
	for versions := 40; versions < 48; versions++ {
		r := newRig(t)
		export := func(version int) {
			at := float64(10 * version)
			r.send(reading{with("service.name=api"), fmt.Sprint("a@", version), "m", isSum, nil, at - 5, at, 1})
		}
		for version := 1; version <= versions; version++ {
			export(version)
		}
		moved := r.moveBefore(batch.EndOtherVersions)
		export(versions + 1)
		require.True(t, *moved)
		at := float64(10 * versions)
		require.Contains(t, slices.Collect(maps.Values(r.storedIn(r.widened()))), []sample{{at, 1}, {at + 10, ended}})
	}
}

func TestADoubtFollowsAMove(t *testing.T) {
	r := newRig(t)
	moved := r.moveBefore(batch.Doubt)
	for at := 100.0; !*moved && at < 1000; at += 10 { // Only the gauge n has two writers.
		r.send(reading{with(withID), "", "n", isGauge, nil, 1, at, 1})
		r.send(reading{with(withID), "", "n", isGauge, nil, 2, at + 4, 1}, reading{with(withID), "", "m", isSum, nil, 2, at + 4, at})
	}
	require.True(t, *moved)
	r.shards = r.widened()
	require.True(t, r.warns("m_total"))
}

// widened returns the shards of m_total's grid.
func (r *rig) widened() map[cluster.ShardID]*storetest.Shard {
	targets := map[cluster.ShardID]*storetest.Shard{}
	for id, sh := range r.shards {
		if grids := sh.Moves().Grids(); len(grids) > 0 && slices.Contains(grids[0].Shards, id) {
			targets[id] = sh
		}
	}
	return targets
}

func (r *rig) storedIn(shards map[cluster.ShardID]*storetest.Shard) map[string][]sample {
	some := *r
	some.shards = shards
	return some.stored()
}
