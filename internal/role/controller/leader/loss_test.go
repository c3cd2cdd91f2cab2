package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/role/controller/leader"
)

func TestALossIsAcceptedOnlyOnceEveryCopyIsWrittenOff(t *testing.T) {
	f := newFleet(t, 9, 3)
	dead := f.log.Map.Shards[0].Replicas
	for _, id := range dead {
		f.down[id] = true
	}
	f.pass(10 * time.Second)
	for _, id := range dead {
		require.Empty(t, f.Hopeless(f.now))
		require.Error(t, f.round(leader.AcceptLoss(f.now, []cluster.ShardID{0}, nil))[0])
		require.NoError(t, f.declareGone(id))
	}
	f.pass(time.Minute)
	lost, old := f.Hopeless(f.now), f.log.Map
	require.Contains(t, lost, cluster.ShardID(0))
	require.NoError(t, f.round(leader.AcceptLoss(f.now, lost, nil))[0])
	for id, s := range f.log.Map.Shards {
		require.Equal(t, !slices.ContainsFunc(old.Shards[id].View.InSync, old.Live), s.View.GivesUp())
	}
	f.pass(time.Minute)
	require.True(t, f.whole())
	require.ElementsMatch(t, dead, f.log.Map.Departed)
}

func TestALossIsAcceptedWithEveryNodeThatMayHaveACopy(t *testing.T) {
	var spare cluster.ID
	for name, hold := range map[string]func(*cluster.Shard, cluster.ID){
		"a node that the map has no use for": func(_ *cluster.Shard, id cluster.ID) { spare = id },
		"a joiner": func(s *cluster.Shard, id cluster.ID) {
			s.Target = []cluster.ID{id, s.Replicas[1], s.Replicas[2]}
			s.Replicas, s.Joining = append(slices.Clone(s.Replicas), id), id
		},
		"a member that was just replaced": func(s *cluster.Shard, id cluster.ID) { s.View.Dropped = cluster.IDs{id} },
	} {
		for i := range 6 {
			f := newFleet(t, 9, 3)
			spare, f.tune = "", func(b *controlapi.Beat) {
				b.Report = (&controlapi.Report{Full: true, AllWarm: true})
				if b.ID == spare {
					b.Report.Spares = []cluster.ShardID{0}
				}
			}
			dead := f.log.Map.Shards[0].Replicas
			holder := slices.DeleteFunc(slices.Clone(f.ids), func(id cluster.ID) bool { return slices.Contains(dead, id) })[i]
			for _, id := range dead {
				f.down[id] = true
			}
			f.pass(10 * time.Second)
			require.NoError(t, f.round(func(_ *leader.Leader, m *cluster.Map) error { hold(&m.Shards[0], holder); return nil })[0])
			for _, id := range dead {
				require.NoError(t, f.declareGone(id))
			}
			f.pass(time.Minute)
			require.NoError(t, f.round(leader.AcceptLoss(f.now, f.Hopeless(f.now), nil))[0])
			require.True(t, f.log.Map.Shards[0].View.GivesUp())
			require.Contains(t, f.log.Map.Shards[0].View.InSync, holder, name)
		}
	}
}

func TestALossIsAcceptedOnlyIfEveryMemberIsStrandedInThePresentView(t *testing.T) {
	f := newFleet(t, 3, 0)
	epoch, epochs := f.log.Map.Shards[1].View.Epoch, map[cluster.ID]uint32{}
	f.tune = func(b *controlapi.Beat) {
		b.Report = &controlapi.Report{Full: true, Stranded: map[cluster.ShardID]uint32{1: epochs[b.ID]}}
	}
	for _, id := range f.ids {
		epochs[id] = epoch - 1
		f.pass(time.Second)
		require.Empty(t, f.Hopeless(f.now))
		epochs[id] = epoch
	}
	f.pass(time.Second)
	require.Equal(t, []cluster.ShardID{1}, f.Hopeless(f.now))
	require.NoError(t, f.round(leader.AcceptLoss(f.now, f.Hopeless(f.now), nil))[0])
	require.True(t, f.log.Map.Shards[1].View.GivesUp())
	require.Empty(t, f.Hopeless(f.now))
}

func TestALossIsNotAcceptedWhileANodeIsOpeningItsShards(t *testing.T) {
	f := newFleet(t, 9, 3)
	dead := f.log.Map.Shards[0].Replicas
	starting := slices.DeleteFunc(slices.Clone(f.ids), func(id cluster.ID) bool { return slices.Contains(dead, id) })[0]
	f.tune = func(b *controlapi.Beat) { b.Report = &controlapi.Report{Full: true, Starting: b.ID == starting} }
	for _, id := range dead {
		f.down[id] = true
	}
	f.pass(10 * time.Second)
	for _, id := range dead {
		require.NoError(t, f.declareGone(id))
	}
	f.pass(time.Minute)
	require.ErrorContains(t, f.round(leader.AcceptLoss(f.now, f.Hopeless(f.now), nil))[0], string(starting))
	starting = ""
	f.pass(time.Second)
	require.NoError(t, f.round(leader.AcceptLoss(f.now, f.Hopeless(f.now), nil))[0])
}

func TestDamageCountsOnlyOnceNoMemberCanGoOn(t *testing.T) {
	m := &cluster.Map{
		Members: map[cluster.ID]cluster.Member{"a": {}, "b": {}, "c": {WrittenOff: true}},
		Shards:  []cluster.Shard{{View: cluster.View{Epoch: 4, Fresh: true, InSync: []cluster.ID{"a", "b", "c"}}}},
	}
	failure := controlapi.LoadFailure{Damaged: true, Remedy: &cluster.Seed{Manifest: 2}}
	reports := map[cluster.ID]controlapi.Loading{"a": {Failures: []controlapi.LoadFailure{failure}}}
	require.Empty(t, leader.DamageOf(m, reports), "b may have a better log")
	reports["b"] = controlapi.Loading{Failures: []controlapi.LoadFailure{{Text: "the bucket is down"}}}
	require.Empty(t, leader.DamageOf(m, reports))
	reports["b"] = reports["a"]
	require.Equal(t, map[cluster.ShardID]leader.Damage{0: {LoadFailure: failure, Epoch: 4}}, leader.DamageOf(m, reports))
	m.Shards[0].View.Seed = new(cluster.Seed)
	require.Empty(t, leader.DamageOf(m, reports), "a restore has its own flag")
}
