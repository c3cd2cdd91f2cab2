package widen

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

func TestAMemberTakesOnlyWritesUntilItHasGathered(t *testing.T) {
	l := newLogs(t)
	m := l.move()
	l.published = l.directory()
	clear(l.states[:])
	member, pins := m.To.Shards[0], []Pin{{Metric: "m", Version: m.To.Version, Member: true}}
	verdicts := func() [3]Verdict {
		s := l.states[member]
		return [3]Verdict{s.AdmitDefine("m", pins).Verdict, s.AdmitRead(nil, pins).Verdict, s.AdmitDeletion(nil, pins).Verdict}
	}
	l.append(member, l.states[member].Salvages(member, l.published)[0])
	l.drive(member, 0, Gathered)
	require.Equal(t, [3]Verdict{Proceed, Missing, Missing}, verdicts())
	require.Empty(t, l.states[member].Grids(), "a bucket would take it for a whole copy")
	require.Equal(t, Redirect, l.states[m.Sources[0]].AdmitDefine("m", nil).Verdict)
	require.Equal(t, Redirect, l.states[m.Sources[0]].AdmitRef("m"))

	l.drive(member, 0, noStop)
	require.Equal(t, [3]Verdict{}, verdicts())
	for _, e := range l.entries {
		requireEncodes(t, e.entry, ReadEntry)
		requireEncodes(t, e.state, ReadState)
	}
}

func TestOnlySeriesFromBeforeAGridPredateItsDeletions(t *testing.T) {
	l := newLogs(t)
	first := l.move()
	second := l.plan()
	l.drive(second.Coordinator(), 0, Decide)
	pin := Pin{Metric: "m", Version: first.To.Version}
	for shard, s := range l.states {
		require.False(t, s.Predates(cluster.ShardID(shard), l.layout, pin), "shard %d may have later samples", shard)
	}
	require.True(t, State{}.Predates(first.Sources[0], l.layout, pin))
	require.True(t, IsInForce(l.directory(), pin))
	require.False(t, IsInForce(cluster.NewDirectory(l.layout), pin))
}
