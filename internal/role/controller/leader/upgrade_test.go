package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/level"
)

func TestTheLevelRisesOnlyOnceEveryFolderRecordsIt(t *testing.T) {
	const old, next = level.Newest, level.Newest + 1
	now := time.Unix(1e9, 0)
	l := &Leader{sessions: map[cluster.ID]*session{}}
	m := &cluster.Map{Members: map[cluster.ID]cluster.Member{}}
	reports := func(id cluster.ID, newest, folder level.Level) {
		m.Members[id] = cluster.Member{ID: id, Build: cluster.Build{NewestLevel: newest, FolderLevel: folder}}
		l.sessions[id] = &session{heard: now}
		raiseLevel(m, false)
	}
	reports("a", next, old)
	reports("b", old, old)
	m.Members["gone"] = cluster.Member{ID: "gone", WrittenOff: true}
	require.ErrorContains(t, Finalize(now)(l, m), "needs a later release on b")

	reports("b", next, old)
	delete(l.sessions, "b")
	require.ErrorContains(t, Finalize(now)(l, m), "start or decommission b")
	require.Equal(t, cluster.Levels{Reached: old, Target: old}, m.Levels)

	reports("b", next, old)
	require.NoError(t, Finalize(now)(l, m))
	reports("a", next, next)
	reports("b", old, old) // It went back before it had heard.
	require.Equal(t, cluster.Levels{Reached: old, Target: next}, m.Levels)
	require.Equal(t, "b", Unfinalized(m))

	before := m.Clone()
	reports("b", next, next)
	require.Equal(t, next, m.Level())
	reports("empty", next, old)
	require.Equal(t, next, m.Level())

	// A controller's old disk cannot take the level back.
	before.Version++
	require.False(t, before.Follows(m))
	require.Equal(t, next, cluster.Merge(before, m).Level())
}

func TestARaisedClusterGoesOnlyToTheOldestLevel(t *testing.T) {
	for newest, upgraded := range map[level.Level]int64{0: 7, level.Tagged: 0} {
		m := &cluster.Map{Members: map[cluster.ID]cluster.Member{"down": {}, "up": {Build: cluster.Build{NewestLevel: newest}}}}
		for now := int64(7); now < 9; now++ {
			noteUntagged(time.UnixMilli(now), m)
			raiseLevel(m, false)
		}
		require.Equal(t, cluster.Levels{Reached: level.Oldest, Target: level.Oldest, Upgraded: upgraded}, m.Levels)
	}
}
