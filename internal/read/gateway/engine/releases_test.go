package engine_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

func TestNoCachedStepOutlastsTheReleaseThatComputedIt(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.load(noon-20*minute, `m{instance="a"} 1x80`)
	g, m := w.gateway(engine.Config{}), *w.m
	m.Reached = level.Oldest
	nodes := slices.DeleteFunc(slices.Sorted(maps.Keys(m.Members)), func(id cluster.ID) bool { return m.Members[id].Role != cluster.Node })
	restart := func(nodes []cluster.ID, b cluster.Build) {
		m.Members = maps.Clone(m.Members)
		for _, id := range nodes {
			mb := m.Members[id]
			mb.Build = b
			m.Members[id] = mb
		}
	}
	usesCache := func() bool {
		w.grown.Store(new(m))
		res, err := g.Query(t.Context(), engine.Request{Query: `count(m)`, Start: noon - 15*minute, End: noon, Step: 15 * second})
		require.NoError(t, err)
		return res.Trace.Leaves[0].CachedSteps > 0
	}
	last, next := cluster.Build{Release: "last", NewestLevel: level.Oldest}, cluster.Build{Release: "next", NewestLevel: level.Newest}

	restart(nodes, last)
	restart(nodes[1:], next)
	require.False(t, usesCache())
	require.True(t, usesCache())

	restart(nodes, last)
	require.False(t, usesCache(), "all nodes have gone back")

	restart(nodes, next)
	require.False(t, usesCache(), "all nodes have been upgraded")
	require.True(t, usesCache())

	m.Reached = level.Newest
	require.False(t, usesCache(), "the upgrade is finalized")
	require.True(t, usesCache())
}
