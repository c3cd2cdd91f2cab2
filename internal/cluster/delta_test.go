package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster/placement"
)

func firstMap() *Map {
	return &Map{
		Cluster: "c", Version: 1, Tag: 7, Layout: placement.Layout{Shards: 2, Spread: 1}, Ballot: Ballot(0).Next(1), Floor: 100,
		Members: map[ID]Member{"a": {ID: "a"}, "b": {ID: "b"}}, Departed: []ID{"z"},
		Shards: []Shard{{View: View{Epoch: 3}}, {View: View{Epoch: 3}}},
	}
}

func after(m *Map, change func(*Map)) *Map {
	next := m.Clone()
	next.Version++
	change(next)
	return next
}

func TestDeltasRebuildAMapAndLeaveTheirParentAlone(t *testing.T) {
	first := firstMap()
	second := after(first, func(m *Map) { m.Members["c"], m.Shards[1].Replicas = Member{ID: "c"}, []ID{"c"} })
	third := after(second, func(m *Map) { delete(m.Members, "a"); m.Departed = []ID{"z", "a"} })

	got, err := first.Apply(Diff(first, second), Diff(second, third))
	require.NoError(t, err)
	require.Equal(t, third, got)
	require.Equal(t, firstMap(), first)

	got, err = first.Apply(Diff(nil, third))
	require.NoError(t, err)
	require.Equal(t, third, got)

	first.Tag++ // the same version, from a controller with another past
	_, err = first.Apply(Diff(firstMap(), second))
	require.ErrorIs(t, err, ErrWrongParent)
}

func TestAMapThatTakesAnythingBackDoesNotFollow(t *testing.T) {
	first := firstMap()
	require.True(t, after(first, func(*Map) {}).Follows(first))
	for name, change := range map[string]func(*Map){
		"cluster": func(m *Map) { m.Cluster = "d" },
		"version": func(m *Map) { m.Version = first.Version },
		"reign":   func(m *Map) { m.Ballot = Ballot(0).Next(2) },
		"floor":   func(m *Map) { m.Floor-- },
		"view":    func(m *Map) { m.Shards[1].View.Epoch-- },
	} {
		require.False(t, after(first, change).Follows(first), name)
	}
}

func TestAMergeFollowsBothRivals(t *testing.T) {
	a := after(firstMap(), func(m *Map) { m.Ballot, m.Floor, m.Shards[0].View.Epoch = m.Ballot.Next(2), 200, 4 })
	b := after(firstMap(), func(m *Map) {
		m.Ballot, m.Members["c"], m.Shards[1].View = m.Ballot.Next(1), Member{ID: "c"}, View{Epoch: 4, InSync: []ID{"c"}}
	})
	for _, merged := range []*Map{Merge(a, b), Merge(b, a)} {
		merged.Version++
		require.True(t, merged.Follows(a) && merged.Follows(b))
		require.Contains(t, merged.Members, ID("c"))
	}
}

func gridOf(metric string, generation uint64, shard ShardID) *Grid {
	return &Grid{Metric: metric, Version: GridVersion{Generation: generation}, Shape: placement.Shape{Bands: 1, Rows: 1}, Shards: []ShardID{shard}}
}

func TestADeltaHasOnlyTheGridsThatChanged(t *testing.T) {
	a1, a2, b1 := gridOf("a", 1, 0), gridOf("a", 2, 1), gridOf("b", 1, 1)
	m := firstMap()
	for _, step := range []struct{ has, sent []*Grid }{
		{has: []*Grid{a1, b1}, sent: []*Grid{a1, b1}},
		{has: []*Grid{a1, b1}},
		{has: []*Grid{a2, b1}, sent: []*Grid{a2}},
		{has: []*Grid{a1}, sent: []*Grid{a1}}, // from a controller whose disk went back
		{},
	} {
		next := after(m, func(m *Map) { m.Grids = step.has })
		var delta MapDelta
		require.NoError(t, JSON.Decode(JSON.Encode(Diff(m, next)), &delta))
		require.Equal(t, step.sent, delta.Head.Grids)
		got, err := m.Apply(delta)
		require.NoError(t, err)
		require.Equal(t, next, got)
		m = next
	}
}

func TestAMapLearnsOnlyLaterGridsOnItsOwnShards(t *testing.T) {
	a1, a2, b1 := gridOf("a", 1, 0), gridOf("a", 2, 1), gridOf("b", 1, 1)
	m := firstMap().Learn([]*Grid{a2})
	require.Same(t, m, m.Learn([]*Grid{a1, a2, gridOf("c", 1, 2), nil}))
	require.Equal(t, []*Grid{a2, b1}, Merge(firstMap().Learn([]*Grid{b1, a1}), m).Grids)
}
