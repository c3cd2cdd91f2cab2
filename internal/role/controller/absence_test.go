package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

// No leader lasts for RebuildAfter here, so a count that began again with each would never end.
func TestALostNodeIsRebuiltThoughLeadersKeepChanging(t *testing.T) {
	t.Parallel()
	const rebuildAfter = 8 * time.Second
	f := newFleet(t, 3, 4, func(f *fleet) { f.config.RebuildAfter = rebuildAfter })
	for _, p := range f.members {
		f.replicate(p)
	}
	f.awaitMap("every copy", func(m *cluster.Map) bool {
		return !slices.ContainsFunc(m.Shards, func(s cluster.Shard) bool { return len(s.View.InSync) < 3 })
	})
	lost, witness := f.members[0], f.members[1]
	f.kill(lost)
	killed := time.Now()
	rebuilding := func() bool {
		m := witness.Map()
		_, listed := m.Members[lost.id]
		return !listed || slices.ContainsFunc(m.Shards, func(s cluster.Shard) bool { return s.Target != nil && slices.Contains(s.Replicas, lost.id) })
	}
	beginsUnder := func(leader *process) bool {
		for began := time.Now(); time.Since(began) < rebuildAfter*3/4; time.Sleep(20 * time.Millisecond) {
			if rebuilding() {
				return true
			}
		}
		f.kill(leader)
		f.start(leader)
		return false
	}
	for leaders := 1; !beginsUnder(f.leader()); leaders++ { // Elections take long on a slow disk, and their time does not count.
		require.Less(t, leaders, 9, "the rebuild has not begun")
	}
	require.Greater(t, time.Since(killed), rebuildAfter-2*time.Second, "its last beat was at most a second before the kill")
}

func TestTheCountOfANodeThatReturnsBeginsAgain(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 3)
	p := f.members[0]
	f.kill(p)
	f.awaitMap("a count", func(m *cluster.Map) bool { return m.Members[p.id].DownSince > 0 })
	f.start(p)
	f.awaitMap("its return", func(m *cluster.Map) bool { return m.Live(p.id) })
	require.Zero(t, p.Map().Members[p.id].DownSince)
}
